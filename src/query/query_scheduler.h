#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <utility>

#include "base/task_queue.h"
#include "query/query_share.h"

namespace twinwarp {

// What a class that has been idle may use at once.
inline constexpr Duration kQueryBurstDuration = 40 * kMillisecond;
inline constexpr std::size_t kMaxQueryJobCount = 1024;

// Runs the steps of one work class's queries on a node, within its share of
// time, and estimates their backlog.
class QueryScheduler {
  // Steps run in ascending order.
  using Priority = std::pair<Time, std::uint64_t>;

 public:
  // A query's entry in the queue. Destruction cancels its pending step.
  class Job {
   public:
    // Whole-plant queries run to completion in the order of `start_time`. Point
    // queries run round-robin, so that a hot object does not delay the others.
    Job(QueryScheduler& scheduler, Time start_time, std::size_t item_count);
    Job(const Job&) = delete;
    Job& operator=(const Job&) = delete;
    ~Job();

    // Requires: no step is pending. `step` may destroy the job.
    void post_step(std::function<void()> step);
    void finish_item();

   private:
    QueryScheduler& scheduler_;
    Priority priority_;
    std::size_t item_count_;
    const std::list<Time>::iterator arrival_time_;
  };

  // `flood_share`, unless null, replaces `share` while many queries compete.
  QueryScheduler(TaskQueue& tasks, WorkClass work_class,
                 const QueryShareController& share,
                 const QueryShareController* flood_share = nullptr)
      : tasks_(tasks),
        work_class_(work_class),
        share_(share),
        flood_share_(flood_share),
        refill_time_(tasks.get_running_time()) {}

  // Queues a step that belongs to no Job, ahead of all whole-plant jobs.
  void post_step(std::function<void()> step);
  // Counts work outside the steps against the share.
  void charge_time(Duration duration);
  // Discards the budget, and that of the next `duration`.
  void pause_for(Duration duration);
  // Selects the flood share for a while, as many jobs do.
  void record_flood();

  double get_share() const {
    return (is_flooded() ? *flood_share_ : share_).get_share();
  }
  bool is_full() const;
  // Whether a new job would wait so long that it should be refused.
  bool has_backlog() const;
  std::size_t get_job_count() const { return arrival_times_.size(); }
  std::uint64_t get_step_count() const { return step_count_; }
  Duration get_charged_duration() const { return charged_duration_; }

 private:
  void add_step(Priority priority, std::function<void()> step);
  void schedule_next_step();
  void run_next_step();
  void refill_budget();
  bool is_flooded() const {
    return flood_share_ != nullptr && refill_time_ < flood_end_time_;
  }
  // Convert between elapsed time and this class's share of it.
  Duration convert_to_budget(Duration elapsed) const;
  Duration convert_to_elapsed(Duration budget) const;

  TaskQueue& tasks_;
  const WorkClass work_class_;
  const QueryShareController& share_;
  const QueryShareController* const flood_share_;
  Time flood_end_time_ = kMinTime;
  std::map<Priority, std::function<void()>> steps_;
  // Of the jobs, in ascending order.
  std::list<Time> arrival_times_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t step_count_ = 0;
  bool is_scheduled_ = false;
  // A token bucket, which one step can make negative.
  Duration budget_ = kQueryBurstDuration;
  Time refill_time_;
  Duration charged_duration_ = 0;
  std::size_t pending_item_count_ = 0;
  // A moving average, and charged_duration_ at its last update.
  Duration item_duration_ = 0;
  Duration averaged_duration_ = 0;
};

}  // namespace twinwarp
