#include "commit/tree_relay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;

pb::NodeUpdate parse_content(const pb::UpdateBatch& batch) {
  return parse_message<pb::NodeUpdate>(
      batch.contents().substr(0, batch.content_sizes(0)));
}

// Node 0 is the root, and node 1 its child.
class TreeRelayTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kEpoch = 5;

  TreeRelayTest() {
    for (const NodeIndex node : cluster_.list_nodes())
      configuration_.add_members()->set_index(node);
    start_epoch(child_tree_, kEpoch);
    start_epoch(root_tree_, kEpoch);
    root_.messenger.register_receiver<pb::UpdateBatch>(
        [this](Peer, pb::UpdateBatch& batch) { batches_.push_back(batch); });
    child_.on_tick = [this] { child_tree_.flush_updates(source_reports_); };
  }

  void start_epoch(TreeRelay& tree, std::uint64_t epoch) {
    configuration_.set_epoch(epoch);
    tree.start_epoch(configuration_);
  }

  // Returns the sequences of the updates that the root passes on.
  std::vector<std::uint64_t> receive_at_root(
      std::uint64_t epoch, const std::vector<std::uint64_t>& sequences) {
    pb::UpdateBatch batch;
    batch.set_epoch(epoch);
    for (const std::uint64_t sequence : sequences)
      append_update({.epoch = epoch, .sequence = sequence}, batch);
    root_tree_.receive_updates(1, batch);
    batch = root_tree_.flush_updates(source_reports_);
    return {batch.sequences().begin(), batch.sequences().end()};
  }

  ScriptedCluster cluster_;
  pb::Configuration configuration_;
  Stub& root_ = cluster_.start_stub(0);
  Stub& child_ = cluster_.start_stub(1);
  ClusterClock clock_{child_.context.clock, child_.tasks};
  SourceReportBuffer source_reports_{child_.context, clock_};
  TreeRelay root_tree_{root_.context};
  TreeRelay child_tree_{child_.context};
  std::vector<pb::UpdateBatch> batches_;
};

TEST_F(TreeRelayTest, SendsAnIsolatedWatermarkWithTheNextFlush) {
  child_tree_.add_watermark({});
  cluster_.run_for(TwinNode::kTickInterval + kMillisecond);
  EXPECT_EQ(batches_.size(), 1);
}

TEST_F(TreeRelayTest, SendsFrequentWatermarksInFewPackets) {
  for (int index = 0; index < 1000; ++index) {
    child_tree_.add_watermark({});
    cluster_.run_for(kMillisecond);
  }
  cluster_.run_for(20 * kMillisecond);
  int watermark_count = 0;
  for (const auto& batch : batches_)
    watermark_count += parse_content(batch).watermarks_size();
  EXPECT_EQ(watermark_count, 1000);
  EXPECT_LE(batches_.size(), 135);
}

TEST_F(TreeRelayTest, KeepsOnlyTheWatermarksOfAnEndedEpoch) {
  child_tree_.record_activation();
  child_tree_.add_watermark({});
  child_tree_.set_grant({}, /*is_urgent=*/true);
  start_epoch(child_tree_, 10);
  cluster_.run_for(100 * kMillisecond);
  const pb::NodeUpdate update = parse_content(batches_.at(0));
  EXPECT_EQ(update.watermarks_size(), 1);
  EXPECT_FALSE(update.has_grant());
}

TEST_F(TreeRelayTest, DropsTheWatermarksOfAnEpochThatWasNotActivated) {
  child_tree_.add_watermark({});
  start_epoch(child_tree_, 10);
  cluster_.run_for(100 * kMillisecond);
  EXPECT_EQ(parse_content(batches_.at(0)).watermarks_size(), 0);
}

TEST_F(TreeRelayTest, TheRootTakesEachUpdateOnceAndInOrder) {
  EXPECT_THAT(receive_at_root(kEpoch, {0, 1, 3}), ElementsAre(0, 1));
  EXPECT_THAT(receive_at_root(kEpoch, {0, 1, 2, 3}), ElementsAre(2, 3));
}

TEST_F(TreeRelayTest, KeepsTheUpdatesOfALaterEpochUntilItStarts) {
  EXPECT_THAT(receive_at_root(10, {0}), ElementsAre());
  start_epoch(root_tree_, 10);
  EXPECT_THAT(receive_at_root(10, {1}), ElementsAre(0, 1));
}

// The nodes 11 and 12 are the parents of the nodes 1 and 2. The parameter is
// one of those relays, whose links to them are cut.
class StalledRelayTest : public ClusterFixture,
                         public ::testing::WithParamInterface<NodeIndex> {};
INSTANTIATE_TEST_SUITE_P(Relays, StalledRelayTest, ::testing::Values(11, 12));

TEST_P(StalledRelayTest, DelaysNeitherWavesNorWatermarksNorRefusalsNorHolds) {
  constexpr Duration kStep = 35 * kMillisecond;
  ClusterOptions options{.node_count = 13};
  options.settings.set_lateness(0);
  ScriptedCluster& cluster = start_cluster(options);
  const Time time = cluster.get_time() + kStep;
  ASSERT_TRUE(write_batch(2, {.source = "gateway", .watermark = time}).ok());
  cluster.run_for(4 * kStep);
  cluster.get_network().cut_links(GetParam(), {1, 2});
  const auto result = submit_batch(2, {.source = "gateway",
                                       .watermark = time + kStep,
                                       .readings = {{time + 1, 2}}});
  cluster.run_for(kStep);
  EXPECT_TRUE(result->has_value());
  EXPECT_EQ(read_commit_point(0).value(), time + kStep);
  const auto late = submit_batch(2, {.readings = {{time + 2, 2}}});
  EXPECT_EQ(cluster.wait_for_result(late, kStep).value().admissions.at(0),
            Admission::kTooLate);
  const auto registration =
      submit_batch(1, {.source = "other", .watermark = cluster.get_time()});
  EXPECT_TRUE(cluster.wait_for_result(registration, kStep).ok());
}

}  // namespace
}  // namespace twinwarp::scripted
