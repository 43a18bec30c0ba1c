#include "replication/reply_size_controller.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinwarp {
namespace {

// Returns the round trip with eight replies in flight, after 1,000 replies.
Duration run_link(ReplySizeController& controller, Time& now, Duration latency,
                  Duration byte_duration) {
  Duration round_trip = 0;
  for (int count = 0; count < 1000; ++count) {
    const auto bytes = static_cast<Duration>(8 * controller.get_reply_bytes());
    round_trip = std::max(latency, bytes * byte_duration);
    controller.record_reply(now += round_trip / 8, 1, round_trip);
  }
  return round_trip;
}

TEST(ReplySizeControllerTest, FillsALinkWithAShortQueue) {
  ReplySizeController controller;
  Time now = 0;
  for (const Duration latency : {kMillisecond, 30 * kMillisecond}) {
    for (const Duration byte_duration : {80, 16}) {
      now += kMinute;
      const Duration delay =
          run_link(controller, now, latency, byte_duration) - latency;
      EXPECT_GT(delay, 0) << "the link is not full";
      EXPECT_LT(delay, 2 * ReplySizeController::kMaxQueueDelay);
    }
  }
}

TEST(ReplySizeControllerTest, StaysWithinItsBounds) {
  ReplySizeController controller;
  Time now = 0;
  run_link(controller, now, kMillisecond, 1);
  EXPECT_EQ(controller.get_reply_bytes(), ReplySizeController::kMaxBytes);
  run_link(controller, now, kMillisecond, 1000);
  EXPECT_EQ(controller.get_reply_bytes(), ReplySizeController::kMinBytes);
}

}  // namespace
}  // namespace twinwarp
