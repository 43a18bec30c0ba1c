#include "control/catch_up_meter.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(CatchUpMeterTest, EstimateAllowsForTheAdvanceOfWallClock) {
  CatchUpMeter meter;
  meter.record_progress(0, 990 * kSecond, 0);
  meter.record_progress(110 * kSecond, 1000 * kSecond, 10 * kSecond);

  const pb::CatchUp catch_up = meter.get_catch_up().value_or(pb::CatchUp());

  EXPECT_DOUBLE_EQ(catch_up.progress(), 0.11);
  EXPECT_DOUBLE_EQ(catch_up.speed(), 11);
  EXPECT_DOUBLE_EQ(catch_up.remaining_seconds(), 89);
}

TEST(CatchUpMeterTest, StallHasNoEstimateAndEndsWithItsBacklog) {
  CatchUpMeter meter;
  meter.record_progress(0, 9 * kSecond, 9 * kSecond);
  EXPECT_FALSE(meter.get_catch_up());

  meter.record_progress(0, 10 * kSecond, 10 * kSecond);
  meter.record_progress(0, 11 * kSecond, 11 * kSecond);
  const std::optional<pb::CatchUp> stall = meter.get_catch_up();
  EXPECT_TRUE(stall && !stall->has_remaining_seconds());

  meter.record_progress(11 * kSecond, 12 * kSecond, 12 * kSecond);
  EXPECT_FALSE(meter.get_catch_up());
}

}  // namespace
}  // namespace twinwarp
