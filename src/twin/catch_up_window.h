#pragma once

#include "base/time.h"
#include "cluster/control.pb.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

// How far past GVT the live timeline may run. Unlike OptimismWindow it starts
// open, so it costs nothing until a rollback storm delays GVT. A node's
// speculation causes rollbacks on its peers, so all nodes use the lowest width
// that any of them requests. See journal/live-timeline.md.
class CatchUpWindow {
 public:
  static constexpr Duration kMinWidth = 30 * kMillisecond;
  static constexpr Duration kMaxWidth = 10 * kSecond;
  // The waves of a bulk step are paced.
  static constexpr Duration kMinBulkWidth = 100 * kMillisecond;
  // A bulk step advances by about this much in each wave.
  static constexpr Duration kMaxBulkWidth = 30 * kMinute;

  // Keeps the width, since the storm would recur.
  void start_engine() {
    sample_statistics_ = {};
    awaited_close_time_ = kMinTime;
  }

  // Call for each wave, with the engine's cumulative counts.
  void record_wave(const pb::Directive::Wave& wave,
                   const TimeWarpStatistics& statistics, Time running_time);

  Duration get_requested_width() const { return requested_width_; }
  Duration get_width() const { return width_; }

 private:
  Duration requested_width_ = kMaxWidth;
  Duration width_ = kMaxWidth;
  // A sample ends with a storm, or when GVT has crossed the window.
  TimeWarpStatistics sample_statistics_;
  Time sample_final_time_ = kMinTime;
  // A time that is not final yet, and the running time since which it is
  // closed.
  Time awaited_close_time_ = kMinTime;
  Time wait_start_time_ = 0;
};

}  // namespace twinwarp
