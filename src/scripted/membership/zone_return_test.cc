#include <set>
#include <string>
#include <vector>

#include "cluster/control.pb.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Node 0 coordinates, and nodes 10 to 14 are the zone that is cut off.
class ZoneReturnTest : public ClusterFixture {
 protected:
  static constexpr NodeIndex kZoneSize = 5;

  void SetUp() override {
    ClusterOptions options{.node_count = 3 * kZoneSize, .lps_per_node = 2};
    for (NodeIndex node = 0; node < options.node_count; ++node) {
      options.zones.push_back(std::to_string(node / kZoneSize));
      (node < 2 * kZoneSize ? survivors_ : zone_).push_back(node);
    }
    ScriptedCluster& cluster = start_cluster(options);
    cluster.get_network().track_connections();
  }

  // Heals the links of the zone's other nodes.
  void cut_nodes(const std::vector<NodeIndex>& nodes) {
    ScriptedNetwork& network = get_cluster().get_network();
    network.heal_links();
    for (const NodeIndex node : nodes) network.cut_links(node, survivors_);
  }

  void evict_zone() {
    cut_nodes(zone_);
    get_cluster().run_for(4 * kSecond);
    get_cluster().get_network().fail_cut_links();
    ASSERT_EQ(list_members(0, pb::Member::EVICTED), zone_);
  }

  std::vector<NodeIndex> survivors_;
  std::vector<NodeIndex> zone_;
};

TEST_F(ZoneReturnTest, AZoneWhoseLinksHealInTurnJoinsInTwoEpochs) {
  ScriptedCluster& cluster = get_cluster();
  evict_zone();
  std::set<std::uint64_t> epochs;
  cluster.get_network().observe_messages<pb::Directive>(
      [&](const pb::Directive& directive) {
        if (directive.has_compressed_recover())
          epochs.insert(directive.epoch());
      });
  for (std::vector<NodeIndex> absent = zone_; !absent.empty();) {
    absent.pop_back();
    // The zone's other nodes would be relays.
    cut_nodes(absent);
    for (const NodeIndex node : absent) {
      cluster.get_network().cut_links(
          node, {zone_.begin() + std::ssize(absent), zone_.end()});
    }
    cluster.run_for(700 * kMillisecond);
  }
  cluster.run_for(5 * kSecond);

  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());
  // A second one may return the primary roles.
  EXPECT_THAT(epochs, SizeIs(::testing::Le(2)));
  EXPECT_EQ(cluster.get_service(0).get_configuration().coordinator(), 0);
}

TEST_F(ZoneReturnTest, NoConnectionIsStaleAfterTheReturn) {
  ScriptedCluster& cluster = get_cluster();
  const auto count_failed_pings = [&] {
    int count = 0;
    for (const NodeIndex node : survivors_) {
      for (const NodeIndex peer : zone_) {
        const auto result = start_future<pb::PingReply>([&](auto done) {
          cluster.get_service(node).get_messenger().call_peer<pb::PingReply>(
              peer, Lane::kBulk, pb::PingRequest(), kSecond, std::move(done));
        });
        count += cluster.wait_for_result(result).ok() ? 0 : 1;
      }
    }
    return count;
  };
  ASSERT_EQ(count_failed_pings(), 0);
  cut_nodes(zone_);
  // Only the zone's ends of these connections time out.
  for (const NodeIndex node : zone_) {
    for (const NodeIndex peer : survivors_)
      cluster.get_machine(node).port.reset_link(peer);
  }
  cluster.run_for(1500 * kMillisecond);
  ASSERT_EQ(list_members(0, pb::Member::EVICTED), zone_);
  cut_nodes({});
  cluster.run_for(2 * kSecond);

  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());
  EXPECT_EQ(count_failed_pings(), 0);
}

TEST_F(ZoneReturnTest, ANodeThatStaysAbsentDelaysItsZoneOnlyForAWhile) {
  evict_zone();
  get_cluster().stop_nodes({zone_.back()});
  cut_nodes({});
  get_cluster().run_for(5 * kSecond);
  EXPECT_EQ(list_members(0, pb::Member::EVICTED), std::vector{zone_.back()});
}

// A second recovery would start a term whose number its logs have used.
TEST_F(ZoneReturnTest, AnEvictedNodeDoesNotBeginItsLastEpochAgain) {
  ScriptedCluster& cluster = get_cluster();
  pb::Directive last_recover;
  cluster.get_network().observe_messages<pb::Directive>(
      [&](const pb::Directive& directive) {
        if (directive.has_compressed_recover()) last_recover = directive;
      });
  cluster.stop_nodes({9});
  cluster.run_for(kSecond);
  const pb::Directive delayed_recover = last_recover;
  cut_nodes(zone_);
  cluster.run_for(2 * kSecond);
  // The zone is probed, and waits for its last node.
  cluster.stop_nodes({zone_.back()});
  cluster.get_network().fail_cut_links();
  cut_nodes({});
  cluster.run_for(kSecond);

  int report_count = 0;
  cluster.get_network().observe_messages<pb::UpdateBatch>(
      [&](const pb::UpdateBatch& batch) {
        report_count += batch.epoch() == delayed_recover.epoch() ? 1 : 0;
      });
  Stub& stub = cluster.start_stub(9);
  for (const NodeIndex node : zone_)
    stub.messenger.send_message(node, delayed_recover);
  cluster.run_for(100 * kMillisecond);
  EXPECT_EQ(report_count, 0);
}

TEST_F(ZoneReturnTest, ACutZoneRefusesReadingsAtOnce) {
  ScriptedCluster& cluster = get_cluster();
  const auto create_batch = [&] {
    return IngestBatch{.source = "gateway",
                       .watermark = cluster.get_time(),
                       .readings = {{cluster.get_time(), 0}}};
  };
  cut_nodes(zone_);
  const Duration timeout = get_default_settings().failure_timeout();
  std::vector<Future<IngestResult>> results;
  for (const NodeIndex node : zone_)
    results.push_back(submit_batch(node, create_batch()));
  cluster.run_for(timeout * 3 / 2);
  for (const auto& result : results) {
    EXPECT_THAT(
        std::string(cluster.wait_for_result(result, 0).status().message()),
        HasSubstr("has no quorum"));
  }
  for (const NodeIndex node : zone_) {
    EXPECT_FALSE(cluster.get_service(node).get_statistics().is_ready);
    EXPECT_TRUE(absl::IsUnavailable(
        cluster.wait_for_result(submit_batch(node, create_batch()), timeout / 5)
            .status()));
  }
  for (const NodeIndex node : survivors_)
    EXPECT_TRUE(cluster.get_service(node).check_quorum().ok());

  cut_nodes({});
  cluster.run_for(kSecond);
  for (const NodeIndex node : zone_)
    EXPECT_TRUE(write_batch(node, create_batch()).ok());
}

}  // namespace
}  // namespace twinwarp::scripted
