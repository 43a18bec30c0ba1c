#pragma once

#include <algorithm>

#include "base/time.h"

namespace twinwarp {

// Detects that threads with pending tasks get under a twentieth of a core, as
// beside a busy thread of normal priority.
class StarvationMeter {
 public:
  // Takes an interval with pending tasks, and the threads' CPU time since the
  // previous one.
  void record_interval(Duration length, Duration cpu_time) {
    deficit_ = std::clamp<Duration>(deficit_ + length - kMaxSlowdown * cpu_time,
                                    0, 2 * kMinStarvedDeficit);
  }

  bool is_starved() const { return deficit_ >= kMinStarvedDeficit; }

 private:
  static constexpr Duration kMaxSlowdown = 20;
  static constexpr Duration kMinStarvedDeficit = 500 * kMillisecond;

  Duration deficit_ = 0;
};

}  // namespace twinwarp
