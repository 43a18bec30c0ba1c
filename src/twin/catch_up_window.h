#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

// How far past GVT the live timeline may run while it has a backlog. Unlike
// OptimismWindow it starts open, so it costs nothing without a rollback storm.
// See journal/live-timeline.md.
class CatchUpWindow {
 public:
  static constexpr Duration kMinWidth = 100 * kMillisecond;
  static constexpr Duration kMaxWidth = 10 * kSecond;
  // A bulk step advances by about this much in each wave.
  static constexpr Duration kMaxBulkWidth = 30 * kMinute;

  // Keeps the width, since the storm would recur.
  void start_engine() { last_statistics_ = {}; }

  // Call whenever GVT advances, with the engine's cumulative counts.
  void record_advance(const TimeWarpStatistics& statistics,
                      Duration max_width = kMaxWidth) {
    const std::uint64_t executed_count =
        statistics.executed_count - last_statistics_.executed_count;
    const std::uint64_t rolled_back_count =
        statistics.rolled_back_count - last_statistics_.rolled_back_count;
    last_statistics_ = statistics;
    const bool is_storm =
        rolled_back_count > std::max(kMinStormCount, executed_count / 2);
    width_ = std::clamp(is_storm ? width_ / 2 : width_ + width_ / 8, kMinWidth,
                        max_width);
  }

  Duration get_width() const { return width_; }

 private:
  // Undoing fewer events costs less than a wave.
  static constexpr std::uint64_t kMinStormCount = 1000;

  Duration width_ = kMaxWidth;
  TimeWarpStatistics last_statistics_;
};

}  // namespace twinwarp
