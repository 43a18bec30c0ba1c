#include "cluster/control.pb.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

using MembershipTest = ClusterFixture;

TEST_F(MembershipTest, ACoordinatorThatIsCutOffAnswersNoCommitPointRead) {
  start_cluster().get_network().cut_links(0, {1, 2, 3, 4});
  EXPECT_TRUE(absl::IsUnavailable(read_commit_point(0).status()));
}

// Simulator seed 4047995.
TEST_F(MembershipTest, ThreeConnectedNodesContinueUnderAnyTwoPartialCuts) {
  // Node 0 coordinates. Each faulty node is cut from the peers in its mask.
  for (const auto& [first, second] : {std::pair(0U, 4U), std::pair(1U, 2U)}) {
    for (const unsigned first_mask : {0b01010U, 0b01000U, 0b11001U}) {
      for (const unsigned second_mask : {0b00100U, 0b01001U, 0b01110U}) {
        SCOPED_TRACE(::testing::Message() << "first=" << first << " masks="
                                          << first_mask << "," << second_mask);
        ScriptedCluster& cluster = start_cluster();
        for (const NodeIndex peer : cluster.list_nodes()) {
          if ((first_mask >> peer & 1U) != 0)
            cluster.get_network().cut_links(first, {peer});
          if ((second_mask >> peer & 1U) != 0)
            cluster.get_network().cut_links(second, {peer});
        }
        cluster.run_for(10 * kSecond);
        const std::vector<NodeIndex> nodes = cluster.list_nodes();
        const auto member = std::ranges::find_if(nodes, [&](NodeIndex node) {
          return cluster.get_service(node).get_statistics().commit_point >
                 cluster.get_time() - 2 * kSecond;
        });
        ASSERT_NE(member, nodes.end());
        expect_steady_progress(*member);
      }
    }
  }
}

TEST_F(MembershipTest, TwoPartialCutsAndAFullDiskLeaveTheOtherNodesActive) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_disk(4).is_full = true;
  cluster.get_network().cut_links(0, {1, 3});
  cluster.get_network().cut_links(4, {2});
  expect_steady_progress(1);
  EXPECT_THAT(list_members(1, pb::Member::ACTIVE), ElementsAre(0, 1, 2, 3));
}

// Simulator seed 23164.
TEST_F(MembershipTest, AReportAboutTheLinkToTheCoordinatorIsRelayed) {
  // Node 3 is a child of node 13, which does not suspect it.
  ScriptedCluster& cluster = start_cluster({.node_count = 14});
  cluster.get_network().cut_links(3, {0, 4});
  expect_steady_progress(7);
  EXPECT_THAT(list_members(7, pb::Member::EVICTED), IsEmpty());
}

// Simulator seed 100721.
TEST_F(MembershipTest, TheDegradedEndOfACutLinkIsRelieved) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({4});
  cluster.get_disk(1).is_full = true;
  cluster.get_network().cut_links(1, {2});
  expect_steady_progress(0);
  EXPECT_THAT(list_members(0, pb::Member::ACTIVE), ElementsAre(0, 2, 3));
}

// Simulator seed 1013725.
TEST_F(MembershipTest, CutLinksAreRelayedUntilTheyHeal) {
  ScriptedCluster& cluster = start_cluster({.node_count = 12});
  cluster.get_network().cut_links(5, {3, 4, 6, 7, 8, 9});
  expect_steady_progress(0);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());
  EXPECT_THAT(read_status(0).warnings(), Contains(HasSubstr("only through")));

  const std::uint64_t epoch = read_status(0).configuration().epoch();
  cluster.get_network().heal_links();
  cluster.run_for(5 * kSecond);
  EXPECT_THAT(read_status(0).warnings(), IsEmpty());
  EXPECT_EQ(read_status(0).configuration().epoch(), epoch);
}

// Simulator seeds 20877 and 22891.
TEST_F(MembershipTest, ACoordinatorThatReachesOnlyItsQuorumEvictsNobody) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  cluster.get_network().cut_links(0, {5, 6, 7});
  expect_steady_progress(6);
  EXPECT_THAT(list_members(6, pb::Member::EVICTED), IsEmpty());
}

TEST_F(MembershipTest, NoNodeHasOverTwiceItsShareAfterEightNeighborsFail) {
  ScriptedCluster& cluster = start_cluster({.node_count = 24});
  for (NodeIndex failed = 8; failed < 16; ++failed) {
    cluster.stop_nodes({failed});
    ASSERT_TRUE(wait_for_commit(0, kSecond));
    const pb::Configuration& configuration =
        cluster.get_service(0).get_configuration();
    for (const NodeIndex node : cluster.list_nodes()) {
      EXPECT_LE(list_primary_lps(configuration, node).size(),
                2 * 24 / (31 - failed))
          << "failed=" << failed << " node=" << node;
    }
  }
}

// Simulator seed 7350003 with zones.
TEST_F(MembershipTest, RepeatedReportsDoNotProlongAHealthCheck) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  const pb::Configuration& configuration =
      cluster.get_service(6).get_configuration();
  const std::uint64_t epoch = configuration.epoch();
  pb::FailureReport report;
  report.set_epoch(epoch);
  for (NodeIndex step = 0; step < 100; ++step) {
    report.clear_suspects();
    report.add_suspects(1 + step % 7);
    cluster.get_service(7).get_messenger().call_peer<pb::Empty>(
        0, Lane::kLive, report, kSecond, [](const auto&) {});
    cluster.run_for(kMillisecond);
  }
  EXPECT_GT(configuration.epoch(), epoch);
}

// Simulator seed 3036.
TEST_F(MembershipTest, ANodeThatCrashesAtEachWriteDoesNotStopTheCluster) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  cluster.get_machine(5).crashes_on_write = true;
  cluster.run_for(kSecond);
  for (int count = 0; count < 5; ++count)
    EXPECT_TRUE(wait_for_commit(0, kSecond));
}

// Simulator seed 2349.
TEST_F(MembershipTest, RecoveredNodesGiveTheirReliefToADegradedOne) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  for (const NodeIndex node : {5, 6}) cluster.get_disk(node).is_full = true;
  cluster.run_for(2 * kSecond);
  ASSERT_THAT(list_members(0, pb::Member::RELIEVED), ElementsAre(5, 6));
  for (const NodeIndex node : {5, 6}) cluster.get_disk(node).is_full = false;
  cluster.get_disk(3).is_full = true;
  cluster.run_for(2 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::RELIEVED), Contains(3));
  EXPECT_TRUE(write_reading(0, 3));
}

TEST_F(MembershipTest, AReplacementIsNotRelieved) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  cluster.get_disk(6).is_full = true;
  cluster.run_for(2 * kSecond);
  ASSERT_THAT(list_members(0, pb::Member::RELIEVED), ElementsAre(6));
  cluster.stop_nodes({6});
  cluster.get_disk(6).is_full = false;
  cluster.get_disk(6).image.clear();
  cluster.start_nodes({6});
  cluster.run_for(5 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::ACTIVE), Contains(6));
}

TEST_F(MembershipTest, ACrashLoopWithEmptyDisksGetsLongerQuarantines) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  for (int count = 0; count < 20; ++count) {
    cluster.stop_nodes({6});
    cluster.get_disk(6).image.clear();
    cluster.run_for(200 * kMillisecond);
    cluster.start_nodes({6});
    cluster.run_for(600 * kMillisecond);
  }
  EXPECT_LE(read_status(0).eviction_count(), 6);
}

TEST_F(MembershipTest, AReliefEndsOnTimeUnderAnotherCoordinator) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  cluster.get_disk(6).is_full = true;
  cluster.run_for(kSecond);
  cluster.get_disk(6).is_full = false;
  cluster.run_for(10 * kSecond);
  cluster.stop_nodes({0});
  cluster.run_for(2 * kSecond);
  ASSERT_THAT(list_members(1, pb::Member::RELIEVED), ElementsAre(6));
  cluster.run_for(4 * kSecond);
  EXPECT_THAT(list_members(1, pb::Member::RELIEVED), IsEmpty());
}

TEST_F(MembershipTest, ANodeThatMissedAShorterFailureTimeoutRejoins) {
  ClusterOptions options{.node_count = 7};
  options.settings.set_failure_timeout(10 * kMinute);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.get_network().cut_links(6, {0, 1, 2, 3, 4, 5});
  pb::SettingsChange change;
  change.set_failure_timeout(300 * kMillisecond);
  start_future<pb::Settings>([&](const auto& done) {
    cluster.get_service(0).change_settings(change, done);
  });
  cluster.run_for(4 * kSecond);
  ASSERT_THAT(list_members(0, pb::Member::EVICTED), ElementsAre(6));
  cluster.get_network().fail_cut_links();
  cluster.get_network().heal_links();
  cluster.run_for(12 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::EVICTED), IsEmpty());
}

TEST_F(MembershipTest, AStalledDiskIsRelievedOnBusyMachines) {
  ScriptedCluster& cluster = start_cluster();
  const auto run_throttled = [&](Duration duration) {
    for (const Time end = cluster.get_time() + duration;
         cluster.get_time() < end;) {
      for (const bool is_suspended : {true, false}) {
        for (const NodeIndex node : cluster.list_nodes())
          cluster.set_suspended(node, is_suspended);
        cluster.run_for((is_suspended ? 50 : 35) * kMillisecond);
      }
    }
  };
  run_throttled(4 * kSecond);
  cluster.get_disk(3).is_stalled = true;
  run_throttled(6 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::RELIEVED), ElementsAre(3));
}

// Simulator seed 44669.
TEST_F(MembershipTest, ADegradedNodeIsTheLastReserve) {
  ScriptedCluster& cluster = start_cluster();
  for (const NodeIndex node : {1, 2}) cluster.get_disk(node).is_full = true;
  cluster.run_for(2 * kSecond);
  cluster.get_disk(2).is_full = false;
  cluster.run_for(kSecond);
  cluster.stop_nodes({4});
  cluster.run_for(2 * kSecond);
  EXPECT_THAT(list_members(0, pb::Member::ACTIVE), ElementsAre(0, 2, 3));
}

}  // namespace
}  // namespace twinwarp::scripted
