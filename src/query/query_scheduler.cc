#include "query/query_scheduler.h"

#include <algorithm>

#include "base/check.h"

namespace twinwarp {
namespace {

constexpr Duration kMaxBacklogDuration = kSecond;
// One query of a large plant can take seconds, so fewer jobs than this may have
// a longer backlog.
constexpr std::size_t kMinBacklogJobCount = 8;
constexpr Duration kMaxShortQueueDuration = 20 * kSecond;
// A longer step was preempted, or waited for the disk.
constexpr Duration kMaxChargedStepDuration = 5 * kMillisecond;
// Keeps one long task of a worker from timing out the other queries.
constexpr Duration kMaxQueryPause = kSecond;
constexpr std::size_t kMinFloodJobCount = 16;
// Outlasts the gaps that the roots' backoff leaves in a flood.
constexpr Duration kFloodReleaseDelay = 2 * kSecond;
constexpr Duration kFloodBurstDuration = 5 * kMillisecond;
constexpr int kAveragedItemCount = 256;

}  // namespace

QueryScheduler::Job::Job(QueryScheduler& scheduler, Time start_time,
                         std::size_t item_count)
    : scheduler_(scheduler),
      priority_(start_time, ++scheduler.last_sequence_),
      item_count_(item_count),
      arrival_time_(scheduler.arrival_times_.insert(
          scheduler.arrival_times_.end(),
          scheduler.tasks_.get_running_time())) {
  scheduler.pending_item_count_ += item_count;
}

QueryScheduler::Job::~Job() {
  scheduler_.pending_item_count_ -= item_count_;
  scheduler_.arrival_times_.erase(arrival_time_);
  scheduler_.steps_.erase(priority_);
}

void QueryScheduler::Job::post_step(std::function<void()> step) {
  if (scheduler_.work_class_ == WorkClass::kPointQuery) {
    priority_ = {kMinTime, ++scheduler_.last_sequence_};
  }
  if (scheduler_.get_job_count() >= kMinFloodJobCount)
    scheduler_.record_flood();
  scheduler_.add_step(priority_, std::move(step));
}

void QueryScheduler::Job::finish_item() {
  TWINWARP_CHECK(item_count_ > 0);
  --item_count_;
  --scheduler_.pending_item_count_;
  const Duration duration =
      scheduler_.charged_duration_ - scheduler_.averaged_duration_;
  scheduler_.averaged_duration_ = scheduler_.charged_duration_;
  scheduler_.item_duration_ +=
      (duration - scheduler_.item_duration_) / kAveragedItemCount;
}

void QueryScheduler::post_step(std::function<void()> step) {
  add_step({kMinTime, ++last_sequence_}, std::move(step));
}

void QueryScheduler::charge_time(Duration duration) {
  refill_budget();
  budget_ = std::max(budget_ - duration, -convert_to_budget(kMaxQueryPause));
  charged_duration_ += duration;
}

void QueryScheduler::pause_for(Duration duration) {
  refill_budget();
  budget_ = std::min(budget_, -convert_to_budget(duration));
}

void QueryScheduler::record_flood() {
  flood_end_time_ = tasks_.get_running_time() + kFloodReleaseDelay;
}

bool QueryScheduler::is_full() const {
  return std::max(get_job_count(), steps_.size()) >= kMaxQueryJobCount;
}

bool QueryScheduler::has_backlog() const {
  if (arrival_times_.empty()) return false;
  const Duration estimate = convert_to_elapsed(
      static_cast<Duration>(pending_item_count_) * item_duration_);
  const Duration age = tasks_.get_running_time() - arrival_times_.front();
  return std::max(estimate, age) > (get_job_count() < kMinBacklogJobCount
                                        ? kMaxShortQueueDuration
                                        : kMaxBacklogDuration);
}

void QueryScheduler::add_step(Priority priority, std::function<void()> step) {
  const bool is_new = steps_.emplace(priority, std::move(step)).second;
  TWINWARP_CHECK(is_new);
  if (!is_scheduled_) schedule_next_step();
}

void QueryScheduler::schedule_next_step() {
  is_scheduled_ = !steps_.empty();
  if (!is_scheduled_) return;
  refill_budget();
  if (budget_ >= 0) {
    return tasks_.post_task(work_class_, [this] { run_next_step(); });
  }
  tasks_.schedule_timer(convert_to_elapsed(-budget_),
                        [this] { schedule_next_step(); });
}

void QueryScheduler::run_next_step() {
  if (!steps_.empty()) {
    const Time start_time = tasks_.get_running_time();
    ++step_count_;
    steps_.extract(steps_.begin()).mapped()();
    charge_time(std::min(tasks_.get_running_time() - start_time,
                         kMaxChargedStepDuration));
  }
  schedule_next_step();
}

Duration QueryScheduler::convert_to_budget(Duration elapsed) const {
  return static_cast<Duration>(static_cast<double>(elapsed) * get_share());
}

Duration QueryScheduler::convert_to_elapsed(Duration budget) const {
  return static_cast<Duration>(static_cast<double>(budget) / get_share());
}

void QueryScheduler::refill_budget() {
  const Time now = tasks_.get_running_time();
  const Duration elapsed = now - std::exchange(refill_time_, now);
  budget_ = std::min(is_flooded() ? kFloodBurstDuration : kQueryBurstDuration,
                     budget_ + convert_to_budget(elapsed));
}

}  // namespace twinwarp
