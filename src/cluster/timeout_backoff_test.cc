#include "cluster/timeout_backoff.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

constexpr Duration kMinimum = 300 * kMillisecond;

// Returns the timeout `elapsed` after one `delay`, on a node that has run for a
// minute.
Duration compute_timeout(Duration delay, Duration elapsed) {
  TimeoutBackoff backoff;
  backoff.record_delay(0, 0);
  backoff.record_delay(delay, kMinute);
  backoff.record_delay(0, kMinute + elapsed);
  return backoff.get_timeout(kMinimum);
}

TEST(TimeoutBackoffTest, ReturnsToTheMinimumAMinuteAfterAShorterDelay) {
  EXPECT_EQ(compute_timeout(200 * kMillisecond, 0), 500 * kMillisecond);
  EXPECT_EQ(compute_timeout(200 * kMillisecond, kMinute), kMinimum);
}

TEST(TimeoutBackoffTest, ReturnsToTheMinimumAnHourAfterALongerDelay) {
  EXPECT_EQ(compute_timeout(kSecond, 59 * kMinute), 500 * kMillisecond);
  EXPECT_EQ(compute_timeout(kSecond, 61 * kMinute), kMinimum);
}

}  // namespace
}  // namespace twinwarp
