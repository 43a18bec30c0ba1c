#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "base/clock.h"

namespace twinwarp {

// Deferred work, most urgent first. Liveness, consensus and commit rounds are
// never deferred, and what-ifs have their own threads.
enum class WorkClass : std::uint8_t {
  kRecovery,
  // Also sealing, which frees the memory for readings.
  kReadings,
  kPointQuery,
  kRepair,
  kPlantQuery,
};
inline constexpr std::size_t kWorkClassCount = 5;

// Timers and deferred work for protocol code. Not thread-safe.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  explicit TaskQueue(const Clock& clock)
      : clock_(clock), last_sample_(clock.get_monotonic_time()) {}

  // Monotonic time without the intervals in which this process was suspended.
  // Timeouts use it, so that a node that resumes does not blame its peers.
  Time get_running_time();
  // Advances only while this process gets the CPU often enough to read its
  // sockets. It measures silences that are shorter than a suspension.
  Time get_observed_time() {
    get_running_time();
    return observed_time_;
  }
  // How long input that is handled now may have waited in a socket because this
  // process was suspended.
  Duration get_max_input_age();

  // Runs `task` from run_due_timers once `delay` of running time has passed.
  void schedule_timer(Duration delay, Task task);
  void run_due_timers();

  // Queues CPU-heavy work, which the owner interleaves with message handling.
  // A task should take about a millisecond, and must take less than five.
  void post_task(WorkClass work_class, Task task);
  bool has_tasks() const { return task_count_ > 0; }
  // Runs the oldest task of the most urgent class, except that kRepair has a
  // minimum share. Requires: has_tasks().
  void run_next_task();

 private:
  std::deque<Task>& get_queue(WorkClass work_class) {
    return queues_[static_cast<std::size_t>(work_class)];
  }

  struct Suspension {
    // Monotonic time.
    Time start_time = 0;
    // The running time by which the input that it delayed has been read.
    Time drain_time = 0;
  };

  const Clock& clock_;
  std::deque<Suspension> suspensions_;
  Time last_sample_;
  Time observed_time_ = 0;
  Duration suspended_duration_ = 0;
  std::multimap<Time, Task> timers_;
  std::array<std::deque<Task>, kWorkClassCount> queues_;
  std::size_t task_count_ = 0;
  std::uint64_t run_count_ = 0;
};

}  // namespace twinwarp
