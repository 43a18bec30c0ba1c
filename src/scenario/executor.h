#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <utility>

namespace twinwarp {

// Runs CPU work outside the protocol thread's critical path. All calls are on
// the protocol thread.
class Executor {
 public:
  struct Task {
    // May run on another thread, concurrently with other tasks. Takes about a
    // millisecond where the work can be divided. Its long loops call
    // count_work_steps.
    std::function<void()> work;
    // Runs on the protocol thread after `work`, never within submit_task.
    std::function<void()> on_completed;
  };

  virtual ~Executor() = default;

  // The number of tasks that can run at once; at least 1.
  virtual std::size_t get_thread_count() const = 0;

  // Never blocks. Tasks start in the order of submission.
  virtual void submit_task(Task task) = 0;

  // Whether its latest tasks got almost no CPU time.
  virtual bool is_starved() const { return false; }
};

// Drops a reference within a task, so that the protocol thread does not run a
// slow destructor.
template <typename Value>
void release_in_task(Executor& executor, std::shared_ptr<Value> value) {
  if (value == nullptr) return;
  executor.submit_task(
      {[value = std::move(value)]() mutable { value.reset(); }, [] {}});
}

// Runs tasks on the calling thread, for deterministic simulation.
class InlineExecutor : public Executor {
 public:
  std::size_t get_thread_count() const override { return 1; }
  void submit_task(Task task) override { tasks_.push_back(std::move(task)); }
  bool has_tasks() const { return !tasks_.empty(); }
  bool is_starved() const override { return is_starved_; }
  void set_starved(bool is_starved) { is_starved_ = is_starved; }

  // Runs the oldest task, if there is one. Returns whether tasks remain.
  bool run_pending_work() {
    if (tasks_.empty()) return false;
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    task.work();
    task.on_completed();
    return !tasks_.empty();
  }

 private:
  std::deque<Task> tasks_;
  bool is_starved_ = false;
};

}  // namespace twinwarp
