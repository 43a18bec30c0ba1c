#include "api/ingest/silence_table.h"

#include <gtest/gtest.h>

#include <vector>

namespace twinwarp {
namespace {

// The source's watermark is the commit point.
class SilenceTableTest : public ::testing::Test {
 protected:
  static constexpr Duration kMaxDisorder = 500 * kMillisecond;

  // Returns whether a heartbeat after `silence` counts from its arrival.
  bool send_heartbeat(Duration silence, std::size_t node = 0) {
    time_ += silence;
    const Time send_time = tables_[node].record_heartbeat(
        "gateway", time_, kMaxDisorder, commit_point_);
    commit_point_ = send_time - kMaxDisorder;
    tables_[node].record_request("gateway", time_, commit_point_);
    return send_time == time_;
  }

  std::vector<SilenceTable> tables_{5};
  Time time_ = 0;
  Time commit_point_ = 0;
};

TEST_F(SilenceTableTest, OnlyTheFirstOfRareHeartbeatsCountsAsDelayed) {
  EXPECT_TRUE(send_heartbeat(0));
  EXPECT_FALSE(send_heartbeat(5 * kSecond));
  for (int count = 0; count < 20; ++count)
    EXPECT_TRUE(send_heartbeat(5 * kSecond + count % 3 * 100 * kMillisecond));
}

TEST_F(SilenceTableTest, NoHeartbeatOfACurrentSourceCountsAsDelayed) {
  for (const Duration silence : {0, 100, 1400, 100, 1000})
    EXPECT_TRUE(send_heartbeat(silence * kMillisecond));
  EXPECT_FALSE(send_heartbeat(3 * kSecond));
}

TEST_F(SilenceTableTest, RequestsToOtherNodesEndASilence) {
  for (std::size_t index = 0; index < 20; ++index)
    EXPECT_TRUE(send_heartbeat(3 * kSecond, index % tables_.size()));
}

}  // namespace
}  // namespace twinwarp
