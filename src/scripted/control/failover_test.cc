#include "cluster/control.pb.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class FailoverTest : public ClusterFixture {
 protected:
  void isolate_nodes(const std::vector<NodeIndex>& nodes) {
    for (const NodeIndex node : nodes) {
      get_cluster().get_network().cut_links(node, get_cluster().list_nodes());
    }
  }
  // Delays all messages of `node`, as a suspension of its machine does.
  void delay_node(NodeIndex node, Duration delay) {
    isolate_nodes({node});
    get_cluster().run_for(delay);
    get_cluster().get_network().heal_links();
    get_cluster().run_for(400 * kMillisecond);
  }
  // Runs for `duration`, and returns the highest lag that `node` sees.
  Duration measure_max_lag(NodeIndex node, Duration duration) {
    ScriptedCluster& cluster = get_cluster();
    Duration max_lag = 0;
    for (Duration elapsed = 0; elapsed < duration; elapsed += kMillisecond) {
      cluster.run_for(kMillisecond);
      max_lag = std::max(
          max_lag, cluster.get_time() -
                       cluster.get_service(node).get_statistics().commit_point);
    }
    return max_lag;
  }
  std::uint64_t get_epoch() {
    return get_cluster().get_service(7).get_configuration().epoch();
  }
};

TEST_F(FailoverTest, TwoSilentNodesAddLessThan250MsOfLag) {
  // Leaves, replicas of one LP, a parent and its child, and the coordinator
  // with a child or with its successor.
  for (const std::vector<NodeIndex>& nodes :
       std::vector<std::vector<NodeIndex>>{
           {5, 9}, {8, 9}, {3, 13}, {0, 13}, {0, 1}}) {
    SCOPED_TRACE(::testing::PrintToString(nodes));
    start_cluster({.node_count = 14});
    const Duration healthy_lag = measure_max_lag(7, kSecond);
    isolate_nodes(nodes);
    EXPECT_LT(measure_max_lag(7, 800 * kMillisecond),
              healthy_lag + 250 * kMillisecond);
    // The commit point still keeps that lag when the eviction adds its own.
    EXPECT_LT(measure_max_lag(7, 3 * kSecond),
              healthy_lag + 350 * kMillisecond);
    EXPECT_EQ(list_members(7, pb::Member::EVICTED), nodes);
    EXPECT_LT(measure_max_lag(7, kSecond), healthy_lag + 20 * kMillisecond);
  }
}

TEST_F(FailoverTest, AnyNumberOfSilentPrimariesIsReplacedInOneEpoch) {
  ScriptedCluster& cluster = start_cluster({.node_count = 24});
  const Duration healthy_lag = measure_max_lag(7, kSecond);
  const std::uint64_t epoch = get_epoch();
  const std::vector<NodeIndex> nodes = {5, 10, 11, 16, 20};
  for (const NodeIndex node : nodes) cluster.get_machine(node).is_paused = true;
  EXPECT_LT(measure_max_lag(7, 800 * kMillisecond),
            healthy_lag + 250 * kMillisecond);
  // Each epoch of one coordinator adds the number of voters.
  EXPECT_EQ(get_epoch(), epoch + 5);
  EXPECT_THAT(list_members(7, pb::Member::EVICTED), ::testing::IsEmpty());
  EXPECT_LT(measure_max_lag(7, 3 * kSecond), healthy_lag + 250 * kMillisecond);
  EXPECT_EQ(list_members(7, pb::Member::EVICTED), nodes);
}

TEST_F(FailoverTest, ADemotedNodeKeepsItsReplicasAndRegainsItsLps) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  const pb::Configuration& configuration =
      cluster.get_service(7).get_configuration();
  delay_node(5, 100 * kMillisecond);
  EXPECT_EQ(get_primary(configuration, 5), 5);
  delay_node(5, 300 * kMillisecond);
  const std::uint64_t epoch = get_epoch();
  cluster.run_for(55 * kSecond);
  EXPECT_EQ(get_epoch(), epoch);
  EXPECT_NE(get_primary(configuration, 5), 5);
  EXPECT_TRUE(is_replica(configuration, 5, 5));
  cluster.run_for(6 * kSecond);
  EXPECT_EQ(get_primary(configuration, 5), 5);
  EXPECT_EQ(read_status(7).eviction_count(), 0);
}

TEST_F(FailoverTest, ASlowAndAPausedControlNodeKeepTheLagBelow2Seconds) {
  for (const NodeIndex slow_node : {0, 1}) {
    SCOPED_TRACE(slow_node);
    ScriptedCluster& cluster = start_cluster();
    cluster.run_for(kSecond);
    cluster.get_network().delay_messages(slow_node, 400);
    cluster.get_machine(2).is_paused = true;
    EXPECT_LT(measure_max_lag(3, 18 * kSecond), 2 * kSecond);
  }
}

TEST_F(FailoverTest, ACoordinatorWhoseLinksStallInTurnResigns) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  for (const NodeIndex peer : {5, 6, 7}) {
    EXPECT_EQ(cluster.get_service(7).get_configuration().coordinator(), 0);
    cluster.get_network().cut_links(0, {peer});
    cluster.run_for(300 * kMillisecond);
    cluster.get_network().heal_links();
    cluster.run_for(200 * kMillisecond);
  }
  EXPECT_EQ(cluster.get_service(7).get_configuration().coordinator(), 1);
  EXPECT_EQ(read_status(7).eviction_count(), 0);
}

TEST_F(FailoverTest, TheReturnOfAZoneDoesNotDeposeTheCoordinator) {
  ClusterOptions options{.node_count = 12};
  for (const char zone : std::string("abcabcabcabc"))
    options.zones.emplace_back(1, zone);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(kSecond);
  const Duration healthy_lag = measure_max_lag(7, kSecond);
  const std::uint64_t epoch = get_epoch();
  isolate_nodes({2, 5, 8, 11});
  EXPECT_LT(measure_max_lag(7, 2 * kSecond), healthy_lag + 400 * kMillisecond);
  EXPECT_THAT(list_members(7, pb::Member::EVICTED),
              ::testing::ElementsAre(2, 5, 8, 11));
  cluster.get_network().heal_links();
  cluster.run_for(5 * kSecond);
  EXPECT_GT(get_epoch(), epoch);
  EXPECT_THAT(list_members(7, pb::Member::EVICTED), ::testing::IsEmpty());
  EXPECT_EQ(cluster.get_service(7).get_configuration().coordinator(), 0);
}

// Some of its nodes have no observer in another zone.
TEST_F(FailoverTest, OneEpochEvictsAllNodesOfALargeZone) {
  ClusterOptions options{.node_count = 32};
  std::vector<NodeIndex> lost_nodes;
  for (const char zone : "aaaaabbbc" + std::string(23, 'a')) {
    if (zone == 'a') lost_nodes.push_back(options.zones.size());
    options.zones.emplace_back(1, zone);
  }
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(kSecond);
  const std::uint64_t epoch = get_epoch();
  isolate_nodes(lost_nodes);
  ASSERT_TRUE(cluster.run_until(400 * kMillisecond,
                                [&] { return get_epoch() > epoch; }));
  EXPECT_EQ(list_members(7, pb::Member::EVICTED), lost_nodes);
}

TEST_F(FailoverTest, AFailoverDoesNotCountAgainstLateness) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  isolate_nodes({5});
  // `lateness` and most of the 150 ms that the failover takes.
  cluster.run_for(1130 * kMillisecond);
  EXPECT_TRUE(write_reading(7, 5, -1130 * kMillisecond));
}

TEST_F(FailoverTest, ANewCoordinatorCommitsThroughTheStoredWatermark) {
  for (const bool has_new_source : {false, true}) {
    ScriptedCluster& cluster = start_cluster({.node_count = 8});
    cluster.run_for(2 * kSecond);
    // Only the coordinator, node 0, sees these requests.
    const Time watermark = cluster.get_time();
    ASSERT_TRUE(
        write_batch(0, {.source = "first", .watermark = watermark}).ok());
    cluster.run_for(200 * kMillisecond);
    const Time lower_watermark = watermark - 400 * kMillisecond;
    if (has_new_source) {
      ASSERT_TRUE(
          write_batch(0, {.source = "second", .watermark = lower_watermark})
              .ok());
    }
    cluster.stop_nodes({0});
    cluster.run_for(3 * kSecond);
    if (has_new_source) {
      EXPECT_LE(read_commit_point(7).value(), lower_watermark);
    } else {
      EXPECT_EQ(read_commit_point(7).value(), watermark);
    }
  }
}

TEST_F(FailoverTest, EveryNodeHasTheCoordinatorsTimeout) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  cluster.run_for(11 * kSecond);
  // Only control node 2 sees node 6 answer later than the timeout.
  isolate_nodes({6});
  cluster.run_for(180 * kMillisecond);
  cluster.get_network().heal_links();
  cluster.get_network().cut_links(6, {2});
  cluster.run_for(300 * kMillisecond);
  cluster.get_network().heal_links();
  cluster.run_for(kMinute);
  for (const NodeIndex node : cluster.list_nodes()) {
    EXPECT_EQ(cluster.get_service(node).get_statistics().failure_timeout,
              get_default_settings().failure_timeout())
        << "node=" << node;
  }
}

TEST_F(FailoverTest, ACoordinatorWithoutAQuorumConfirmsNoCommitPoint) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  cluster.stop_nodes({7});
  cluster.run_for(kSecond);
  Stub& reader = cluster.start_stub(7);
  const auto is_confirmed = [&] {
    return cluster
        .wait_for_result(
            reader.call_node<pb::CommitPoint>(0, pb::CommitPointRequest()))
        .ok();
  };
  ASSERT_TRUE(is_confirmed());
  cluster.get_network().cut_links(0, {1, 2, 3, 4});
  EXPECT_FALSE(is_confirmed());
}

TEST_F(FailoverTest, TheRoundIntervalDoesNotSlowACatchUp) {
  ClusterOptions options;
  options.settings.set_round_interval(500 * kMillisecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(50 * kSecond);
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(2 * kSecond);
  EXPECT_GT(read_commit_point(0).value(), cluster.get_time() - 3 * kSecond);
}

TEST_F(FailoverTest, AResumedMajorityDoesNotEvictForRefusedProbes) {
  ScriptedCluster& cluster = start_cluster();
  const std::vector<NodeIndex> majority = {0, 1, 2};
  isolate_nodes(majority);
  for (const NodeIndex node : majority)
    cluster.get_machine(node).is_paused = true;
  cluster.run_for(20 * kSecond);
  cluster.stop_nodes({3, 4});
  cluster.get_network().heal_links();
  for (const NodeIndex node : majority)
    cluster.get_machine(node).is_paused = false;
  cluster.run_for(800 * kMillisecond);
  cluster.start_nodes({3, 4});
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_EQ(read_status(0).eviction_count(), 0U);
}

TEST_F(FailoverTest, AResumedMajorityWaitsForItsLinksBeforeItEvicts) {
  ScriptedCluster& cluster = start_cluster();
  const std::vector<NodeIndex> majority = {0, 1, 2};
  isolate_nodes(majority);
  for (const NodeIndex node : majority)
    cluster.get_machine(node).is_paused = true;
  cluster.run_for(20 * kSecond);
  cluster.get_network().heal_links();
  for (const NodeIndex node : majority) {
    cluster.get_machine(node).is_paused = false;
    cluster.get_network().cut_links(node, {3, 4});
  }
  cluster.run_for(800 * kMillisecond);
  cluster.get_network().heal_links();
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_EQ(read_status(0).eviction_count(), 0U);
}

}  // namespace
}  // namespace twinwarp::scripted
