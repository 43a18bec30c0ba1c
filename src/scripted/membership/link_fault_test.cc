#include "cluster/control.pb.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Faults of single links and lanes, whose ends keep answering other nodes.
class LinkFaultTest : public ClusterFixture {
 protected:
  void cut_bulk_lanes(NodeIndex node) {
    for (const NodeIndex peer : get_cluster().list_nodes()) {
      if (peer != node)
        get_cluster().get_network().cut_lane(node, peer, Lane::kBulk);
    }
  }

  // Returns how long `node` takes to learn that the current time is committed.
  Duration measure_commit_delay(NodeIndex node) {
    const Time start_time = get_cluster().get_time();
    EXPECT_TRUE(wait_for_commit(node));
    return get_cluster().get_time() - start_time;
  }
};

TEST_F(LinkFaultTest, ANodeWithoutBulkLanesGetsATailOnItsLiveLanes) {
  // Node 0 coordinates, and both nodes gain LPs of node 5.
  for (const NodeIndex node : {1, 0}) {
    SCOPED_TRACE(::testing::Message() << "node=" << node);
    ScriptedCluster& cluster = start_cluster({.node_count = 6});
    cut_bulk_lanes(node);
    cluster.stop_nodes({5});
    ASSERT_LT(measure_commit_delay(3), 15 * kSecond);
    expect_steady_progress(3);
    EXPECT_THAT(list_members(3, pb::Member::EVICTED), ElementsAre(5));
    EXPECT_EQ(read_status(3).missing_segment_count(), 0);
  }
}

TEST_F(LinkFaultTest, ANodeWithoutBulkLanesDelaysNoCommitByAskingToJoin) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({3});
  ASSERT_TRUE(wait_for_commit(0, 3 * kSecond));
  cut_bulk_lanes(3);
  cluster.start_nodes({3});
  for (int count = 0; count < 30; ++count)
    ASSERT_LT(measure_commit_delay(0), 2 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());
}

TEST_F(LinkFaultTest, TheOnlyCopyOfATailIsReadWithoutItsBulkLane) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  ASSERT_TRUE(write_reading(0, 5));
  cut_bulk_lanes(7);
  cluster.stop_nodes({5, 6});
  cluster.run_for(30 * kSecond);
  ASSERT_TRUE(wait_for_commit(3));
  EXPECT_EQ(count_readings(3, 5), 1);
}

TEST_F(LinkFaultTest, AColdStartRelaysACutLinkBetweenVoters) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_network().cut_links(2, {3, 4});
  cluster.start_nodes(cluster.list_nodes());
  const Time start_time = cluster.get_time();
  // Each failed connection attempt ends the epoch.
  for (int count = 0; count < 40; ++count) {
    cluster.run_for(400 * kMillisecond);
    cluster.get_network().fail_cut_links();
  }
  EXPECT_GT(cluster.get_service(0).get_statistics().commit_point, start_time);
}

TEST_F(LinkFaultTest, RequestsAreRelayedAroundAnUnwatchedLink) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  cluster.get_network().cut_links(2, {6});
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(write_reading(2, 6));
    cluster.run_for(kSecond);
  }
  const auto state = cluster.wait_for_result(
      start_future<SpeculativeState>([&](Callback<SpeculativeState> done) {
        cluster.get_service(2).read_speculative_state(6, std::move(done));
      }));
  EXPECT_TRUE(state.ok()) << state.status();
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());

  cluster.get_network().heal_links();
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_EQ(count_readings(0, 6), 10);
}

TEST_F(LinkFaultTest, ARouterWithoutAnyRouteToAPrimaryDoesNotStopCommit) {
  // Node 3 is a child of node 19, and node 12 of node 0. Each keeps only the
  // links to its parent and its replica partners.
  ScriptedCluster& cluster = start_cluster({.node_count = 20});
  const auto create_batch = [&] {
    return IngestBatch{.source = "gateway",
                       .watermark = cluster.get_time(),
                       .readings = {{cluster.get_time(), 12}}};
  };
  ASSERT_TRUE(write_batch(3, create_batch()).ok());
  for (const NodeIndex peer : cluster.list_nodes()) {
    if (peer != 19 && (peer < 1 || peer > 5))
      cluster.get_network().cut_links(3, {peer});
    if (peer != 0 && (peer < 10 || peer > 14))
      cluster.get_network().cut_links(12, {peer});
  }
  const Time cut_time = cluster.get_time();
  IngestBatch batch = create_batch();
  while (cluster.get_time() < cut_time + 40 * kSecond) {
    if (write_batch(3, batch).ok()) batch = create_batch();
    cluster.run_for(100 * kMillisecond);
  }
  EXPECT_GT(read_commit_point(7).value(), cluster.get_time() - 5 * kSecond);
  EXPECT_THAT(list_members(7, pb::Member::EVICTED), SizeIs(::testing::Le(2)));
}

TEST_F(LinkFaultTest, CommandsAreRelayedToTheCoordinator) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  cluster.get_network().cut_links(6, {0});
  cluster.run_for(4 * kSecond);
  const absl::Status status = run_command([&](StatusCallback done) {
    cluster.get_service(6).set_drained(6, true, std::move(done));
  });
  ASSERT_TRUE(status.ok()) << status;
  EXPECT_THAT(read_status(6).drained_nodes(), ElementsAre(6));
}

TEST_F(LinkFaultTest, ADetourLeavesARelayInACrashLoop) {
  ScriptedCluster& cluster = start_cluster();
  // Node 1 is the only relay between node 3 and the coordinator at first.
  cluster.get_network().cut_links(3, {0, 2, 4});
  cluster.run_for(3 * kSecond);
  cluster.get_network().heal_links();
  for (const Lane lane : {Lane::kLive, Lane::kBulk})
    cluster.get_network().cut_lane(3, 0, lane);
  const auto run_crash_loop = [&](int restart_count) {
    for (int count = 0; count < restart_count; ++count) {
      cluster.stop_nodes({1});
      cluster.run_for(50 * kMillisecond);
      cluster.start_nodes({1});
      cluster.run_for(150 * kMillisecond);
    }
  };
  run_crash_loop(1);
  int report_count = 0;
  cluster.get_network().observe_messages<pb::FailureReport>(
      [&](const pb::FailureReport& report) {
        report_count += std::ranges::any_of(
            report.suspects(), [](NodeIndex node) { return node != 1; });
      });
  run_crash_loop(10);
  report_count = 0;
  const Time start_time = cluster.get_time();
  run_crash_loop(25);
  EXPECT_EQ(report_count, 0);
  EXPECT_GT(cluster.get_service(0).get_statistics().commit_point, start_time);
}

TEST_F(LinkFaultTest, ANewCoordinatorKnowsTheBrokenLinks) {
  // Each eviction brings the next cut link into use.
  ScriptedCluster& cluster = start_cluster({.node_count = 16});
  cluster.get_network().cut_links(10, {11, 14});
  cluster.get_network().cut_links(9, {12});
  ASSERT_LT(measure_commit_delay(6), 12 * kSecond);
  cluster.run_for(kMinute);
  cluster.stop_nodes(
      {cluster.get_service(6).get_configuration().coordinator()});
  EXPECT_LT(measure_commit_delay(6), 2 * kSecond);
}

TEST_F(LinkFaultTest, AColdStartReadsANodeThroughTwoRelays) {
  // Without a delay, node 4 is still a replica at the restart.
  for (const Duration delay : {10 * kSecond, Duration{0}}) {
    ScriptedCluster& cluster = start_cluster();
    cluster.get_network().cut_links(4, {0, 1, 2});
    cluster.get_network().cut_links(3, {0, 1});
    cluster.run_for(delay);
    cluster.stop_nodes(cluster.list_nodes());
    cluster.start_nodes(cluster.list_nodes());
    cluster.run_for(20 * kSecond);
    EXPECT_TRUE(wait_for_commit(2)) << "delay=" << delay;
  }
}

TEST_F(LinkFaultTest, CommitContinuesIfTwoNodesReachNoVoter) {
  for (const bool is_cold_start : {false, true}) {
    SCOPED_TRACE(::testing::Message() << "is_cold_start=" << is_cold_start);
    ScriptedCluster& cluster = start_cluster({.node_count = 8});
    cluster.get_network().cut_links(5, {0, 1, 2, 3, 4});
    cluster.get_network().cut_links(6, {0, 1, 2, 3, 4});
    if (is_cold_start) {
      cluster.stop_nodes(cluster.list_nodes());
      cluster.start_nodes(cluster.list_nodes());
    }
    // Each voter resigns once.
    cluster.run_for(kMinute);
    expect_steady_progress(7);
  }
}

TEST_F(LinkFaultTest, AnEmptyVoterWithoutBulkLanesBlocksNoColdStart) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_disk(3) = {};
  cut_bulk_lanes(3);
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(kMinute);
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(LinkFaultTest, ALongFailureTimeoutOutlastsTheFixedTimeouts) {
  ClusterOptions options{.node_count = 6};
  options.settings.set_failure_timeout(12 * kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.get_network().cut_links(5, cluster.list_nodes());
  cluster.run_for(11 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), ElementsAre(5));
}

}  // namespace
}  // namespace twinwarp::scripted
