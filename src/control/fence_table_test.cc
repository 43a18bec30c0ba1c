#include "control/fence_table.h"

#include <gtest/gtest.h>

#include "cluster/timeouts.h"

namespace twinwarp {
namespace {

struct FenceTableTest : ::testing::Test, Clock {
  Time get_wall_time() const override { return now; }
  Time get_monotonic_time() const override { return now; }

  Time now = 0;
  pb::Configuration configuration;
  FenceTable table{*this, [this] { return configuration.epoch(); }};
};

TEST_F(FenceTableTest, ACommandVoidsTheEarlierFencesOfItsSubjectOnly) {
  const pb::CommandFence fence = table.issue_fence();
  EXPECT_TRUE(table.admit_command(fence, "first").ok());
  now += kRequestTimeout;
  EXPECT_TRUE(absl::IsAborted(table.admit_command(fence, "first")));
  EXPECT_TRUE(table.admit_command(fence, "second").ok());
  EXPECT_TRUE(table.admit_command(table.issue_fence(), "first").ok());
}

TEST_F(FenceTableTest, AFenceExpires) {
  const pb::CommandFence fence = table.issue_fence();
  now += kRequestTimeout + 1;
  EXPECT_TRUE(absl::IsAborted(table.admit_command(fence, "first")));
}

TEST_F(FenceTableTest, AFenceEndsWithItsEpoch) {
  const pb::CommandFence fence = table.issue_fence();
  configuration.set_epoch(1);
  EXPECT_TRUE(absl::IsAborted(table.admit_command(fence, "first")));
}

}  // namespace
}  // namespace twinwarp
