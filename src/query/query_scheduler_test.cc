#include "query/query_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <string>

namespace twinwarp {
namespace {

class QuerySchedulerTest : public ::testing::Test, public Clock {
 public:
  Time get_wall_time() const override { return now_; }
  Time get_monotonic_time() const override { return now_; }

 protected:
  TaskQueue& get_tasks() { return tasks_; }
  const std::string& get_trace() const { return trace_; }

  // Each step takes 1 ms, finishes an item and appends `name` to the trace.
  void post_steps(QueryScheduler::Job& job, char name, int step_count) {
    if (step_count == 0) return;
    job.post_step([this, &job, name, step_count] {
      now_ += kMillisecond;
      trace_ += name;
      job.finish_item();
      post_steps(job, name, step_count - 1);
    });
  }

  void run_for(Duration duration) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      tasks_.run_due_timers();
      if (tasks_.has_tasks()) {
        tasks_.run_next_task();
      } else {
        now_ += kMillisecond;
      }
    }
  }

 private:
  Time now_ = kHour;
  TaskQueue tasks_{*this};
  std::string trace_;
};

TEST_F(QuerySchedulerTest, RunsABurstAndThenItsShare) {
  const QueryShareController share;
  QueryScheduler scheduler(get_tasks(), WorkClass::kPlantQuery, share);
  QueryScheduler::Job job(scheduler, 0, 100'000);
  post_steps(job, 'a', 100'000);
  run_for(kQueryBurstDuration);
  EXPECT_EQ(get_trace().size(), kQueryBurstDuration / kMillisecond);

  run_for(2 * kSecond);
  const std::size_t initial_count = get_trace().size();
  run_for(10 * kSecond);
  EXPECT_NEAR(get_trace().size() - initial_count, 10'000 * share.get_share(),
              5);
}

TEST_F(QuerySchedulerTest, UsesTheFloodShareOnlyWhileManyQueriesCompete) {
  const QueryShareController share(kPlantQueryPolicy);
  const QueryShareController flood_share(kQueryFloodPolicy);
  QueryScheduler scheduler(get_tasks(), WorkClass::kPlantQuery, share,
                           &flood_share);
  const auto measure_share = [this] {
    run_for(5 * kSecond);
    const std::size_t initial_count = get_trace().size();
    run_for(kSecond);
    return static_cast<double>(get_trace().size() - initial_count) / 1000;
  };
  std::deque<QueryScheduler::Job> jobs;
  for (int index = 0; index < 20; ++index) {
    post_steps(jobs.emplace_back(scheduler, index, 100'000), 'a', 100'000);
  }
  EXPECT_NEAR(measure_share(), flood_share.get_share(), 0.01);
  while (jobs.size() > 2) jobs.pop_back();
  EXPECT_NEAR(measure_share(), share.get_share(), 0.01);
}

TEST_F(QuerySchedulerTest, RunsNoStepDuringAPause) {
  const QueryShareController share;
  QueryScheduler scheduler(get_tasks(), WorkClass::kPlantQuery, share);
  QueryScheduler::Job job(scheduler, 0, 1);
  scheduler.pause_for(50 * kMillisecond);
  post_steps(job, 'a', 1);
  run_for(45 * kMillisecond);
  EXPECT_EQ(get_trace(), "");
  run_for(10 * kMillisecond);
  EXPECT_EQ(get_trace(), "a");
}

TEST_F(QuerySchedulerTest, CompletesTheOldestPlantQueryFirst) {
  const QueryShareController share;
  QueryScheduler scheduler(get_tasks(), WorkClass::kPlantQuery, share);
  QueryScheduler::Job newer(scheduler, 2, 3);
  QueryScheduler::Job older(scheduler, 1, 3);
  post_steps(newer, 'n', 3);
  post_steps(older, 'o', 3);
  run_for(kSecond);
  EXPECT_EQ(get_trace(), "ooonnn");
}

TEST_F(QuerySchedulerTest, InterleavesPointQueries) {
  const QueryShareController share;
  QueryScheduler scheduler(get_tasks(), WorkClass::kPointQuery, share);
  QueryScheduler::Job hot(scheduler, 1, 4);
  QueryScheduler::Job cold(scheduler, 2, 2);
  post_steps(hot, 'h', 4);
  post_steps(cold, 'c', 2);
  run_for(kSecond);
  EXPECT_EQ(get_trace(), "hchchh");
}

TEST_F(QuerySchedulerTest, DestroyedJobsLeaveNoBacklogAndNoStep) {
  const QueryShareController share;
  QueryScheduler scheduler(get_tasks(), WorkClass::kPlantQuery, share);
  std::deque<QueryScheduler::Job> jobs;
  for (int index = 0; index < 10; ++index) {
    post_steps(jobs.emplace_back(scheduler, index, 500), 'a', 500);
  }
  run_for(100 * kMillisecond);
  EXPECT_TRUE(scheduler.has_backlog());

  jobs.clear();
  run_for(kSecond);
  EXPECT_FALSE(scheduler.has_backlog());
  EXPECT_EQ(get_trace().size(), 100);
}

}  // namespace
}  // namespace twinwarp
