#include "base/task_queue.h"

#include <algorithm>
#include <utility>

namespace twinwarp {

Time TaskQueue::get_running_time() {
  // The clock is sampled at every tick, so a longer gap is a suspension.
  constexpr Duration kMaxSampleGap = 100 * kMillisecond;
  const Time sample = clock_.get_monotonic_time();
  if (const Duration gap = sample - last_sample_; gap > kMaxSampleGap) {
    constexpr Duration kMaxDrainDuration = kSecond;
    suspended_duration_ += gap - kMaxSampleGap;
    suspensions_.push_back(
        {last_sample_,
         sample - suspended_duration_ + std::min(gap, kMaxDrainDuration)});
  }
  constexpr Duration kMaxObservedGap = 25 * kMillisecond;
  observed_time_ += std::min(sample - last_sample_, kMaxObservedGap);
  last_sample_ = sample;
  const Time running_time = sample - suspended_duration_;
  while (!suspensions_.empty() &&
         suspensions_.front().drain_time < running_time) {
    suspensions_.pop_front();
  }
  return running_time;
}

Duration TaskQueue::get_max_input_age() {
  get_running_time();
  return suspensions_.empty() ? 0
                              : last_sample_ - suspensions_.front().start_time;
}

void TaskQueue::schedule_timer(Duration delay, Task task) {
  timers_.emplace(get_running_time() + delay, std::move(task));
}

void TaskQueue::run_due_timers() {
  const Time now = get_running_time();
  while (!timers_.empty() && timers_.begin()->first < now) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

void TaskQueue::post_task(WorkClass work_class, Task task) {
  get_queue(work_class).push_back(std::move(task));
  ++task_count_;
}

void TaskQueue::run_next_task() {
  constexpr std::uint64_t kRepairInterval = 8;
  std::deque<Task>* queue = &get_queue(WorkClass::kRepair);
  if (++run_count_ % kRepairInterval != 0 || queue->empty()) {
    queue = std::ranges::find_if_not(queues_, &std::deque<Task>::empty);
  }
  const Task task = std::move(queue->front());
  queue->pop_front();
  --task_count_;
  task();
}

}  // namespace twinwarp
