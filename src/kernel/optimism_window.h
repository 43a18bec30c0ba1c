#pragma once

#include <cstdint>

#include "base/time.h"

namespace twinwarp {

// Adapts how far past GVT the workers may run. It grows while it limits
// progress and few events are undone, and shrinks when many are. It needs no
// knowledge of the model's time scale or of the network's latency. Reads no
// clock. Not thread-safe.
class OptimismWindow {
 public:
  // `target_rollback_ratio` is the share of executed events that may be undone.
  // The longer a GVT wave takes, the more idle time speculation can fill, and
  // the higher the best ratio.
  OptimismWindow(Time start_time, double target_rollback_ratio);

  // Call after each GVT wave, with the highest GVT so far and the cumulative
  // counts of TimeWarpStatistics, over all workers or for one.
  void record_wave(Time gvt, std::uint64_t executed_count,
                   std::uint64_t rolled_back_count);

  Duration get_width() const { return static_cast<Duration>(width_); }

  // Returns the argument for TimeWarpEngine::run_events.
  Time get_horizon(Time end_time) const;

 private:
  struct Progress {
    Time gvt = 0;
    std::uint64_t executed_count = 0;
    std::uint64_t rolled_back_count = 0;
  };

  double target_rollback_ratio_;
  double width_ = kMicrosecond;
  Time gvt_;
  Progress sample_start_;
  std::uint64_t sample_wave_count_ = 0;
};

}  // namespace twinwarp
