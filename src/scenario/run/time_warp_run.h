#pragma once

#include <cstddef>
#include <memory>

#include "scenario/run/lp_assignment.h"
#include "scenario/run/run_driver.h"

namespace twinwarp {

// Bounds what one worker keeps in order to undo events, with its event queue.
inline constexpr std::size_t kSpeculationBudgetBytes = std::size_t{32} << 20;
inline constexpr WorkerIndex kMaxGridExtent = 5;

// Simulates this node's share of the plant, as one DistributedWorker.
std::unique_ptr<RunDriver> start_time_warp_run(
    const RunEnvironment& environment, const LpAssignment& assignment);

}  // namespace twinwarp
