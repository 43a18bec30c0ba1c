#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/clock.h"

namespace twinwarp {

// Timers and deferred work for protocol code. Not thread-safe.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  explicit TaskQueue(const Clock& clock)
      : clock_(clock), last_sample_(clock.get_monotonic_time()) {}

  // Monotonic time without the intervals in which this process was suspended.
  // Timeouts use it, so that a node that resumes does not blame its peers.
  Time get_running_time();

  // Runs `task` from run_due_timers once `delay` of running time has passed.
  void schedule_timer(Duration delay, Task task);
  void run_due_timers();

  // Queues CPU-heavy work, which the owner interleaves with message handling.
  void post_task(Task task) { tasks_.push_back(std::move(task)); }
  bool has_tasks() const { return !tasks_.empty(); }
  // Requires: has_tasks().
  void run_next_task();

 private:
  const Clock& clock_;
  Time last_sample_;
  Duration suspended_duration_ = 0;
  std::multimap<Time, Task> timers_;
  std::deque<Task> tasks_;
};

}  // namespace twinwarp
