#include "node/task_timer.h"

#include <utility>

#include "base/system_clock.h"

namespace twinwarp {

Time TaskTimer::finish_task() {
  // Reading the CPU time is a system call, so short tasks are timed together.
  constexpr Duration kMinSampleInterval = 500 * kMicrosecond;
  const Time now = clock_.get_monotonic_time();
  if (now - sample_time_ < kMinSampleInterval) return now;
  sample_time_ = now;
  if (now >= window_end_time_) {
    window_end_time_ = now + kMinute;
    previous_longest_duration_ = std::exchange(longest_duration_, 0);
  }
  const Duration start_cpu_time = cpu_time_;
  skip_interval();
  longest_duration_ = std::max(longest_duration_, cpu_time_ - start_cpu_time);
  return now;
}

void TaskTimer::skip_interval() { cpu_time_ = get_thread_cpu_time(); }

}  // namespace twinwarp
