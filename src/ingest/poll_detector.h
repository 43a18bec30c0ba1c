#pragma once

#include <cstdlib>
#include <utility>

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

  // Whether a stored interval, which is not rewritten for jitter, may describe
  // polls at `interval`.
  static bool matches_stored_interval(Duration interval, Duration stored) {
    return interval <= 2 * stored && 2 * interval >= stored;
  }

  // Continues the polls that another primary has recognized.
  void resume_polls(Duration stored_interval) {
    first_interval_ = stored_interval;
    interval_count_ = kMinIntervalCount;
    has_repeat_ = true;
    is_resumed_ = true;
  }

  // `interval` is the time since the sensor's previous reading. Returns whether
  // the readings so far are polls at that interval.
  bool record_reading(Duration interval, bool is_repeat) {
    if (std::exchange(is_resumed_, false) &&
        matches_stored_interval(interval, first_interval_)) {
      first_interval_ = interval;
    }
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
  // Whether first_interval_ is a stored one.
  bool is_resumed_ = false;
};

}  // namespace twinwarp
