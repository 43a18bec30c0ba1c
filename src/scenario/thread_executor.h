#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/system_clock.h"
#include "scenario/duty_controller.h"
#include "scenario/executor.h"
#include "scenario/starvation_meter.h"

namespace twinwarp {

// Runs tasks on threads of the lowest scheduling priority (SCHED_IDLE). The
// protocol thread shares only lock-free queues and event descriptors with them,
// so it never waits for a thread that the kernel does not schedule.
class ThreadExecutor : public Executor {
 public:
  // Sums over all threads.
  struct Times {
    std::atomic<Duration> running = 0;
    // Within tasks, while another thread had the core.
    std::atomic<Duration> preempted = 0;
    // Between tasks, to keep to the duty.
    std::atomic<Duration> paused = 0;
  };

  explicit ThreadExecutor(std::size_t thread_count);
  // Waits for the tasks that are executing; drops the others and all
  // completions.
  ~ThreadExecutor() override;

  std::size_t get_thread_count() const override { return threads_.size(); }
  void submit_task(Task task) override;
  bool is_starved() const override { return starvation_meter_.is_starved(); }

  // A non-blocking descriptor, owned by this object, that is readable while
  // run_completions has work.
  int get_completion_descriptor() const { return completion_descriptor_; }

  // Runs Task::on_completed of the finished tasks.
  void run_completions();

  // Call from a timer of the protocol thread that restarts with `interval`.
  // The threads pause between tasks as far as these calls come late.
  void record_tick(Duration interval);
  // Applies from the next tick.
  void limit_duty(double max_duty) { max_duty_ = max_duty; }
  double get_duty() const { return duty_; }
  const Times& get_times() const { return times_; }

 private:
  void submit_waiting_tasks();
  // Returns null if there is none.
  Task* pop_submitted_task();
  void push_completed_task(Task* task);
  void run_thread();
  // Unlike Times::running, it includes the tasks in progress.
  Duration read_worker_cpu_time();

  // The queues own their tasks.
  boost::lockfree::spsc_queue<Task*> submitted_tasks_;
  boost::lockfree::spsc_queue<Task*> completed_tasks_;
  // Makes the threads one consumer and one producer of those queues. The
  // protocol thread never locks it.
  std::mutex worker_mutex_;
  // The tasks beyond the capacity of the queues; only on the protocol thread.
  std::deque<std::unique_ptr<Task>> waiting_tasks_;
  // A semaphore that counts submitted_tasks_.
  int submission_descriptor_;
  int completion_descriptor_;
  std::atomic<bool> is_stopping_ = false;
  const SystemClock clock_;
  DutyController duty_controller_;
  double max_duty_ = 1;
  std::atomic<double> duty_ = duty_controller_.get_duty();
  Times times_;
  // In either queue, or executing.
  std::size_t pending_count_ = 0;
  Time last_tick_time_ = clock_.get_monotonic_time();
  Duration last_tick_cpu_time_ = 0;
  StarvationMeter starvation_meter_;
  Duration last_worker_cpu_time_ = 0;
  std::vector<std::thread> threads_;
};

}  // namespace twinwarp
