#pragma once

#include <cstdint>
#include <optional>

#include "simulator/environment.h"
#include "simulator/parameters.h"

namespace twinwarp::simulator {

struct SimulationOptions {
  std::uint64_t seed = 0;
  // 0 selects a random count from 5 to 12 and a random Profile.
  std::uint32_t node_count = 0;
  TraceLevel trace_level = TraceLevel::kNone;
  // Gives the nodes zones, and loses zones before and after the other faults.
  bool has_zones = false;
  // Replaces the random one.
  std::optional<Profile> profile = std::nullopt;
};

// What a simulation exercised. Trivially copyable.
struct SimulationReport {
  std::uint64_t fingerprint = 0;
  Duration simulated_duration = 0;
  std::uint64_t fault_count = 0;
  std::uint64_t declaration_count = 0;
  std::uint64_t message_count = 0;
  std::uint64_t reading_count = 0;
  std::uint64_t rolled_back_count = 0;
  std::uint64_t remote_anti_message_count = 0;
  // Summed over the nodes.
  std::uint64_t bulk_step_count = 0;
  std::uint64_t compacted_segment_count = 0;
  std::uint64_t scenario_count = 0;
  std::uint64_t restarted_run_count = 0;
  std::uint64_t differential_run_count = 0;
  std::uint64_t version_switch_count = 0;
  std::uint64_t revision_count = 0;
  std::uint64_t resend_count = 0;
  std::uint64_t settings_change_count = 0;
};

// Runs a cluster under load and faults. The outcome depends only on the seed
// and the node count. Throws Violation if a promise is broken.
SimulationReport run_simulation(const SimulationOptions& options);

}  // namespace twinwarp::simulator
