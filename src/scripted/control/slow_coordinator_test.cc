// Tests of a failure while the coordinator's links are slow.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class SlowCoordinatorTest : public ClusterFixture {
 protected:
  // Stops node 2, and delays the messages of `slow_nodes` by `delay_ms`.
  // Returns the configuration of the next epoch.
  pb::Configuration recover_with_slow_nodes(
      const std::vector<NodeIndex>& slow_nodes, int delay_ms) {
    ScriptedCluster& cluster = start_cluster();
    const TwinService& service = cluster.get_service(3);
    const std::uint64_t epoch = service.get_configuration().epoch();
    for (const NodeIndex node : slow_nodes)
      cluster.get_network().delay_messages(node, delay_ms);
    cluster.stop_nodes({2});
    EXPECT_TRUE(cluster.run_until(10 * kSecond, [&] {
      return service.get_configuration().epoch() > epoch;
    }));
    return service.get_configuration();
  }
};

TEST_F(SlowCoordinatorTest, AnotherNodeRunsTheRecoveryAndRelievesIt) {
  // A delay above 180 ms would count as silence, and evict the node.
  const pb::Configuration configuration = recover_with_slow_nodes({0}, 170);
  EXPECT_NE(configuration.coordinator(), 0);
  EXPECT_EQ(configuration.members(0).state(), pb::Member::RELIEVED);
}

TEST_F(SlowCoordinatorTest, ItKeepsItsRoleIfNoOtherQuorumIsFast) {
  EXPECT_EQ(recover_with_slow_nodes({0, 1}, 200).coordinator(), 0);
}

TEST_F(SlowCoordinatorTest, AFastCoordinatorKeepsItsRole) {
  EXPECT_EQ(recover_with_slow_nodes({}, 0).coordinator(), 0);
}

}  // namespace
}  // namespace twinwarp::scripted
