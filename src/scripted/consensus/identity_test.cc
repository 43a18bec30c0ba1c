// Tests of which disk has an index, and of declarations that one is lost.

#include "cluster/genesis_store.h"
#include "consensus/register.pb.h"
#include "membership/join_check.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class IdentityTest : public ClusterFixture {
 protected:
  void start_machine(NodeIndex node, const std::string& address,
                     const DiskImage& image) {
    ScriptedCluster& cluster = get_cluster();
    cluster.stop_nodes({node});
    cluster.get_disk(node).image = image;
    cluster.get_machine(node).port.address = address;
    cluster.start_nodes({node});
  }

  // Returns the former disk.
  DiskImage replace_machine(NodeIndex node) {
    DiskImage image = get_cluster().get_disk(node).image;
    start_machine(node, "new:1", {});
    get_cluster().run_for(10 * kSecond);
    return image;
  }

  // Commits a reading without nodes 0 and 1, and then stops the others.
  void commit_reading_and_cut_power() {
    get_cluster().stop_nodes({0, 1});
    ASSERT_TRUE(wait_for_commit(2));
    ASSERT_TRUE(write_reading(2, 0));
    ASSERT_TRUE(wait_for_commit(2));
    get_cluster().stop_nodes({2, 3, 4});
  }
};

TEST_F(IdentityTest, AColdStartDoesNotTakeFormerMachinesForTheirReplacements) {
  ScriptedCluster& cluster = start_cluster();
  std::map<NodeIndex, DiskImage> images;
  for (const NodeIndex node : {3, 4}) images[node] = replace_machine(node);
  commit_reading_and_cut_power();
  start_machine(2, "", {});
  for (auto& [node, image] : images) {
    start_machine(node, "", std::exchange(image, cluster.get_disk(node).image));
  }
  cluster.run_for(kSecond);
  cluster.start_nodes({0, 1});
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(read_status(0).awaited_nodes(), testing::ElementsAre(3, 4));

  for (const auto& [node, image] : images) start_machine(node, "new:1", image);
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_EQ(count_readings(0, 0), 1);
}

TEST_F(IdentityTest, AFormerMachineStaysEvictedWhileItsReplacementIsDown) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  for (const NodeIndex node : {4, 5})
    start_machine(node, "", replace_machine(node));
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), testing::ElementsAre(4, 5));
  EXPECT_THAT(read_status(0).voters(), testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(IdentityTest, AReplacedDiskInTheCurrentMachineRejoinsAsAnOldDisk) {
  ScriptedCluster& cluster = start_cluster();
  start_machine(4, "new:1", replace_machine(4));
  cluster.run_for(10 * kSecond);
  EXPECT_EQ(list_members(0, pb::Member::ACTIVE), cluster.list_nodes());
}

TEST_F(IdentityTest, TwoVotersResumeAfterGenerationsThatReachedOnlyOnePeer) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({3, 4});
  Stub& witness = cluster.start_stub(4);
  pb::SupersededNotice notice;
  notice.mutable_generation()->set_counter(cluster.get_time() + kHour);
  for (const NodeIndex node : {0, 1})
    witness.messenger.send_message(node, notice);
  EXPECT_TRUE(wait_for_commit(2, kSecond));
}

TEST_F(IdentityTest, AFailedDeclarationDoesNotLetAColdStartSkipTheNode) {
  ScriptedCluster& cluster = start_cluster();
  const DiskImage old_image = cluster.get_disk(3).image;
  commit_reading_and_cut_power();
  start_machine(2, "", {});
  cluster.start_nodes({0, 1});
  cluster.run_for(3 * kSecond);
  for (const NodeIndex node : {3, 4}) ASSERT_FALSE(declare_lost(0, node).ok());
  start_machine(3, "", old_image);
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(read_status(0).awaited_nodes(), testing::ElementsAre(4));

  cluster.start_nodes({4});
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_EQ(count_readings(0, 0), 1);
}

TEST_F(IdentityTest, ADeclarationThatTimesOutBeforeAnElectionHasNoEffect) {
  ScriptedCluster& cluster = start_cluster();
  const std::vector<NodeIndex> present = {0, 1, 2, 3};
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(present);
  cluster.run_for(3 * kSecond);
  for (const NodeIndex node : present) cluster.get_disk(node).is_stalled = true;
  ASSERT_FALSE(declare_lost(0, 4).ok());
  for (const NodeIndex node : present)
    cluster.get_disk(node).is_stalled = false;
  cluster.run_for(10 * kSecond);
  EXPECT_THAT(read_status(0).awaited_nodes(), testing::ElementsAre(4));
  EXPECT_TRUE(declare_lost(0, 4).ok());
}

TEST_F(IdentityTest, AColdStartListsTheNodeThatItHasSkipped) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes({0, 1, 2, 3, 5});
  cluster.run_for(3 * kSecond);
  // The client waits for the probe and for the notices to the four voters.
  int check_count = 0;
  cluster.get_service(5).declare_lost(
      4, [](const auto&) {}, 0,
      [&] {
        return ++check_count <= 5 ? absl::OkStatus()
                                  : absl::UnavailableError("abandoned");
      });
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_THAT(read_status(0).lost_nodes(), testing::ElementsAre(4));
}

TEST_F(IdentityTest, AnEmptyNodeThatCannotStoreTheGenesisCanBeDeclaredLost) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_disk(4).is_stalled = true;
  start_machine(4, "", {});
  cluster.start_nodes({0, 1, 2, 3});
  cluster.run_for(5 * kSecond);
  EXPECT_THAT(read_status(0).awaited_nodes(), testing::ElementsAre(4));
  EXPECT_TRUE(declare_lost(0, 4).ok());
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(IdentityTest, ACutOffNodeCannotDeclareARunningNodeLost) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_network().cut_links(4, cluster.list_nodes());
  cluster.run_for(3 * kSecond);
  absl::Status outcome;
  cluster.get_service(4).declare_lost(
      3, [&](const absl::Status& status) { outcome = status; });
  cluster.run_for(kSecond);
  cluster.get_network().heal_links();
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(absl::IsFailedPrecondition(outcome)) << outcome;
  EXPECT_EQ(cluster.get_machine(3).set_aside_count, 0);
}

TEST_F(IdentityTest, ADelayedDeclarationDoesNotApplyToTheNextDisk) {
  ScriptedCluster& cluster = start_cluster();
  replace_machine(4);
  cluster.stop_nodes({3, 4});
  ASSERT_TRUE(wait_for_commit(0));
  pb::DeclareLostRequest request;
  request.set_node(4);
  request.set_disk_id(0);
  const auto reply = cluster.wait_for_result(
      cluster.start_stub(3).call_node<pb::LostNode>(0, request));
  EXPECT_TRUE(absl::IsFailedPrecondition(reply.status())) << reply.status();
}

TEST_F(IdentityTest, ALostNodeDoesNotDisplaceADrainedOneAsAReplica) {
  ScriptedCluster& cluster = start_cluster();
  for (const NodeIndex node : {3, 4}) ASSERT_TRUE(set_drained(node, true).ok());
  cluster.stop_nodes({1});
  ASSERT_TRUE(wait_for_commit(0));
  ASSERT_TRUE(declare_lost(0, 1).ok());
  cluster.start_nodes({1});
  bool was_replica = false;
  EXPECT_TRUE(cluster.run_until(20 * kSecond, [&] {
    was_replica |=
        !list_replica_lps(cluster.get_service(0).get_configuration(), 1)
             .empty();
    return cluster.get_machine(1).set_aside_count > 0;
  }));
  EXPECT_FALSE(was_replica);
}

TEST_F(IdentityTest, AnEmptyNodeDoesNotJoinAClusterWithoutAQuorum) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({4});
  ScriptedDisk& disk = cluster.get_disk(4);
  pb::Genesis genesis = read_genesis(disk, 4).value().value();
  genesis.set_cluster_id(2);
  WriteBatch batch;
  write_genesis(genesis, 4, batch);
  disk.write(std::move(batch), {});
  disk.sync_writes();
  cluster.start_nodes({4});
  replace_machine(3);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), testing::ElementsAre(4));
}

TEST_F(IdentityTest, AOneNodeClusterRefusesAnotherNode) {
  ScriptedCluster& cluster = start_cluster({.node_count = 1});
  cluster.stop_nodes({0});
  Stub& stub = cluster.start_stub(0);
  stub.messenger.register_service<pb::PingRequest, pb::PingReply>(
      [](Peer, auto&, const auto& reply) { reply(pb::PingReply()); });
  EXPECT_TRUE(absl::IsFailedPrecondition(run_command([&](StatusCallback done) {
    check_cluster_joinable(stub.context, std::move(done));
  })));
}

}  // namespace
}  // namespace twinwarp::scripted
