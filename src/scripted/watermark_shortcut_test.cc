#include "commit/watermark_shortcut.h"

#include <gtest/gtest.h>

#include <utility>

#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

// With 80 members, a node may send one watermark in 32 ms.
class WatermarkShortcutTest : public ::testing::Test {
 protected:
  WatermarkShortcutTest() {
    for (int index = 0; index < 80; ++index) view_.configuration.add_members();
    cluster_.start_stub(0).messenger.register_receiver<pb::AdmittedWatermark>(
        [this](Peer, pb::AdmittedWatermark&) { ++received_count_; });
  }

  // Returns how many of them the coordinator receives.
  int send_watermarks(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      if (shortcut_.take_permit()) {
        shortcut_.send_watermark("gateway", cluster_.get_time());
      }
      cluster_.run_for(interval);
    }
    return std::exchange(received_count_, 0);
  }

  ScriptedCluster cluster_;
  ClusterView view_;
  WatermarkShortcut shortcut_{cluster_.start_stub(1).context, view_};
  int received_count_ = 0;
};

TEST_F(WatermarkShortcutTest, SendsAllBelowTheRateLimit) {
  EXPECT_EQ(send_watermarks(100, 40 * kMillisecond), 100);
}

TEST_F(WatermarkShortcutTest, SendsNoneAboveTheRateLimitAndThenResumes) {
  send_watermarks(50, 8 * kMillisecond);
  EXPECT_EQ(send_watermarks(1000, 8 * kMillisecond), 0);
  send_watermarks(10, 100 * kMillisecond);
  EXPECT_EQ(send_watermarks(10, 100 * kMillisecond), 10);
}

}  // namespace
}  // namespace twinwarp::scripted
