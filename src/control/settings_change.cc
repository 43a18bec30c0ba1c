#include "control/settings_change.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinwarp {

void request_settings(const NodeContext& context, Proposer& proposer,
                      const pb::SettingsChange& change,
                      Callback<pb::Settings> reply) {
  pb::Settings settings = get_newest_settings(context, proposer.get_state());
  settings.set_version(settings.version() + 1);
  if (change.has_lateness()) settings.set_lateness(change.lateness());
  if (change.has_max_hold()) settings.set_max_hold(change.max_hold());
  if (change.has_retention()) settings.set_retention(change.retention());
  if (change.has_failure_timeout()) {
    settings.set_failure_timeout(change.failure_timeout());
  }
  auto& max_holds = *settings.mutable_source_max_holds();
  for (const auto& [source, max_hold] : change.source_max_holds()) {
    max_holds[source] = max_hold;
  }
  for (const std::string& source : change.default_hold_sources()) {
    max_holds.erase(source);
  }
  if (max_holds.size() > kMaxSourceSettingCount) {
    return reply(absl::InvalidArgumentError(
        fmt::format("source_max_holds would have {} sources; the limit is {}",
                    max_holds.size(), kMaxSourceSettingCount)));
  }
  proposer.write_state(
      [&](pb::ControlState& state) {
        *state.mutable_requested_settings() = settings;
      },
      [reply = std::move(reply), settings] { reply(settings); });
}

void activate_settings(const NodeContext& context, Proposer& proposer,
                       std::function<void()> done) {
  context.versions.record_settings(proposer.get_state().settings());
  if (!proposer.get_state().has_requested_settings()) return done();
  pb::Settings settings = proposer.get_state().requested_settings();
  TWINWARP_CHECK(settings.version() >
                 proposer.get_state().settings().version());
  if (const Time floor = get_retention_floor(context.get_settings(),
                                             proposer.get_commit_time());
      floor >
      std::max(context.genesis.start_time(), settings.retention_floor())) {
    settings.set_retention_floor(floor);
  }
  // A shorter retention must free space, also on disks that a catch-up filled.
  if (settings.retention() < context.get_settings().retention()) {
    settings.clear_downtimes();
    settings.clear_backup_lag();
  }
  spdlog::info("changing the settings to {}", settings.ShortDebugString());
  proposer.write_state(
      [&](pb::ControlState& state) {
        *state.mutable_settings() = settings;
        state.clear_requested_settings();
      },
      [&context, settings, done = std::move(done)] {
        context.versions.record_settings(settings);
        done();
      });
}

void count_automatic_change(pb::Settings& settings) {
  settings.set_version(settings.version() + 1);
  settings.set_downtime_change_count(settings.downtime_change_count() + 1);
}

Duration get_min_downtime(const pb::Settings& settings) {
  if (settings.retention() == 0) return kMaxTime;
  // These keep failovers out of the list, and so bound its length.
  constexpr Duration kMinDowntime = 2 * kSecond;
  constexpr int kRetentionDivisor = 100;
  return std::max(kMinDowntime, settings.retention() / kRetentionDivisor);
}

pb::Settings add_downtime(pb::Settings settings, Time commit_time, Time now) {
  for (pb::Downtime& gap : *settings.mutable_restore_gaps()) {
    if (gap.end_time() != kMaxTime) continue;
    gap.set_end_time(std::max<Time>(now, gap.begin_time()));
    count_automatic_change(settings);
  }
  auto& downtimes = *settings.mutable_downtimes();
  const Time last_end_time =
      downtimes.empty() ? kMinTime : downtimes.rbegin()->end_time();
  const Time end_time = now - settings.lateness();
  if (end_time - std::max(commit_time, last_end_time) <
      get_min_downtime(settings)) {
    return settings;
  }
  const Time floor = get_retention_floor(settings, commit_time);
  if (commit_time > last_end_time) downtimes.Add()->set_begin_time(commit_time);
  downtimes.rbegin()->set_end_time(end_time);
  downtimes.erase(
      downtimes.begin(),
      std::ranges::upper_bound(downtimes, floor, {}, &pb::Downtime::end_time));
  count_automatic_change(settings);
  return settings;
}

const pb::Settings& get_newest_settings(const NodeContext& context,
                                        const pb::ControlState& state) {
  return state.has_requested_settings() ? state.requested_settings()
                                        : context.get_settings();
}

}  // namespace twinwarp
