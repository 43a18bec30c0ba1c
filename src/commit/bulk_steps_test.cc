#include "commit/bulk_steps.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace twinwarp {
namespace {

class BulkStepsTest : public ::testing::Test {
 protected:
  BulkSteps steps{30 * kSecond, std::size_t{512} << 20};
};

TEST_F(BulkStepsTest, ShortBacklogStartsNoStep) {
  EXPECT_EQ(steps.start_step(0, 0, 61 * kSecond, 0), std::nullopt);
  EXPECT_EQ(steps.start_step(0, 0, 62 * kSecond, 0), 62 * kSecond);
}

TEST_F(BulkStepsTest, NoStepStartsInALongSegmentAfterVersionSwitches) {
  SegmentLayout::Versions versions = {{0}};
  for (const Time time : {kSecond, 2 * kSecond, 3 * kSecond})
    versions.push_back({.begin_time = time, .has_index_offset = false});
  const SegmentLayout layout(30 * kSecond, 4, versions);

  EXPECT_FALSE(steps.has_boundaries(layout, 4, 10 * kSecond, kHour));
  EXPECT_TRUE(steps.has_boundaries(layout, 4, 60 * kSecond, kHour));
}

TEST_F(BulkStepsTest, OnlyTheEndOfAFinalAndWrittenStepIsCommitted) {
  const Time first = steps.start_step(0, 0, kHour, 0).value_or(0);
  EXPECT_EQ(steps.start_step(first - 1, first, kHour, 1), std::nullopt);
  EXPECT_EQ(steps.take_written_step(first - 1, kMaxTime), std::nullopt);

  const Time second = steps.start_step(first, first, kHour, 2).value_or(0);
  ASSERT_GT(second, first);
  EXPECT_EQ(steps.start_step(second, second, kHour, 3), std::nullopt);
  EXPECT_EQ(steps.take_written_step(second, first), std::nullopt);
  EXPECT_EQ(steps.take_written_step(second, second), first);
  EXPECT_EQ(steps.take_written_step(second, kMaxTime), second);
  EXPECT_FALSE(steps.is_active());
}

TEST_F(BulkStepsTest, AStepThatBecomesSlowIsCommittedInParts) {
  Time time = 0;
  for (int count = 0; count < 4; ++count) {
    time = steps.start_step(time, time, 100 * kHour, 0).value_or(0);
    ASSERT_EQ(steps.take_written_step(time, kMaxTime), time);
  }
  const Time end = steps.start_step(time, time, 100 * kHour, 0).value_or(0);
  ASSERT_GT(end - time, kHour);
  Time commit_running_time = 0;
  for (Time now = 0; steps.is_active(); now += kSecond) {
    time = std::min(end, time + 10 * kSecond);
    if (const auto split_time = steps.split_slow_step(time, now)) {
      ASSERT_GT(std::min(*split_time - time, end - *split_time), kMinute);
    }
    if (steps.take_written_step(time, kMaxTime)) commit_running_time = now;
    ASSERT_LT(now - commit_running_time, 30 * kSecond);
  }
}

// The speed of GVT is that of simulator seed 120036606.
TEST_F(BulkStepsTest, NoStepIsDueWhileGvtIsSlowerThanRealTime) {
  Time running_time = 0;
  Time final_time = 0;
  // Each wave takes 270 ms.
  const auto run_wave = [&](double speed) {
    running_time += 270 * kMillisecond;
    const bool was_due = steps.record_progress(final_time, running_time);
    final_time += static_cast<Duration>(speed * 270 * kMillisecond);
    return steps.record_progress(final_time, running_time) || was_due;
  };
  while (running_time < kMinute) ASSERT_FALSE(run_wave(0.17));
  EXPECT_TRUE(run_wave(10));

  const Time end_time =
      steps.start_step(final_time, final_time, kHour, running_time).value();
  while (final_time < end_time) ASSERT_FALSE(run_wave(0.9));
}

TEST_F(BulkStepsTest, ANearlyFullDiskLimitsTheLengthAndDurationOfSteps) {
  steps.set_disk_nearly_full(true);
  Time time = 0;
  Time running_time = 0;
  for (const Duration speed : {500, 100'000}) {
    for (int count = 0; count < 20; ++count) {
      const Time end =
          steps.start_step(time, time, 1000 * kHour, running_time).value_or(0);
      ASSERT_EQ(steps.take_written_step(end, kMaxTime), end);
      ASSERT_LE(end - time, std::min(speed * kSecond, 64 * kMinute));
      running_time += (end - time) / speed;
      time = end;
    }
  }
}

TEST_F(BulkStepsTest, StepsTakeLongerAsTheEpochLasts) {
  constexpr Duration kSpeed = 500;
  Time time = 0;
  Duration duration = 0;
  while (time < kSpeed * kMinute) {
    const Time end =
        steps.start_step(time, time, 100 * kHour, time / kSpeed).value_or(0);
    ASSERT_EQ(steps.take_written_step(end, kMaxTime), end);
    duration = (end - time) / kSpeed;
    EXPECT_LE(duration, 2 * kSecond + time / kSpeed / 2);
    time = end;
  }
  EXPECT_NEAR(duration, 8 * kSecond, kMillisecond);
}

}  // namespace
}  // namespace twinwarp
