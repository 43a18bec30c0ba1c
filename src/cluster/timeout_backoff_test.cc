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
    backoff.set_recovering(true);
    EXPECT_EQ(backoff.get_timeout(kSetting, 0, 1), 1500 * kMillisecond);
    backoff.set_recovering(false);
    backoff.record_commit(++commit_time);
    backoff.record_commit(++commit_time);
    EXPECT_EQ(backoff.get_timeout(kSetting, 0, 1), 1500 * kMillisecond);
    backoff.record_commit(++commit_time);
    EXPECT_EQ(backoff.get_timeout(kSetting, 0, 1), kSetting);
  }
}

TEST(TimeoutBackoffTest, SmallObjectCountKeepsDoubledRecoveryTimeout) {
  TimeoutBackoff backoff;
  backoff.set_objects_per_node(10'000);
  backoff.set_recovering(true);
  EXPECT_EQ(backoff.get_timeout(kSetting, 0, 1), 2 * kSetting);
}

}  // namespace
}  // namespace twinwarp
