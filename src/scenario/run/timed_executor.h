#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "base/clock.h"
#include "scenario/executor.h"

namespace twinwarp {

// Sums the time from the submission to the completion of its tasks.
class TimedExecutor : public Executor {
 public:
  using Total = std::shared_ptr<std::atomic<Duration>>;

  TimedExecutor(Executor& executor, const Clock& clock)
      : executor_(executor), clock_(clock) {}

  std::size_t get_thread_count() const override {
    return executor_.get_thread_count();
  }

  void submit_task(Task task) override {
    executor_.submit_task(
        {std::move(task.work), [&clock = clock_, total = total_,
                                start_time = clock_.get_monotonic_time(),
                                on_completed = std::move(task.on_completed)] {
           *total += clock.get_monotonic_time() - start_time;
           on_completed();
         }});
  }

  // A task may read it.
  const Total& get_shared_total() const { return total_; }

 private:
  Executor& executor_;
  const Clock& clock_;
  Total total_ = std::make_shared<std::atomic<Duration>>();
};

}  // namespace twinwarp
