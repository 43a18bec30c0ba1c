#include "simulator/parameters.h"

#include <algorithm>

#include "cluster/settings.h"
#include "twin/twin_node.h"

namespace twinwarp::simulator {
namespace {

Profile draw_profile(Random& random) {
  const int percentile = random.draw_index(100);
  if (percentile < 4) return Profile::kHealthy;
  if (percentile < 6) return Profile::kLostLp;
  if (percentile < 8) return Profile::kLostControlDisks;
  if (percentile < 10) return Profile::kOldControlDisks;
  if (percentile < 25) return Profile::kIntactDisks;
  if (percentile < 27) return Profile::kDrains;
  if (percentile < 30) return Profile::kOverload;
  return Profile::kFaultModel;
}

// Timeouts are shorter than the defaults, so that a few simulated seconds hold
// several recoveries and segments.
pb::Settings draw_settings(Random& random) {
  pb::Settings settings = get_default_settings();
  settings.set_lateness(random.draw_choice<Duration>({0, 0, 50, 200}) *
                        kMillisecond);
  settings.set_max_hold(random.draw_choice<Duration>({2, 10}) * kSecond);
  settings.set_max_ahead(random.draw_choice<Duration>({2, 60}) * kSecond);
  settings.set_failure_timeout(random.draw_uniform(120, 300) * kMillisecond);
  settings.set_grace_period(random.draw_uniform(800, 1500) * kMillisecond);
  settings.set_segment_duration(random.draw_log_uniform(15, 300) * 10 *
                                kMillisecond);
  settings.set_round_interval(random.draw_log_uniform(20, 120) * kMillisecond);
  return settings;
}

}  // namespace

Parameters draw_parameters(std::uint32_t node_count, Random& random,
                           std::optional<Profile> profile) {
  Parameters parameters;
  parameters.profile = profile.value_or(draw_profile(random));
  parameters.node_count =
      random.draw_choice<std::uint32_t>({5, 5, 5, 5, 6, 6, 6, 7, 7, 8, 9, 12});
  parameters.uses_plant =
      random.draw_one_in(3) && parameters.profile != Profile::kOverload;
  if (node_count != 0) {
    parameters.uses_plant = false;
    parameters.node_count = node_count;
    parameters.profile = Profile::kFaultModel;
  }
  // Only a node that is not a control node can notice the old disks.
  if (parameters.profile == Profile::kOldControlDisks) ++parameters.node_count;
  parameters.runs_scenarios = parameters.uses_plant &&
                              !parameters.exceeds_fault_model() &&
                              random.draw_one_in(3);
  parameters.lp_count =
      parameters.node_count / 2 + random.draw_index(parameters.node_count + 1);
  parameters.settings = draw_settings(random);
  if (parameters.profile == Profile::kDrains) {
    parameters.settings = get_default_settings();
  } else if (!parameters.runs_scenarios && !parameters.exceeds_fault_model() &&
             random.draw_one_in(8)) {
    parameters.settings.set_retention(parameters.settings.segment_duration() +
                                      random.draw_uniform(1, 4) * kSecond);
  }
  parameters.memory_budget_bytes =
      random.draw_one_in(8) ? std::size_t{1} << 20 : std::size_t{512} << 20;
  NetworkOptions& network = parameters.network;
  network.max_latency =
      random.draw_log_uniform(100 * kMicrosecond, 4 * kMillisecond);
  network.max_bulk_latency =
      random.draw_log_uniform(network.max_latency, 20 * kMillisecond);
  network.connection_timeout =
      random.draw_log_uniform(100 * kMillisecond, 5 * kSecond);
  parameters.tick_interval =
      TwinNode::kTickInterval * random.draw_choice<Duration>({1, 2, 3, 3});
  parameters.max_scheduling_delay =
      random.draw_log_uniform(20 * kMicrosecond, 2 * kMillisecond);
  parameters.max_sync_duration =
      random.draw_log_uniform(200 * kMicrosecond, 25 * kMillisecond);
  parameters.max_clock_skew =
      random.draw_choice<Duration>({0, 1, 20}) * kMillisecond;
  parameters.fault_phase_duration = random.draw_uniform(kSecond, 4 * kSecond);
  parameters.mean_fault_interval =
      random.draw_log_uniform(100 * kMillisecond, 800 * kMillisecond);
  // Beyond the fault model, history must end before the data is lost.
  parameters.requests_resends =
      !parameters.exceeds_fault_model() && random.draw_one_in(3);
  parameters.changes_settings =
      random.draw_one_in(parameters.has_retention() ? 2 : 5);
  parameters.applies_revisions =
      !parameters.exceeds_fault_model() && random.draw_one_in(3);
  return parameters;
}

Parameters draw_zone_parameters(std::uint32_t node_count, Random& random) {
  if (node_count == 0)
    node_count = random.draw_choice<std::uint32_t>({5, 6, 7, 9, 9, 12, 16});
  Parameters parameters = draw_parameters(node_count, random);
  std::vector<std::string>& zones = parameters.zones;
  zones = {"a", "a", "b", "b", "c"};
  const bool has_tiebreaker = random.draw_one_in(2);
  while (zones.size() < node_count) {
    zones.emplace_back(has_tiebreaker ? random.draw_choice({"a", "b"})
                                      : random.draw_choice({"a", "b", "c"}));
  }
  // Adoption leaves the votes with the first five nodes.
  parameters.adopts_zones = random.draw_one_in(5);
  if (parameters.adopts_zones) return parameters;
  random.shuffle_elements(zones);
  if (random.draw_one_in(2)) std::ranges::sort(zones);
  return parameters;
}

std::string format_parameters(const Parameters& parameters) {
  return fmt::format(
      "profile={} node_count={} zones=[{}] lp_count={} settings={{{}}} "
      "memory_budget_bytes={} max_latency={} max_bulk_latency={} "
      "connection_timeout={} tick_interval={} max_scheduling_delay={} "
      "max_sync_duration={} max_clock_skew={}",
      kProfileNames.at(static_cast<std::size_t>(parameters.profile)),
      parameters.node_count, fmt::join(parameters.zones, ""),
      parameters.lp_count, parameters.settings.ShortDebugString(),
      parameters.memory_budget_bytes,
      format_duration(parameters.network.max_latency),
      format_duration(parameters.network.max_bulk_latency),
      format_duration(parameters.network.connection_timeout),
      format_duration(parameters.tick_interval),
      format_duration(parameters.max_scheduling_delay),
      format_duration(parameters.max_sync_duration),
      format_duration(parameters.max_clock_skew));
}

}  // namespace twinwarp::simulator
