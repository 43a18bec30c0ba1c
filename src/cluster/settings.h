#pragma once

#include <cstdint>

#include "base/time.h"
#include "cluster/cluster.pb.h"

namespace twinwarp {

// The version of everything that a node stores or sends to another node.
inline constexpr std::uint32_t kFormatVersion = 1;

inline constexpr const char* kOneNodeWarning =
    "a one-node cluster tolerates no loss";

inline pb::Settings get_default_settings() {
  pb::Settings settings;
  settings.set_lateness(kSecond);
  settings.set_max_hold(10 * kSecond);
  settings.set_max_ahead(60 * kSecond);
  settings.set_failure_timeout(500 * kMillisecond);
  settings.set_grace_period(5 * kSecond);
  settings.set_segment_duration(30 * kSecond);
  settings.set_round_interval(10 * kMillisecond);
  return settings;
}

// Nodes 0 to get_voter_count() - 1 are the control nodes.
inline std::uint32_t get_voter_count(std::uint32_t node_count) {
  return node_count == 1 ? 1 : 5;
}

inline std::uint32_t get_replica_count(std::uint32_t node_count) {
  return node_count == 1 ? 1 : 3;
}

}  // namespace twinwarp
