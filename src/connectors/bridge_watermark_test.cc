#include "connectors/bridge_watermark.h"

#include <gtest/gtest.h>

#include "connectors/manual_clock.h"

namespace twinwarp {
namespace {

class BridgeWatermarkTest : public testing::Test {
 public:
  static constexpr Duration kStep = 100 * kMillisecond;
  static constexpr Duration kMaxDisorder = 500 * kMillisecond;

  void SetUp() override {
    watermark.start_connection(/*follows_outage=*/false);
    first_watermark = exchange_marker();
    ASSERT_EQ(first_watermark, clock.now - kMaxDisorder - 1);
  }

  // Returns the watermark after a marker has returned with `delay`.
  Time exchange_marker(Duration delay = 0) {
    clock.now += kStep;
    const Time marker_time = watermark.take_due_marker().value();
    clock.now += delay;
    watermark.record_reception();
    if (watermark.is_valid_marker(marker_time)) {
      watermark.apply_marker(marker_time);
    }
    return watermark.take_watermark(kMaxTime).value();
  }

  // The watermark advances, to keep the hold, but passes no reading for 3 s.
  void expect_grace(Time last_watermark) {
    for (int step = 1; step < 30; ++step) {
      ASSERT_EQ(exchange_marker(), last_watermark + step);
    }
    const Time last = exchange_marker();
    EXPECT_EQ(last, clock.now - kMaxDisorder - 1);
  }

  ManualClock clock;
  BridgeWatermark watermark{clock, kMaxDisorder, 3 * kSecond};
  Time first_watermark = 0;
};

TEST_F(BridgeWatermarkTest, KeepsTheHoldDuringTheReconnectGrace) {
  clock.now += 9 * kSecond;
  watermark.start_connection(/*follows_outage=*/true);

  expect_grace(first_watermark);
}

TEST_F(BridgeWatermarkTest, WaitsForPublishersAfterAPauseOfTheBroker) {
  ASSERT_EQ(exchange_marker(4 * kSecond), first_watermark + 1);

  expect_grace(first_watermark + 1);
}

TEST_F(BridgeWatermarkTest, RepeatedPausesDelayTheWatermarkByOneGrace) {
  Time expected_watermark = first_watermark;
  for (int pause = 0; pause < 100; ++pause) {
    exchange_marker(5 * kStep);
    for (int step = 0; step < 7; ++step) exchange_marker();

    // Only the grace of the earlier pause has ended.
    const Time last = exchange_marker();
    ASSERT_GE(last, expected_watermark);
    ASSERT_LT(last, expected_watermark + kMillisecond);
    expected_watermark = clock.now - kMaxDisorder - 1;
  }
}

TEST_F(BridgeWatermarkTest, CatchesUpOverABacklogAndPassesNoReading) {
  const Time outage_time = clock.now;
  clock.now += kHour;
  const Time restart_time = clock.now;
  watermark.take_watermark(kMaxTime);
  Time last_watermark = first_watermark;
  // Ten times real time. The only steady device has a clock 5 s ahead.
  for (int second = 1; second <= 600; ++second) {
    clock.now += kStep;
    const Time publish_time = outage_time + second * kSecond;
    ASSERT_LT(last_watermark, publish_time - kMaxDisorder);
    watermark.add_timestamp(publish_time + 5 * kSecond, clock.now);
    // Another device repeats an old timestamp.
    watermark.add_timestamp(outage_time, clock.now);
    last_watermark = watermark.take_watermark(kMaxTime).value();
    if (second > 20) {
      ASSERT_GT(last_watermark - first_watermark, clock.now - restart_time);
    }
  }
  EXPECT_GT(last_watermark, outage_time + 500 * kSecond);
}

TEST_F(BridgeWatermarkTest, RecoversFromAClockThatWasAhead) {
  clock.wall_offset = kHour;
  exchange_marker();
  clock.wall_offset = 0;

  const Time last = exchange_marker();
  EXPECT_EQ(last, clock.now - kMaxDisorder - 1);
}

}  // namespace
}  // namespace twinwarp
