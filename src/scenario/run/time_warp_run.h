#pragma once

#include <memory>

#include "scenario/run/round_pacer.h"
#include "scenario/run/run_driver.h"

namespace twinwarp {

inline constexpr WorkerIndex kMaxGridExtent = 8;
inline constexpr PacingOptions kPlantPacing = {
    .initial_window = 4 * kMinute,
    .target_waste_ratio = 1,
    .min_exchange_duration = 4 * kMillisecond};

// Simulates this node's share of the plant, as one DistributedWorker.
std::unique_ptr<RunDriver> start_time_warp_run(
    const RunEnvironment& environment);

}  // namespace twinwarp
