#include "ingest/resend_planner.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// A scan of the open resends in each call would take 10^11 steps.
TEST(ResendPlannerTest, CloseTimeVisitsOnlyTheResendsThatItErases) {
  constexpr SensorIndex kSensorCount = 500'000;
  const PartitionedModel model;
  ResendPlanner planner(model);
  for (SensorIndex sensor = 0; sensor < kSensorCount; ++sensor) {
    planner.record_resend({kSensorCount - sensor, sensor, kFirstResendSequence,
                           Value().with_original_time(0)});
  }
  for (Time time = 0; time < kSensorCount; ++time) {
    planner.close_time(0);
    planner.close_time(time);
  }
  EXPECT_TRUE(planner.has_open_resends());
  planner.close_time(kSensorCount);
  EXPECT_FALSE(planner.has_open_resends());
}

}  // namespace
}  // namespace twinwarp
