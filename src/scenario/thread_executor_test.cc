#include "scenario/thread_executor.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <vector>

namespace twinwarp {
namespace {

// Submits all tasks at once, and runs their completions.
void run_indexed_tasks(ThreadExecutor& executor, int task_count,
                       const std::function<void(int)>& work) {
  int completed_count = 0;
  for (int index = 0; index < task_count; ++index) {
    executor.submit_task(
        {[&work, index] { work(index); }, [&] { ++completed_count; }});
  }
  while (completed_count < task_count) {
    pollfd request{executor.get_completion_descriptor(), POLLIN, 0};
    poll(&request, 1, -1);
    executor.run_completions();
  }
}

// Under ThreadSanitizer, this also shows that the queues have no data race.
TEST(ThreadExecutorTest, ConcurrentThreadsRunEachTaskOnce) {
  constexpr int kTaskCount = 20'000;
  std::vector<int> run_counts(kTaskCount);
  ThreadExecutor executor(8);
  run_indexed_tasks(executor, kTaskCount,
                    [&](int index) { ++run_counts[index]; });
  EXPECT_EQ(std::ranges::count(run_counts, 1), kTaskCount);
}

TEST(ThreadExecutorTest, ABacklogStartsInTheOrderOfSubmission) {
  constexpr int kTaskCount = 5'000;
  std::vector<int> indexes;
  ThreadExecutor executor(1);
  run_indexed_tasks(executor, kTaskCount,
                    [&](int index) { indexes.push_back(index); });
  EXPECT_EQ(std::ssize(indexes), kTaskCount);
  EXPECT_TRUE(std::ranges::is_sorted(indexes));
}

TEST(ThreadExecutorTest, IsStarvedWhileAPendingTaskGetsNoCpuTime) {
  std::atomic<bool> is_released = false;
  ThreadExecutor executor(1);
  executor.record_tick(kMinute);
  EXPECT_FALSE(executor.is_starved());
  executor.submit_task({[&] { is_released.wait(false); }, [] {}});

  executor.record_tick(kMinute);

  EXPECT_TRUE(executor.is_starved());
  is_released = true;
  is_released.notify_one();
}

TEST(StarvationMeterTest, SeparatesAStarvedThreadFromASlowOne) {
  StarvationMeter meter;
  const auto record_second = [&](Duration cpu_time) {
    for (int count = 0; count < 100; ++count)
      meter.record_interval(kSecond / 100, cpu_time / 100);
    return meter.is_starved();
  };
  EXPECT_FALSE(record_second(100 * kMillisecond));
  EXPECT_TRUE(record_second(10 * kMillisecond));
  EXPECT_FALSE(record_second(100 * kMillisecond));
}

}  // namespace
}  // namespace twinwarp
