#include "api/ingest/silence_table.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

class SilenceTableTest : public ::testing::Test {
 protected:
  // Returns whether a heartbeat after `silence` counts from its arrival.
  bool send_heartbeat(Duration silence) {
    time_ += silence;
    return table_.record_heartbeat("gateway", time_, 500 * kMillisecond) ==
           time_;
  }

  SilenceTable table_;
  Time time_ = 0;
};

TEST_F(SilenceTableTest, OnlyTheFirstOfRareHeartbeatsCountsAsDelayed) {
  EXPECT_TRUE(send_heartbeat(0));
  EXPECT_FALSE(send_heartbeat(5 * kSecond));
  for (int count = 0; count < 20; ++count)
    EXPECT_TRUE(send_heartbeat(5 * kSecond + count % 3 * 100 * kMillisecond));
}

TEST_F(SilenceTableTest, OneDelayDoesNotHideTheNext) {
  for (int count = 0; count < 3; ++count)
    EXPECT_TRUE(send_heartbeat(100 * kMillisecond));
  EXPECT_FALSE(send_heartbeat(3 * kSecond));
  EXPECT_FALSE(send_heartbeat(3 * kSecond));
  EXPECT_TRUE(send_heartbeat(100 * kMillisecond));
}

TEST_F(SilenceTableTest, ReadingsEndASilence) {
  EXPECT_TRUE(send_heartbeat(0));
  table_.record_readings("gateway", time_ += kMinute);
  EXPECT_TRUE(send_heartbeat(100 * kMillisecond));
}

}  // namespace
}  // namespace twinwarp
