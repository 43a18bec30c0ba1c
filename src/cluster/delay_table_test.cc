#include "cluster/delay_table.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

constexpr Duration kMinimum = 300 * kMillisecond;

// Returns the timeout `elapsed` after one `delay`, on a node that has run for a
// minute.
Duration compute_timeout(Duration delay, Duration elapsed) {
  DelayTable delays;
  delays.record_common_delay(0, 0);
  delays.record_common_delay(delay, kMinute);
  delays.record_common_delay(0, kMinute + elapsed);
  return delays.get_timeout(kMinimum, 0, 1);
}

TEST(DelayTableTest, ReturnsToTheMinimumAMinuteAfterAShorterDelay) {
  EXPECT_EQ(compute_timeout(200 * kMillisecond, 0), 500 * kMillisecond);
  EXPECT_EQ(compute_timeout(200 * kMillisecond, kMinute), kMinimum);
}

TEST(DelayTableTest, ReturnsToTheMinimumAnHourAfterALongerDelay) {
  EXPECT_EQ(compute_timeout(kSecond, 59 * kMinute), 500 * kMillisecond);
  EXPECT_EQ(compute_timeout(kSecond, 61 * kMinute), kMinimum);
}

TEST(DelayTableTest, AnOutlierLengthensOnlyItsOwnTimeouts) {
  DelayTable delays;
  delays.record_delay(create_delay(100 * kMillisecond, 7, 7), 0);
  delays.record_delay(create_delay(200 * kMillisecond, 1, 7), 0);
  pb::Directive directive;
  delays.write_delays(0, directive);
  DelayTable adopted;
  adopted.adopt_delays(directive, 0);
  EXPECT_EQ(adopted.get_timeout(kMinimum, 2, 7), 500 * kMillisecond);
  EXPECT_EQ(adopted.get_timeout(kMinimum, 7, 2), 500 * kMillisecond);
  EXPECT_EQ(adopted.get_timeout(kMinimum, 1, 2), kMinimum);
}

TEST(DelayTableTest, AThirdLateNodeOrAnUnexplainedPingLengthensEveryTimeout) {
  DelayTable delays;
  for (const NodeIndex node : {4, 5, 6}) {
    delays.record_delay(create_delay(40 * kMillisecond * node, node, node), 0);
  }
  EXPECT_EQ(delays.get_timeout(kMinimum, 1, 2), 400 * kMillisecond);
  EXPECT_EQ(delays.get_timeout(kMinimum, 1, 6), 600 * kMillisecond);
  delays.record_delay(create_delay(200 * kMillisecond, 8, 9), 0);
  EXPECT_EQ(delays.get_timeout(kMinimum, 1, 2), 500 * kMillisecond);
}

}  // namespace
}  // namespace twinwarp
