// Compares Time Warp with the sequential engine under random schedules.

#include <gtest/gtest.h>

#include <random>

#include "kernel/chaotic_model.h"
#include "kernel/random_schedule.h"
#include "kernel/sequential_engine.h"
#include "kernel/threaded_engine.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {
namespace {

constexpr Time kEndTime = 60;

struct Configuration {
  const char* name;
  TimeWarpOptions options;
};

class TimeWarpEquivalenceTest : public testing::TestWithParam<Configuration> {};

TEST_P(TimeWarpEquivalenceTest, RandomSchedulesMatchSequentialEngine) {
  TimeWarpStatistics total;
  for (std::uint64_t seed = 0; seed < 80 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const ChaoticModel model(2 + seed % 40, seed);
    const ScheduleWorkload workload{
        .model = model,
        .initial = create_initial_snapshot(model, 0),
        .readings = model.create_readings(300, kEndTime),
        .end_time = kEndTime,
        .max_window = 12};
    total.merge(
        RandomSchedule(workload, seed, GetParam().options).run_and_verify());
  }
  EXPECT_GT(total.rolled_back_count, 1000);
  EXPECT_GT(total.remote_anti_message_count, 1000);
}

TEST_P(TimeWarpEquivalenceTest, ThreadsMatchSequentialEngine) {
  TimeWarpStatistics total;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::size_t thread_count = 1 + seed % 4;
    const ChaoticModel model(200, seed);
    const Snapshot initial = create_initial_snapshot(model, 0);
    SequentialEngine expected(model, initial);
    ThreadedEngine actual(model, initial,
                          create_random_owners(model, thread_count, random),
                          thread_count, GetParam().options);
    for (const Reading& reading : model.create_readings(300, kEndTime)) {
      expected.add_reading(reading);
      actual.add_reading(reading);
    }
    for (const Time time : {Time{0}, Time{7}, Time{8}, Time{20}}) {
      expected.run_until(time);
      actual.run_until(time);
      ASSERT_EQ(compute_digest(actual.take_snapshot()),
                compute_digest(expected.take_snapshot()));
      ASSERT_EQ(actual.get_statistics().committed_count,
                expected.get_event_count());
    }
    total.merge(actual.get_statistics());
  }
  EXPECT_GT(total.rolled_back_count, 0);
  EXPECT_GT(total.remote_anti_message_count, 0);
}

// Includes adjacent times and gaps.
std::vector<Time> list_snapshot_times() {
  std::vector<Time> times;
  for (Time time = 0; time <= kEndTime; ++time) {
    if (time % 7 < 4) times.push_back(time);
  }
  return times;
}

// One block is large enough to need its heap.
TimeWarpOptions create_blocked_options(std::size_t memory_budget_bytes) {
  TimeWarpOptions options = {.memory_budget_bytes = memory_budget_bytes,
                             .snapshot_times = list_snapshot_times()};
  for (ObjectIndex object = 0; object < 200; ++object)
    options.object_blocks.push_back(object % 2 == 0 ? 0 : object / 8);
  return options;
}

INSTANTIATE_TEST_SUITE_P(
    Options, TimeWarpEquivalenceTest,
    testing::Values(
        Configuration{"Default", {}},
        Configuration{"Aggressive", {.cancels_aggressively = true}},
        Configuration{"UndoEveryEvent", {.verifies_rollback = true}},
        Configuration{"IndexedSnapshots",
                      {.snapshot_times = list_snapshot_times()}},
        Configuration{"IndexedSnapshotsWithSmallBudget",
                      {.memory_budget_bytes = 60'000,
                       .snapshot_times = list_snapshot_times()}},
        Configuration{"Blocks", create_blocked_options(128 << 20)},
        Configuration{"BlocksWithSmallBudget", create_blocked_options(200'000)},
        Configuration{"SmallBudget", {.memory_budget_bytes = 60'000}},
        Configuration{"ZeroBudget", {.memory_budget_bytes = 0}}),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace twinwarp
