#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"

namespace twinwarp {

// Tells from the durations of similar runs whether a run would end sooner if it
// were repeated on another node.
class StragglerDetector {
 public:
  void record_duration(Duration duration) {
    durations_.push_back(duration);
    if (durations_.size() > kMaxSampleCount) durations_.pop_front();
    std::vector<Duration> sorted(durations_.begin(), durations_.end());
    std::ranges::sort(sorted);
    median_duration_ = sorted[sorted.size() / 2];
  }

  // 0 without a sample.
  Duration get_median_duration() const { return median_duration_; }

  bool is_straggler(std::optional<Duration> remaining_duration) const {
    return !durations_.empty() && remaining_duration > median_duration_;
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 32;

  std::deque<Duration> durations_;
  Duration median_duration_ = 0;
};

}  // namespace twinwarp
