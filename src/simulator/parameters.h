#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.pb.h"
#include "simulator/random.h"
#include "simulator/simulated_network.h"

namespace twinwarp::simulator {

enum class Profile : std::uint8_t {
  // No faults: nothing may be evicted, and the commit lag is bounded.
  kHealthy,
  // Only drains, which may overlap, with the default timing: the commit lag is
  // bounded.
  kDrains,
  // Events cost more CPU time than the nodes have: commit must advance, and
  // nothing may be evicted or relieved.
  kOverload,
  // Any fault, on at most two machines at a time.
  kFaultModel,
  // Any number of faults that leave every disk intact.
  kIntactDisks,
  // Beyond the fault model: all three copies of an LP are erased.
  kLostLp,
  // Beyond the fault model: three control nodes are erased.
  kLostControlDisks,
  // Beyond the fault model: all control nodes return with old disks.
  kOldControlDisks,
};

// The configuration of one simulation.
struct Parameters {
  bool exceeds_fault_model() const { return profile >= Profile::kLostLp; }
  bool has_retention() const { return settings.retention() != 0; }

  Profile profile = Profile::kFaultModel;
  std::uint32_t node_count = 5;
  // Of the initial nodes; empty without zones.
  std::vector<std::string> zones;
  // The nodes start without zones, and get them in a rolling restart.
  bool adopts_zones = false;
  std::uint32_t lp_count = 5;
  // The plant model instead of the token model.
  bool uses_plant = false;
  // Requires uses_plant.
  bool runs_scenarios = false;
  std::size_t scenario_memory_budget_bytes = std::size_t{256} << 20;
  Duration forecast_horizon = 0;
  // The writer without a hold asks for resends of its late readings.
  bool requests_resends = false;
  // While faults are injected.
  bool changes_settings = false;
  // Instead of upgrading the model version.
  bool applies_revisions = false;
  pb::Settings settings;
  std::size_t memory_budget_bytes = 0;
  NetworkOptions network;
  // At least TwinNode::kTickInterval; longer means that ticks are late.
  Duration tick_interval = 0;
  Duration max_scheduling_delay = 0;
  Duration max_sync_duration = 0;
  // The largest error of a correct wall clock.
  Duration max_clock_skew = 0;
  // How long faults are injected.
  Duration fault_phase_duration = 0;
  Duration mean_fault_interval = 0;
};

// Indexed by Profile.
inline constexpr std::array kProfileNames = {
    "healthy",      "drains",  "overload",           "fault_model",
    "intact_disks", "lost_lp", "lost_control_disks", "old_control_disks"};

// `node_count` 0 means a random count. Only that allows a `profile`.
Parameters draw_parameters(std::uint32_t node_count, Random& random,
                           std::optional<Profile> profile = std::nullopt);

// Draws three zones of any sizes, or two and a tiebreaker.
Parameters draw_zone_parameters(std::uint32_t node_count, Random& random);

std::string format_parameters(const Parameters& parameters);

}  // namespace twinwarp::simulator
