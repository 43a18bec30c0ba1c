#include "commit/grant_relay.h"

#include <gtest/gtest.h>

#include <vector>

#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {
namespace {

// The relay of node 1, whose parent is node 0.
class GrantRelayTest : public ::testing::Test {
 protected:
  GrantRelayTest() {
    view_.configuration.set_epoch(5);
    cluster_.start_stub(0).messenger.register_receiver<pb::GrantBatch>(
        [this](Peer, pb::GrantBatch& batch) { batches_.push_back(batch); });
    child_.on_tick = [this] { relay_.flush_batch(); };
  }

  ScriptedCluster cluster_;
  ClusterView view_;
  Stub& child_ = cluster_.start_stub(1);
  GrantRelay relay_{child_.context, view_};
  std::vector<pb::GrantBatch> batches_;
};

TEST_F(GrantRelayTest, SendsAnIsolatedWatermarkWithTheNextFlush) {
  relay_.add_watermark("gateway", 1);
  cluster_.run_for(TwinNode::kTickInterval + kMillisecond);
  EXPECT_EQ(batches_.size(), 1);
}

TEST_F(GrantRelayTest, SendsFrequentWatermarksInFewPackets) {
  for (int index = 0; index < 1000; ++index) {
    relay_.add_watermark("gateway", index);
    cluster_.run_for(kMillisecond);
  }
  cluster_.run_for(20 * kMillisecond);
  int watermark_count = 0;
  for (const auto& batch : batches_) watermark_count += batch.watermarks_size();
  EXPECT_EQ(watermark_count, 1000);
  EXPECT_LE(batches_.size(), 135);
}

TEST_F(GrantRelayTest, DropsTheWatermarksOfAnEndedEpoch) {
  relay_.add_watermark("gateway", 1);
  view_.configuration.set_epoch(10);
  cluster_.run_for(100 * kMillisecond);
  EXPECT_TRUE(batches_.empty());
}

}  // namespace
}  // namespace twinwarp::scripted
