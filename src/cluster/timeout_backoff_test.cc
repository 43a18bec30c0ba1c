#include "cluster/timeout_backoff.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

constexpr Duration kSetting = 300 * kMillisecond;

TEST(TimeoutBackoffTest, TimeoutAndItsLimitGrowWithALargeCluster) {
  TimeoutBackoff backoff;
  backoff.set_cluster_size(0, 100);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  backoff.set_cluster_size(0, 500);
  EXPECT_EQ(backoff.get_timeout(kSetting), 5 * kSetting);
  EXPECT_EQ(backoff.get_timeout(4 * kSetting), 5 * kSetting);
  EXPECT_EQ(backoff.get_timeout(6 * kSetting), 6 * kSetting);
  backoff.start_epoch(0, kMinute);
  EXPECT_EQ(backoff.get_timeout(kSetting), 20 * kSetting);
}

TEST(TimeoutBackoffTest, ObjectCountLengthensTimeoutUntilCommitResumes) {
  TimeoutBackoff backoff;
  backoff.set_cluster_size(750'000, 5);
  Time commit_time = 0;
  for (int epoch = 0; epoch < 2; ++epoch) {
    backoff.start_epoch(commit_time, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), 1500 * kMillisecond);
    backoff.record_wave(commit_time, 0, 0);
    backoff.record_wave(++commit_time, 0, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), 1500 * kMillisecond);
    backoff.record_wave(++commit_time, 0, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  }
}

TEST(TimeoutBackoffTest, TimeoutFollowsTheBacklogButNotAStall) {
  TimeoutBackoff backoff;
  backoff.start_epoch(0, 500 * kMillisecond);
  backoff.record_wave(0, kMinute, 0);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  backoff.start_epoch(0, 2 * kSecond);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSecond);
  backoff.record_wave(kSecond, kMinute, 0);
  EXPECT_EQ(backoff.get_timeout(kSetting), 4 * kSetting);
  backoff.record_wave(kSecond, 0, 0);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
}

TEST(TimeoutBackoffTest, RepeatedSlowRecoveriesLengthenTheTimeoutForAWhile) {
  TimeoutBackoff backoff;
  Time now = 0;
  for (const Duration expected : {kSetting, 800 * kMillisecond}) {
    backoff.start_epoch(now, 0);
    backoff.record_tick(now += 200 * kMillisecond, 0);
    backoff.record_activation();
    backoff.record_wave(now, 0, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), expected);
  }
  backoff.record_tick(now + kMinute, 0);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
}

TEST(TimeoutBackoffTest, SaturationOutlastsARecoveryButNotFrequentEpochs) {
  TimeoutBackoff backoff;
  Time now = 0;
  backoff.record_saturation();
  for (const bool expected : {true, true, false}) {
    backoff.start_epoch(now, 0);
    backoff.record_tick(now += 2 * kSecond, 0);
    backoff.record_activation();
    backoff.record_wave(now - 1, 0, 0);
    backoff.record_wave(now, 0, 0);
    backoff.record_tick(now += 2 * kSecond, 0);
    EXPECT_EQ(backoff.is_saturated(), expected) << "now=" << now;
  }
}

TEST(TimeoutBackoffTest, EachEpochWithoutACommitLengthensTheTimeout) {
  TimeoutBackoff backoff;
  for (const int factor : {1, 2, 3, 4, 4}) {
    backoff.start_epoch(0, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), factor * kSetting);
  }
  backoff.record_wave(1, 0, 0);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
}

TEST(TimeoutBackoffTest, TimeoutFollowsTheLongestRecentTask) {
  TimeoutBackoff backoff;
  for (const Time commit_time : {1, 2}) backoff.record_wave(commit_time, 0, 0);
  // A suspension takes no CPU time.
  backoff.record_tick(5 * kSecond, 0);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  for (const Time now : {6 * kSecond, 20 * kSecond}) {
    backoff.record_tick(now, 100 * kMillisecond);
    EXPECT_EQ(backoff.get_timeout(kSetting), 600 * kMillisecond);
  }
  backoff.record_tick(30 * kSecond, 100 * kMillisecond);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  backoff.record_wave(3, 0, 150 * kMillisecond);
  EXPECT_EQ(backoff.get_timeout(kSetting), 900 * kMillisecond);
}

TEST(TimeoutBackoffTest, AShortTakeoverNeedsADemotedMemberAndFastRecoveries) {
  TimeoutBackoff backoff;
  backoff.set_cluster_size(0, 1000);
  Time now = 0;
  const auto run_epochs = [&](int count, Duration recovery_duration) {
    for (; count > 0; --count) {
      backoff.start_epoch(now, /*backlog=*/0);
      backoff.record_tick(now += recovery_duration, /*cpu_time=*/0);
      backoff.record_activation();
    }
  };
  run_epochs(2, 10 * kMillisecond);
  EXPECT_EQ(backoff.get_takeover_timeout(kSetting), kSetting / 2);
  backoff.set_demoted_member(true);
  EXPECT_EQ(backoff.get_takeover_timeout(kSetting), kSetting / 6);
  run_epochs(3, 45 * kMillisecond);
  run_epochs(2, kMillisecond);
  EXPECT_EQ(backoff.get_takeover_timeout(kSetting), 90 * kMillisecond);
  backoff.start_epoch(now, /*backlog=*/kMinute);
  EXPECT_GE(backoff.get_takeover_timeout(kSetting),
            backoff.get_timeout(kSetting));
}

}  // namespace
}  // namespace twinwarp
