#include "cluster/timeout_backoff.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

constexpr Duration kSetting = 300 * kMillisecond;

TEST(TimeoutBackoffTest, ObjectCountLengthensTimeoutUntilCommitResumes) {
  TimeoutBackoff backoff;
  backoff.set_objects_per_node(150'000);
  Time commit_time = 0;
  for (int epoch = 0; epoch < 2; ++epoch) {
    backoff.start_epoch(commit_time, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), 1500 * kMillisecond);
    backoff.record_commit(commit_time, 0);
    backoff.record_commit(++commit_time, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), 1500 * kMillisecond);
    backoff.record_commit(++commit_time, 0);
    EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  }
}

TEST(TimeoutBackoffTest, TimeoutFollowsTheBacklogButNotAStall) {
  TimeoutBackoff backoff;
  backoff.start_epoch(0, 500 * kMillisecond);
  backoff.record_commit(0, kMinute);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
  backoff.start_epoch(0, 2 * kSecond);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSecond);
  backoff.record_commit(kSecond, kMinute);
  EXPECT_EQ(backoff.get_timeout(kSetting), 4 * kSetting);
  backoff.record_commit(kMinute, kMinute);
  EXPECT_EQ(backoff.get_timeout(kSetting), kSetting);
}

}  // namespace
}  // namespace twinwarp
