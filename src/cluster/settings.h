#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "base/time.h"
#include "cluster/cluster.pb.h"

namespace twinwarp {

// The version of data directories and backups that this release writes, and
// the oldest that it reads. docs/internals/formats.md lists the differences.
inline constexpr std::uint32_t kFormatVersion = 6;
inline constexpr std::uint32_t kOldestFormatVersion = 1;
// The version of the messages between nodes. Nodes connect only if they have
// the same one, and run the same model version.
inline constexpr std::uint32_t kWireVersion = 6;

// The error begins with `subject`, which is what has `version`.
absl::Status check_format_version(std::string_view subject,
                                  std::uint64_t version);

inline constexpr const char* kOneNodeWarning =
    "a one-node cluster tolerates no loss";
// `cluster wait` and `drain` wait while the status has it.
inline constexpr const char* kPrimaryReturnWarning =
    "some LPs have yet to return to their preferred primaries";

inline pb::Settings get_default_settings() {
  pb::Settings settings;
  settings.set_lateness(kSecond);
  settings.set_max_hold(10 * kSecond);
  settings.set_max_ahead(60 * kSecond);
  settings.set_failure_timeout(300 * kMillisecond);
  settings.set_grace_period(5 * kSecond);
  settings.set_segment_duration(30 * kSecond);
  settings.set_round_interval(10 * kMillisecond);
  return settings;
}

// History before this time may be deleted once `commit_time` is committed.
inline Time get_retention_floor(const pb::Settings& settings,
                                Time commit_time) {
  const Time floor =
      settings.has_retention_floor() ? settings.retention_floor() : kMinTime;
  if (settings.retention() == 0 || commit_time == kMinTime) return floor;
  Time time = commit_time - settings.retention();
  for (auto downtime = settings.downtimes().rbegin();
       downtime != settings.downtimes().rend() && time < downtime->end_time();
       ++downtime) {
    time -= std::min<Time>(downtime->end_time(), commit_time) -
            std::min<Time>(downtime->begin_time(), commit_time);
  }
  if (settings.has_backup_lag() && time <= settings.backup_lag().end_time())
    time = std::min<Time>(time, settings.backup_lag().begin_time());
  return std::max(floor, time);
}

inline Duration get_max_hold(const pb::Settings& settings,
                             const std::string& source) {
  const auto entry = settings.source_max_holds().find(source);
  return entry == settings.source_max_holds().end() ? settings.max_hold()
                                                    : entry->second;
}

inline std::uint32_t get_replica_count(std::uint32_t node_count) {
  return node_count == 1 ? 1 : 3;
}

}  // namespace twinwarp
