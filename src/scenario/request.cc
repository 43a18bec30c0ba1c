#include "scenario/request.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "plant/changes/changes.h"
#include "plant/definition/names.h"
#include "plant/definition/sensors.h"
#include "scenario/arithmetic.h"
#include "scenario/metrics.h"

namespace twinwarp {
namespace {

constexpr std::int64_t kDefaultSampleCount = 32;

std::int64_t get_max_sample_count(const plant::PlantDefinition& definition) {
  return std::clamp<std::int64_t>(
      kMaxSeriesPointCount / (std::ssize(definition.areas) + 1), 1,
      kMaxSampleCount);
}

Duration get_window_length(const pb::ScenarioRequest& request) {
  const plant::Interval window = get_window(request);
  return window.end - window.begin;
}

pb::ScenarioRequest select_alternative(pb::ScenarioRequest request, int index) {
  if (request.alternatives().empty()) return request;
  auto changes = nlohmann::json::parse(
      request.changes().empty() ? "[]" : request.changes());
  for (const auto& change :
       nlohmann::json::parse(request.alternatives(index).changes()))
    changes.push_back(change);
  request.set_changes(changes.dump());
  request.clear_alternatives();
  return request;
}

absl::Status validate_size(const pb::ScenarioRequest& request) {
  if (request.horizon() < kSecond || request.horizon() > kMaxHorizon) {
    return absl::InvalidArgumentError(fmt::format(
        "horizon={} must be between 1s and {}",
        format_duration(request.horizon()), format_duration(kMaxHorizon)));
  }
  if (request.extension() > kMaxHorizon - request.horizon()) {
    return absl::InvalidArgumentError(fmt::format(
        "extension={} must end within {} of at",
        format_duration(request.extension()), format_duration(kMaxHorizon)));
  }
  const Duration duration = request.horizon();
  if (duration * count_runs(request) > kMaxSimulatedDuration) {
    return absl::InvalidArgumentError(
        fmt::format("horizon={} times {} runs (of replications, baselines and "
                    "alternatives) must "
                    "not exceed {}",
                    format_duration(duration), count_runs(request),
                    format_duration(kMaxSimulatedDuration)));
  }
  return absl::OkStatus();
}

absl::Status validate_sample_interval(const plant::PlantDefinition& definition,
                                      const pb::ScenarioRequest& request) {
  const std::int64_t max_sample_count = get_max_sample_count(definition);
  const Duration minimum = std::max(
      kSecond,
      divide_rounding_up(get_window_length(request) + request.extension(),
                         max_sample_count));
  if (request.has_sample_interval() && request.sample_interval() < minimum) {
    return absl::InvalidArgumentError(fmt::format(
        "sample_interval={} must be at least {}: this plant allows {} samples "
        "of at least 1s",
        format_duration(request.sample_interval()), format_duration(minimum),
        max_sample_count));
  }
  return absl::OkStatus();
}

absl::Status validate_label(std::string_view field, const std::string& label) {
  if (label.size() <= kMaxLabelBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "{} has {} bytes; the limit is {}", field, label.size(), kMaxLabelBytes));
}

absl::Status validate_kpi(std::string_view field, const std::string& kpi) {
  if (plant::find_name<std::size_t>(kMetricNames, kpi)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{}=\"{:.80}\" must be one of {}", field, kpi,
                  fmt::join(kMetricNames, ", ")));
}

absl::Status validate_precision(const pb::ScenarioRequest& request) {
  TWINWARP_RETURN_IF_ERROR(
      validate_kpi("precision.kpi", request.precision().kpi()));
  if (request.precision().half_width() <= 0) {
    return absl::InvalidArgumentError(
        fmt::format("precision.half_width={} must be positive",
                    request.precision().half_width()));
  }
  if (request.replication_count() < kFirstReplicationCount) {
    return absl::InvalidArgumentError(
        fmt::format("replications={} must be at least {} with precision",
                    request.replication_count(), kFirstReplicationCount));
  }
  return absl::OkStatus();
}

absl::Status validate_target(const plant::PlantDefinition& definition,
                             const pb::ScenarioTarget& target) {
  TWINWARP_RETURN_IF_ERROR(validate_kpi("target.kpi", target.kpi()));
  if (!target.area().empty() && !definition.find_area(target.area())) {
    return absl::InvalidArgumentError(fmt::format(
        "target.area=\"{:.80}\" is not an area of the plant", target.area()));
  }
  if (!target.has_at_least() && !target.has_at_most()) {
    return absl::InvalidArgumentError("target needs at_least or at_most");
  }
  if (target.has_at_least() && target.has_at_most() &&
      target.at_least() > target.at_most()) {
    return absl::InvalidArgumentError(
        fmt::format("target.at_least={} must not exceed target.at_most={}",
                    target.at_least(), target.at_most()));
  }
  return absl::OkStatus();
}

absl::Status validate_changes(const plant::PlantDefinition& definition,
                              const pb::ScenarioRequest& request) {
  TWINWARP_ASSIGN_OR_RETURN(const auto readings,
                            convert_request_changes(definition, request));
  if (readings.empty() ||
      readings.back().time <= request.fork_time() + request.horizon())
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "changes: after={} must be less than horizon={}",
      format_duration(readings.back().time - request.fork_time() - 1),
      format_duration(request.horizon())));
}

absl::Status validate_alternatives(const plant::PlantDefinition& definition,
                                   const pb::ScenarioRequest& request) {
  for (int index = 0; index < request.alternatives_size(); ++index) {
    const pb::ScenarioAlternative& alternative = request.alternatives(index);
    // Errors then have the index that the change has within the alternative.
    pb::ScenarioRequest own = request;
    own.set_changes(alternative.changes());
    absl::Status status = validate_label("name", alternative.name());
    status.Update(validate_changes(definition, own));
    if (status.ok() && !list_watched_parts(own).empty())
      status = absl::InvalidArgumentError(
          "changes: watch belongs in the changes of the request");
    if (!status.ok()) {
      return absl::InvalidArgumentError(fmt::format(
          "alternatives[{}].{}", index, std::string(status.message())));
    }
    TWINWARP_RETURN_IF_ERROR(
        validate_changes(definition, select_alternative(request, index)));
  }
  return absl::OkStatus();
}

// Returns false if a change would start at or after `limit`, or has "at".
bool delay_changes(Duration delay, Duration limit, std::string& text) {
  if (text.empty()) return true;
  nlohmann::json changes = nlohmann::json::parse(text);
  for (nlohmann::json& change : changes) {
    const Duration total =
        parse_duration(change.value("after", "0s")).value() + delay;
    if (total >= limit || change.contains("at")) return false;
    if (delay > 0) change["after"] = format_duration(total);
  }
  text = changes.dump();
  return true;
}

}  // namespace

absl::Status validate_request(const plant::PlantDefinition& definition,
                              const pb::ScenarioRequest& request) {
  TWINWARP_RETURN_IF_ERROR(validate_size(request));
  TWINWARP_RETURN_IF_ERROR(validate_sample_interval(definition, request));
  TWINWARP_RETURN_IF_ERROR(validate_label("name", request.name()));
  TWINWARP_RETURN_IF_ERROR(validate_label("planner", request.planner()));
  if (request.has_target()) {
    TWINWARP_RETURN_IF_ERROR(validate_target(definition, request.target()));
  }
  if (request.has_precision())
    TWINWARP_RETURN_IF_ERROR(validate_precision(request));
  if (request.worker_count() != 0 &&
      request.engine() != pb::ScenarioRequest::TIME_WARP) {
    return absl::InvalidArgumentError(fmt::format(
        "workers={} requires engine=\"time_warp\"", request.worker_count()));
  }
  TWINWARP_RETURN_IF_ERROR(validate_changes(definition, request));
  return validate_alternatives(definition, request);
}

void set_selected_objects(const plant::PlantDefinition& definition,
                          pb::ScenarioRequest& request) {
  std::set<ObjectIndex> objects;
  for (const pb::ScenarioRequest& alternative : list_alternatives(request)) {
    const auto readings = convert_request_changes(definition, alternative);
    request.set_change_value_count(std::max<std::uint32_t>(
        request.change_value_count(), readings.value().size()));
    for (const Reading& reading : readings.value())
      objects.insert(plant::get_sensor_object(definition, reading.sensor));
  }
  request.mutable_selected_objects()->Assign(objects.begin(), objects.end());
}

void set_default_sample_interval(const plant::PlantDefinition& definition,
                                 pb::ScenarioRequest& request) {
  if (request.has_sample_interval()) return;
  const std::int64_t sample_count =
      std::min(kDefaultSampleCount, get_max_sample_count(definition));
  request.set_sample_interval(
      divide_rounding_up(get_window_length(request), sample_count * kMinute) *
      kMinute);
}

void apply_request_defaults(const plant::PlantDefinition& definition,
                            std::uint64_t seed, pb::ScenarioRequest& request) {
  if (!request.has_seed())
    request.set_seed(seed + request.study().seed_offset());
  if (!request.has_replication_count()) request.set_replication_count(1);
  set_default_sample_interval(definition, request);
}

std::vector<pb::ScenarioRequest> list_alternatives(
    const pb::ScenarioRequest& request) {
  std::vector<pb::ScenarioRequest> requests = {select_alternative(request, 0)};
  for (int index = 1; index < request.alternatives_size(); ++index)
    requests.push_back(select_alternative(request, index));
  return requests;
}

absl::StatusOr<std::vector<Reading>> convert_request_changes(
    const plant::PlantDefinition& definition,
    const pb::ScenarioRequest& request) {
  if (request.changes().empty()) return std::vector<Reading>();
  auto changes = nlohmann::json::parse(request.changes(), nullptr, false);
  for (nlohmann::json& change : changes) {
    if (change.contains("watch") && change["watch"].is_string())
      change["watch"] = get_simulated_id(request, change["watch"]);
    if (!change.contains("at")) continue;
    change["after"] =
        format_duration(parse_time(change["at"].get<std::string>()).value() -
                        request.fork_time());
    change.erase("at");
  }
  return plant::convert_changes(definition, changes, request.fork_time());
}

std::string format_scenario_id(Time time, std::uint64_t number,
                               std::optional<std::uint32_t> attempt) {
  return fmt::format("{:011x}{}-{:016x}", time / kMillisecond,
                     attempt ? fmt::format("{:08x}", *attempt) : "", number);
}

bool has_changes(const pb::ScenarioRequest& request) {
  return (!request.changes().empty() && request.changes() != "[]") ||
         !request.alternatives().empty() || !request.thresholds().empty();
}

bool changes_behavior(const pb::ScenarioRequest& request) {
  for (const pb::ScenarioRequest& alternative : list_alternatives(request)) {
    if (alternative.changes().empty()) continue;
    for (const auto& change : nlohmann::json::parse(alternative.changes())) {
      if (!change.contains("watch")) return true;
    }
  }
  return !request.plant_delta().empty();
}

std::optional<pb::ScenarioRequest> move_fork_time(pb::ScenarioRequest request,
                                                  Time fork_time) {
  const Duration age = request.fork_time() - fork_time;
  request.set_fork_time(fork_time);
  if (age == 0 || !has_changes(request)) return request;
  const Duration delay =
      divide_rounding_up(std::max<Duration>(age, 0), kMillisecond) *
      kMillisecond;
  if (request.has_settling()) {
    const auto delay_plan = [delay](pb::SettlingPlan& plan) {
      plan.set_change_duration(plan.change_duration() + delay);
      plan.set_schedule_effect_duration(plan.schedule_effect_duration() +
                                        delay);
    };
    delay_plan(*request.mutable_settling());
    std::ranges::for_each(
        *request.mutable_settling()->mutable_alternative_plans(), delay_plan);
  }
  std::vector<std::string*> change_lists = {request.mutable_changes()};
  for (pb::ScenarioAlternative& alternative : *request.mutable_alternatives())
    change_lists.push_back(alternative.mutable_changes());
  std::size_t size_bytes = 0;
  for (std::string* const changes : change_lists) {
    if (!delay_changes(delay, get_window_length(request), *changes))
      return std::nullopt;
    size_bytes += changes->size();
  }
  // Clients must be able to post the request again, in their own formatting.
  if (size_bytes > kMaxRequestBytes / 2) return std::nullopt;
  return request;
}

bool is_recordable(const plant::PlantDefinition& definition, Duration horizon,
                   Duration sample_interval) {
  // Allows an extension as long as the most finely sampled window.
  return horizon / sample_interval <= 2 * get_max_sample_count(definition);
}

std::set<std::string> list_watched_parts(const pb::ScenarioRequest& request) {
  std::set<std::string> ids;
  if (request.changes().empty()) return ids;
  for (const auto& change : nlohmann::json::parse(request.changes())) {
    const auto id = change.value("watch", nlohmann::json());
    if (id.is_string()) ids.insert(id.get<std::string>());
  }
  return ids;
}

std::vector<plant::Threshold> list_thresholds(
    const pb::ScenarioRequest& request) {
  std::vector<plant::Threshold> thresholds;
  for (const pb::ScenarioThreshold& entry : request.thresholds()) {
    thresholds.push_back(
        {entry.object(), entry.part_count(), entry.is_upper_bound()});
  }
  return thresholds;
}

std::string get_simulated_id(const pb::ScenarioRequest& request,
                             const std::string& id) {
  const auto part = request.watched_parts().find(id);
  return part == request.watched_parts().end() ||
                 part->second.provisional_id().empty()
             ? id
             : part->second.provisional_id();
}

std::uint32_t count_runs_per_replication(const pb::ScenarioRequest& request) {
  return std::max(request.alternatives_size(), 1) +
         (request.includes_baseline() ? 1 : 0);
}

std::uint32_t count_runs(const pb::ScenarioRequest& request) {
  return std::max(request.replication_count(), 1U) *
         count_runs_per_replication(request);
}

std::uint32_t count_repetitions(const pb::ScenarioRequest& request) {
  return request.settling().repetition_count() + request.study().stage_index();
}

std::uint32_t count_initial_replications(const pb::ScenarioRequest& request) {
  return request.has_precision()
             ? std::min(request.replication_count(),
                        std::max(kInitialReplicationCount,
                                 request.settling().min_replication_count()))
             : request.replication_count();
}

pb::RunSpecification specify_run(const pb::ScenarioRequest& request,
                                 std::uint32_t run_index) {
  const std::uint32_t stride = count_runs_per_replication(request);
  pb::RunSpecification run;
  *run.mutable_request() = select_alternative(
      request, std::max(static_cast<int>(run_index % stride) - 1, 0));
  run.mutable_request()->clear_window_start_totals();
  run.mutable_request()->clear_study();
  run.mutable_request()->set_seed(request.seed() + run_index / stride);
  run.set_is_baseline(run_index % stride == 1);
  if (!run.is_baseline() || request.plant_delta().empty()) return run;
  // The other changes may name objects that only the edited plant has.
  nlohmann::json changes = nlohmann::json::array();
  for (const std::string& id : list_watched_parts(request))
    changes.push_back({{"watch", id}});
  run.mutable_request()->set_changes(changes.dump());
  run.mutable_request()->clear_plant_delta();
  return run;
}

}  // namespace twinwarp
