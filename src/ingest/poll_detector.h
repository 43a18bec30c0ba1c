#pragma once

#include <cstdlib>

#include "base/time.h"

namespace twinwarp {

// Tells a writer that polls a sensor from one that reports only changes. Only
// the former repeats a value among readings at equal intervals.
class PollDetector {
 public:
  // Whether `interval` is within a quarter of `expected`.
  static bool is_same_interval(Duration interval, Duration expected) {
    return std::abs(interval - expected) <= expected / 4;
  }

  // `interval` is the time since the sensor's previous reading. Returns whether
  // the readings so far are polls at that interval.
  bool record_reading(Duration interval, bool is_repeat) {
    if (!is_same_interval(interval, first_interval_)) {
      *this = {};
      first_interval_ = interval;
    }
    if (interval_count_ < kMinIntervalCount) ++interval_count_;
    has_repeat_ |= is_repeat;
    return has_repeat_ && interval_count_ == kMinIntervalCount;
  }

 private:
  static constexpr int kMinIntervalCount = 8;

  // These describe the latest run of equal intervals.
  Duration first_interval_ = 0;
  int interval_count_ = 0;
  bool has_repeat_ = false;
};

}  // namespace twinwarp
