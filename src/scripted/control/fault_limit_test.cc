#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;

class FaultLimitTest : public ClusterFixture {
 protected:
  FaultLimitTest() {
    start_cluster({.node_count = 12});
    for (const NodeIndex node : {9, 10, 11})
      EXPECT_TRUE(set_drained(node, true).ok());
    get_cluster().run_for(10 * kSecond);
    EXPECT_THAT(list_members(0, pb::Member::DRAINED), ElementsAre(9, 10, 11));
  }
};

TEST_F(FaultLimitTest, NoRecoveryWaitsForDrainedNodes) {
  get_cluster().stop_nodes({9, 10, 11});
  const Time stop_time = get_cluster().get_time();
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_LT(get_cluster().get_time() - stop_time, 2 * kSecond);
}

TEST_F(FaultLimitTest, DrainedNodesWithFullDisksPreventNoRelief) {
  for (const NodeIndex node : {9, 10, 7}) {
    get_cluster().get_disk(node).is_full = true;
    get_cluster().run_for(2 * kSecond);
  }
  EXPECT_THAT(list_members(0, pb::Member::RELIEVED), ElementsAre(7));
  EXPECT_TRUE(write_reading(0, 7));
}

class LostNodeLimitTest : public ClusterFixture {
 protected:
  absl::StatusCode declare_until_decided(NodeIndex node) {
    absl::Status status = declare_lost(0, node);
    for (int count = 0; count < 10 && absl::IsUnavailable(status); ++count)
      status = declare_lost(0, node);
    return status.code();
  }
};

TEST_F(LostNodeLimitTest, DrainCheckDoesNotCountALostNode) {
  start_cluster().stop_nodes({4});
  ASSERT_TRUE(wait_for_commit(0));
  ASSERT_TRUE(declare_lost(0, 4).ok());
  ASSERT_TRUE(set_drained(3, true).ok());
  EXPECT_EQ(set_drained(2, true),
            absl::FailedPreconditionError(
                "draining node 2 would leave 2 nodes for 3 copies of each LP"));
}

TEST_F(LostNodeLimitTest, ThirdDeclarationIsNeitherAdvisedNorAccepted) {
  ScriptedCluster& cluster = start_cluster({.node_count = 9});
  cluster.stop_nodes({5, 6, 7});
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(read_status(0).holding_commit(),
              testing::HasSubstr("[5, 6, 7]; start them, because at most two"));
  EXPECT_EQ(declare_until_decided(5), absl::StatusCode::kOk);
  EXPECT_EQ(declare_until_decided(6), absl::StatusCode::kOk);
  EXPECT_EQ(declare_until_decided(7), absl::StatusCode::kFailedPrecondition);
  cluster.start_nodes({7});
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(LostNodeLimitTest, AConcurrentCommandDoesNotSplitAnother) {
  ScriptedCluster& cluster = start_cluster({.node_count = 9});
  cluster.stop_nodes({5, 6, 7, 8});
  cluster.run_for(20 * kSecond);
  const auto declare_node = [&](NodeIndex node,
                                const std::set<NodeIndex>& command_nodes) {
    return cluster
        .wait_for_result(start_future<bool>([&](const auto& done) {
          cluster.get_service(0).declare_lost(
              node,
              [done](const absl::Status& status) {
                status.ok() ? done(true) : done(status);
              },
              /*command_id=*/0, absl::OkStatus, command_nodes);
        }))
        .status()
        .code();
  };

  ASSERT_EQ(declare_node(5, {5, 6}), absl::StatusCode::kOk);
  EXPECT_EQ(declare_node(7, {7, 8}), absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(declare_node(7, {}), absl::StatusCode::kUnavailable);
  EXPECT_THAT(read_status(0).lost_nodes(), ElementsAre(5));

  // The first command has ended without its second request.
  EXPECT_EQ(declare_until_decided(7), absl::StatusCode::kOk);
}

TEST_F(LostNodeLimitTest, AllNodesOfOneZoneMayBeDeclaredLost) {
  ClusterOptions options{.node_count = 9};
  options.zones = {"a", "a", "a", "b", "b", "b", "c", "c", "c"};
  ScriptedCluster& cluster = start_cluster(options);
  // Nodes 2 and 5 block the recovery, so zone c stays in the last epoch.
  cluster.stop_nodes({2, 5, 6, 7, 8});
  ASSERT_FALSE(wait_for_commit(0));
  for (const NodeIndex node : {6, 7, 8})
    EXPECT_EQ(declare_until_decided(node), absl::StatusCode::kOk)
        << "node=" << node;
  EXPECT_EQ(declare_until_decided(5), absl::StatusCode::kFailedPrecondition);
  cluster.start_nodes({2, 5});
  EXPECT_TRUE(wait_for_commit(0));
}

}  // namespace
}  // namespace twinwarp::scripted
