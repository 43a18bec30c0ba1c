#include "simulator/process.h"

#include <algorithm>

#include "storage/storage.h"

namespace twinwarp::simulator {
namespace {

// The simulated cost of a run_pending_work call that leaves work undone.
constexpr Duration kWorkSliceDuration = 200 * kMicrosecond;
// The CPU time of a message, a timer or a completion, without its events.
constexpr Duration kTaskCost = 10 * kMicrosecond;
constexpr Duration kMaxPromptDelay = 10 * kMillisecond;

}  // namespace

void Process::post_task(StreamId stream, std::function<void()> task) {
  if (!is_alive_) return;
  queued_tasks_.push_back({stream, std::move(task)});
  schedule_wakeup(0);
}

void Process::kill_process() {
  is_alive_ = false;
  queued_tasks_.clear();
}

void Process::resume_process() {
  --pause_count_;
  delay_end_time_ = std::max(delay_end_time_, environment_.get_time());
  schedule_wakeup(0);
}

void Process::schedule_wakeup(Duration minimum_delay) {
  if (is_wakeup_scheduled_ || pause_count_ > 0) return;
  is_wakeup_scheduled_ = true;
  const Duration delay =
      environment_.get_random().draw_uniform(0, max_scheduling_delay_);
  if (delay > kMaxPromptDelay) {
    delay_end_time_ = environment_.get_time() + delay;
  }
  environment_.schedule_task(
      get_time() - environment_.get_time() + minimum_delay + delay,
      [self = shared_from_this()] { self->run_tasks(); });
}

void Process::run_tasks() {
  is_wakeup_scheduled_ = false;
  if (!is_alive_ || pause_count_ > 0) return;
  environment_.set_log_label(name_);
  running_tasks_.swap(queued_tasks_);
  if (running_tasks_.size() > 1) {
    // Multiplication by an odd number is a permutation of the stream ids.
    const std::uint64_t factor = environment_.get_random().draw_bits() | 1U;
    std::stable_sort(running_tasks_.begin(), running_tasks_.end(),
                     [factor](const Task& left, const Task& right) {
                       return (left.stream + 1) * factor <
                              (right.stream + 1) * factor;
                     });
  }
  try {
    for (const Task& task : running_tasks_) {
      consume_cpu(kTaskCost);
      task.function();
    }
    if (hooks_.run_pending_work()) schedule_wakeup(kWorkSliceDuration);
  } catch (const StorageError&) {
    hooks_.handle_storage_error();
  }
  running_tasks_.clear();
}

}  // namespace twinwarp::simulator
