#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "simulator/environment.h"

namespace twinwarp::simulator {

// Tasks of one stream run in order. Different streams may overtake each other.
using StreamId = std::uint64_t;
inline constexpr StreamId kTimerStream = 0;
inline constexpr StreamId kStorageStream = 1;
inline constexpr StreamId kClientStream = 2;
inline constexpr StreamId kLinkFailureStream = 3;
inline constexpr StreamId kFirstConnectionStream = 4;

// The protocol thread of one incarnation of a node. It wakes up after a random
// scheduling delay and runs the tasks that have been posted since.
class Process : public std::enable_shared_from_this<Process> {
 public:
  struct Hooks {
    // Runs after each group of tasks. Returns whether it must run again.
    std::function<bool()> run_pending_work = [] { return false; };
    // Runs if a task throws StorageError.
    std::function<void()> handle_storage_error;
  };

  // `name` labels the log messages of the process in the trace.
  Process(Environment& environment, std::string name,
          Duration max_scheduling_delay, Hooks hooks)
      : environment_(environment),
        name_(std::move(name)),
        max_scheduling_delay_(max_scheduling_delay),
        hooks_(std::move(hooks)) {}

  // Does nothing once the process has been killed.
  void post_task(StreamId stream, std::function<void()> task);

  void kill_process();
  bool is_alive() const { return is_alive_; }

  // Calls nest: the process runs once each pause has been resumed.
  void pause_process() { ++pause_count_; }
  void resume_process();

  void set_max_scheduling_delay(Duration delay) {
    max_scheduling_delay_ = delay;
  }

  // The thread is busy for `cost`, during which it runs no further task.
  void consume_cpu(Duration cost) {
    cpu_time_ += cost;
    busy_end_time_ = get_time() + cost;
  }
  Duration get_cpu_time() const { return cpu_time_; }
  // The true time, including the CPU time of the tasks that are running.
  Time get_time() const {
    return std::max(environment_.get_time(), busy_end_time_);
  }

  // Whether the process has been paused or slowed at or after `time`.
  bool was_delayed_since(Time time) const {
    return pause_count_ > 0 || delay_end_time_ >= time;
  }

 private:
  struct Task {
    StreamId stream;
    std::function<void()> function;
  };

  void schedule_wakeup(Duration minimum_delay);
  void run_tasks();

  Environment& environment_;
  std::string name_;
  Duration max_scheduling_delay_;
  Hooks hooks_;
  std::vector<Task> queued_tasks_;
  std::vector<Task> running_tasks_;
  int pause_count_ = 0;
  Time delay_end_time_ = kMinTime;
  Duration cpu_time_ = 0;
  Time busy_end_time_ = kMinTime;
  bool is_alive_ = true;
  bool is_wakeup_scheduled_ = false;
};

}  // namespace twinwarp::simulator
