#pragma once

#include <cstdint>

#include "kernel/time_warp_engine.h"
#include "phold/phold_model.h"

namespace twinwarp {

struct PholdResult {
  std::uint64_t digest = 0;
  TimeWarpStatistics statistics;
  // Excludes the construction of the engines.
  double wall_seconds = 0;
};

// Runs `model` from time 0 in this process and process_count - 1 forked ones,
// connected by TCP on loopback. Throws CommandError. Requires: a process with
// one thread.
PholdResult run_phold_processes(const PholdModel& model, Time end_time,
                                WorkerIndex process_count,
                                const TimeWarpOptions& options);

}  // namespace twinwarp
