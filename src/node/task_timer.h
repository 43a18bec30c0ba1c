#pragma once

#include <algorithm>

#include "base/clock.h"

namespace twinwarp {

// Finds the longest of the consecutive tasks of the calling thread, in CPU
// time.
class TaskTimer {
 public:
  explicit TaskTimer(const Clock& clock) : clock_(clock) {}

  // Returns the monotonic time.
  Time finish_task();
  // Excludes the time since the last task.
  void skip_interval();

  // Over the current minute and the one before.
  Duration get_longest_duration() const {
    return std::max(longest_duration_, previous_longest_duration_);
  }

 private:
  const Clock& clock_;
  Time sample_time_ = 0;
  Duration cpu_time_ = 0;
  Time window_end_time_ = 0;
  Duration longest_duration_ = 0;
  Duration previous_longest_duration_ = 0;
};

}  // namespace twinwarp
