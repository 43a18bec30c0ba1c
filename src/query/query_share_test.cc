#include "query/query_share.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinwarp {
namespace {

// Runs `tick_count` ticks of a node whose ticks are late in proportion to how
// far the share exceeds `idle_share`.
void run_ticks(QueryShareController& controller, double idle_share,
               int tick_count) {
  for (; tick_count > 0; --tick_count) {
    const double excess = std::max(controller.get_share() - idle_share, 0.0);
    controller.record_tick_delay(
        static_cast<Duration>(excess * 20 * kMillisecond));
  }
}

TEST(QueryShareTest, FollowsTheIdleTimeWithinItsBounds) {
  QueryShareController controller;
  run_ticks(controller, 0.3, 40);
  EXPECT_NEAR(controller.get_share(), 0.3, 0.03);
  run_ticks(controller, 0, 40);
  EXPECT_EQ(controller.get_share(), kMinQueryShare);
  run_ticks(controller, 1, 220);
  EXPECT_EQ(controller.get_share(), kMaxQueryShare);
}

}  // namespace
}  // namespace twinwarp
