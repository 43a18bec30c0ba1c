#include <array>

#include "consensus/crash_vector.h"
#include "scripted/cluster_fixture.h"
#include "storage/storage_key.h"

namespace twinwarp::scripted {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class RecoveryTest : public ClusterFixture {
 protected:
  // Has a reading for `lp` acknowledged that is 10 s ahead, and so uncommitted.
  // Then stops `stopped_nodes`, of which `old_nodes` lose that reading.
  void stop_with_old_disks(LpIndex lp, const std::vector<NodeIndex>& old_nodes,
                           const std::vector<NodeIndex>& stopped_nodes) {
    ScriptedCluster& cluster = get_cluster();
    // The commit point waits, so that the old disks still look current.
    ASSERT_TRUE(
        write_batch(0, {.source = "gateway", .watermark = cluster.get_time()})
            .ok());
    cluster.run_for(2 * kSecond);
    std::map<NodeIndex, DiskImage> images;
    for (const NodeIndex node : old_nodes)
      images[node] = cluster.get_disk(node).image;
    ASSERT_TRUE(write_reading(0, lp, 10 * kSecond));
    cluster.stop_nodes(stopped_nodes);
    for (const auto& [node, image] : images)
      cluster.get_disk(node).image = image;
  }

  void expect_waiting(NodeIndex node, const std::vector<NodeIndex>& awaited) {
    get_cluster().run_for(kMinute);
    const pb::ClusterStatus status = read_status(node);
    EXPECT_FALSE(status.healthy());
    EXPECT_THAT(status.awaited_nodes(), ::testing::ElementsAreArray(awaited));
    EXPECT_THAT(status.holding_commit(), HasSubstr("declare-lost"));
    EXPECT_FALSE(read_commit_point(node).ok());
  }

  void expect_reading(NodeIndex node, LpIndex lp) {
    ASSERT_TRUE(wait_for_commit(node, 10 * kSecond));
    EXPECT_EQ(count_readings(node, lp), 1);
  }
};

TEST_F(RecoveryTest, ARunningClusterSurvivesTwoLossesByItself) {
  start_cluster();
  stop_with_old_disks(1, {}, {1, 2});
  expect_reading(0, 1);
}

TEST_F(RecoveryTest, AnOldDiskWaitsForTheControlNodesThatBootSlowly) {
  ScriptedCluster& cluster = start_cluster();
  stop_with_old_disks(0, {0}, cluster.list_nodes());
  cluster.start_nodes({0, 3, 4});
  expect_waiting(3, {1, 2});
  cluster.start_nodes({1, 2});
  expect_reading(3, 0);
}

TEST_F(RecoveryTest, TwoOldReplicasWaitForTheThird) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  stop_with_old_disks(5, {5, 6}, cluster.list_nodes());
  cluster.start_nodes({0, 1, 2, 3, 4, 5, 6});
  expect_waiting(3, {7});
  cluster.start_nodes({7});
  expect_reading(3, 5);
}

TEST_F(RecoveryTest, TheStatusStopsNamingAControlNodeThatHasReturned) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes({0, 3, 4, 5});
  cluster.run_for(10 * kSecond);
  EXPECT_THAT(read_status(5).holding_commit(), HasSubstr("nodes [1, 2]"));
  cluster.start_nodes({1});
  cluster.run_for(10 * kSecond);
  EXPECT_THAT(read_status(5).holding_commit(), HasSubstr("nodes [2]"));
}

TEST_F(RecoveryTest, AnElectionTellsAVoterThatItIsSuperseded) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({0, 1});
  // Only node 1, which does not vote, knows an earlier incarnation of node 3.
  pb::VoterReply refusal;
  pb::CrashVector& vector = *refusal.mutable_voter()->mutable_crash_vector();
  vector = create_crash_vector(VoterSet(5));
  vector.mutable_generations(3)->set_counter(cluster.get_time() + kHour);
  cluster.start_stub(1)
      .messenger.register_service<pb::PollRequest, pb::VoterReply>(
          [refusal](Peer, auto&, const auto& reply) { reply(refusal); });
  EXPECT_TRUE(wait_for_commit(2));
}

TEST_F(RecoveryTest, StartsWithALongFailureTimeout) {
  ClusterOptions options;
  options.settings.set_failure_timeout(10 * kSecond);
  start_cluster(options);
  expect_steady_progress(0);
}

TEST_F(RecoveryTest, RoundIntervalDoesNotLimitCatchingUp) {
  ClusterOptions options;
  options.settings.set_round_interval(500 * kMillisecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(10 * kMinute);
  cluster.start_nodes(cluster.list_nodes());
  // The backlog takes 120 rounds, and the wait ends after 20 s.
  EXPECT_TRUE(wait_for_commit(0));
}

TEST_F(RecoveryTest, StatusAndDeclarationsOvertakeTheCallsThatAreRefused) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  stop_with_old_disks(5, {5}, cluster.list_nodes());
  cluster.start_nodes({0, 1, 2, 3, 4, 5, 6});
  cluster.run_for(kMinute);
  const auto queue_refused_calls = [&cluster] {
    for (int count = 0; count < 2000; ++count) {
      cluster.get_service(6).issue_input_time([](const auto&) {});
    }
    cluster.run_for(20 * kMillisecond);
  };
  queue_refused_calls();
  EXPECT_THAT(read_status(6).awaited_nodes(), ElementsAre(7));
  queue_refused_calls();
  EXPECT_TRUE(declare_lost(6, 7).ok());
  expect_reading(3, 5);
}

// Simulator seed 2026991.
TEST_F(RecoveryTest, AnOldReplicaWaitsForEvictedNodesThatStillRun) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  stop_with_old_disks(5, {5}, {5});
  for (const NodeIndex node : {6, 7}) {
    cluster.get_network().cut_links(node, {0, 1, 2, 3, 4, 5});
  }
  cluster.start_nodes({5});
  expect_waiting(3, {6, 7});
  cluster.get_network().heal_links();
  expect_reading(3, 5);
}

TEST_F(RecoveryTest, ALateSwitchDoesNotMoveTheCommitPointBackward) {
  ScriptedCluster& cluster = start_cluster();
  const DiskImage old_image = cluster.get_disk(0).image;
  cluster.run_for(kSecond);
  // The next commit point is chosen by the voters 0, 3 and 4 alone.
  const Time previous = read_commit_point(0).value();
  DiskImage lagging_registers[2];
  for (const NodeIndex node : {1, 2})
    lagging_registers[node - 1] = cluster.get_disk(node).image;
  cluster.run_for(200 * kMillisecond);
  const Time reported = read_commit_point(0).value();
  ASSERT_GT(reported, previous);
  // Voters outside the fastest quorum get it only with the next heartbeat.
  ASSERT_TRUE(cluster.run_until(kSecond, [&] {
    return std::ranges::all_of(std::array{3, 4}, [&](NodeIndex node) {
      return parse_message<pb::VoterState>(cluster.get_disk(node).image["v"])
                 .value()
                 .commit_time() >= reported;
    });
  }));
  cluster.stop_nodes(cluster.list_nodes());
  cluster.get_disk(0).image = old_image;
  for (const NodeIndex node : {1, 2}) {
    cluster.get_disk(node).image["v"] = lagging_registers[node - 1]["v"];
  }
  for (const NodeIndex node : {3, 4}) {
    cluster.get_network().cut_links(node, cluster.list_nodes());
  }
  cluster.start_nodes(cluster.list_nodes());
  expect_waiting(1, {3, 4});
  cluster.get_network().heal_links();
  absl::StatusOr<Time> first = read_commit_point(1);
  if (!first.ok()) first = read_commit_point(1);
  EXPECT_GE(first.value(), reported);
}

// Beyond the fault model.
TEST_F(RecoveryTest, StatusReportsAFutureThatThreeWrongClocksHaveCommitted) {
  ScriptedCluster& cluster = start_cluster();
  for (const Duration clock_error : {kMinute, Duration{0}}) {
    cluster.stop_nodes(cluster.list_nodes());
    for (const NodeIndex node : {0, 1, 2})
      cluster.get_machine(node).clock_error = clock_error;
    cluster.start_nodes(cluster.list_nodes());
    cluster.run_for(5 * kSecond);
  }
  const pb::ClusterStatus status = read_status(3);
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(status.warnings(),
              ::testing::Contains(::testing::HasSubstr("ahead of wall-clock")));
}

// Simulator seeds 256, 905 and 8035.
TEST_F(RecoveryTest, ReadsTheOnlyCurrentCopyAcrossACutLink) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  stop_with_old_disks(5, {5, 6}, cluster.list_nodes());
  cluster.get_network().cut_links(7, {5, 6});
  cluster.start_nodes(cluster.list_nodes());
  expect_reading(3, 5);
}

TEST_F(RecoveryTest, ADeadNodeAndAnOldDiskBehindACutLinkLoseNothing) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  stop_with_old_disks(5, {0}, cluster.list_nodes());
  cluster.get_network().cut_links(0, {5});
  cluster.start_nodes({0, 1, 2, 3, 4, 5});
  expect_waiting(3, {6});
  EXPECT_TRUE(declare_lost(3, 6).ok());
  expect_reading(3, 5);
}

TEST_F(RecoveryTest, ALostControlNodeSetsItsDataAsideWhenItReturns) {
  ScriptedCluster& cluster = start_cluster();
  stop_with_old_disks(0, {0}, cluster.list_nodes());
  cluster.start_nodes({0, 2, 3, 4});
  EXPECT_TRUE(absl::IsFailedPrecondition(declare_lost(3, 2)));
  expect_waiting(3, {1});
  ASSERT_TRUE(declare_lost(3, 1).ok());
  expect_reading(3, 0);
  EXPECT_THAT(read_status(3).lost_nodes(), ElementsAre(1));

  cluster.start_nodes({1});
  cluster.run_for(10 * kSecond);
  EXPECT_EQ(cluster.get_machine(1).set_aside_count, 1);
  EXPECT_THAT(read_status(3).lost_nodes(), IsEmpty());
  EXPECT_EQ(list_members(3, pb::Member::ACTIVE), cluster.list_nodes());

  // The declaration has ended with the repair.
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes({0, 2, 3, 4});
  expect_waiting(3, {1});
}

TEST_F(RecoveryTest, AnEmptyReplacementEndsTheWaitWithoutADeclaration) {
  ScriptedCluster& cluster = start_cluster();
  stop_with_old_disks(0, {0}, cluster.list_nodes());
  cluster.get_disk(1).image.clear();
  cluster.start_nodes(cluster.list_nodes());
  expect_reading(3, 0);
  EXPECT_EQ(cluster.get_machine(1).set_aside_count, 0);
}

TEST_F(RecoveryTest, AnEmptyControlNodeCopiesTheGenesisFromAnyNode) {
  ScriptedCluster& cluster = start_cluster({.node_count = 7});
  stop_with_old_disks(0, {}, cluster.list_nodes());
  cluster.get_disk(2).image.clear();
  cluster.get_network().cut_links(2, {0, 1, 3, 4});
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(20 * kSecond);
  expect_reading(3, 0);
}

TEST_F(RecoveryTest, TwoWrongClocksAtAColdStartCommitNothingEarly) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  for (const NodeIndex node : {0, 1}) {
    cluster.get_machine(node).clock_error = kHour;
    cluster.get_network().cut_links(node, {3, 4});
  }
  cluster.start_nodes(cluster.list_nodes());
  ASSERT_TRUE(wait_for_commit(2, 5 * kSecond));
  EXPECT_LT(read_commit_point(2).value(), cluster.get_time());
}

TEST_F(RecoveryTest, ClocksThatDisagreeAreNamedUntilTheyAreCorrected) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  for (const NodeIndex node : {0, 1, 2}) {
    cluster.get_machine(node).clock_error = (node + 1) * kHour;
  }
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(read_status(3).holding_commit(), HasSubstr("clocks"));
  cluster.get_machine(2).clock_error = 0;
  ASSERT_TRUE(wait_for_commit(3));
  EXPECT_LT(read_commit_point(3).value(), cluster.get_time());
}

TEST_F(RecoveryTest, ALargeTailIsCopiedWithinTheSendQueueLimit) {
  constexpr std::size_t kBudgetBytes = 8 << 20;
  constexpr int kBatchCount = 45;
  constexpr int kBatchSize = 1000;
  ScriptedCluster& cluster =
      start_cluster({.memory_budget_bytes = kBudgetBytes});
  Time time = cluster.get_time() + 20 * kSecond;
  for (int count = 0; count < kBatchCount; ++count) {
    IngestBatch batch;
    while (batch.readings.size() < kBatchSize) {
      batch.readings.push_back({time += 10 * kMicrosecond, 0, 0,
                                Value::from_string(std::string(30, 'x'))});
    }
    ASSERT_TRUE(write_batch(0, batch).ok());
  }
  cluster.stop_nodes({1, 2});
  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_LT(cluster.get_network().get_peak_queued_bytes(), kBudgetBytes / 16);

  // Only the new replicas remain.
  cluster.start_nodes({1, 2});
  cluster.run_for(100 * kMillisecond);
  cluster.stop_nodes({0});
  ASSERT_TRUE(wait_for_commit(3, 21 * kSecond));
  EXPECT_EQ(count_readings(3, 0), kBatchCount * kBatchSize);
}

// Simulator seed 28246.
TEST_F(RecoveryTest, NoStatusShowsHistoryCompleteWhileACopyIsMissing) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(wait_for_commit(0, 2 * kMinute));
  cluster.stop_nodes({3});
  const std::size_t full_size =
      std::exchange(cluster.get_disk(3).image, {}).size();
  ASSERT_GT(full_size, 10);
  ASSERT_TRUE(wait_for_commit(0));
  cluster.start_nodes({3});
  const auto count_segments = [&] {
    return std::ranges::count_if(
        cluster.get_disk(3).image, [](const auto& entry) {
          return entry.first.starts_with(kSegmentPrefix);
        });
  };
  for (const Time end = cluster.get_time() + 5 * kSecond;;) {
    ASSERT_LT(cluster.get_time(), end);
    const pb::ClusterStatus status = read_status(0);
    if (is_participant(status.configuration(), 3) &&
        status.missing_segment_count() == 0) {
      break;
    }
  }
  // Three LPs, each with at least four sealed segments.
  EXPECT_GE(count_segments(), 12);
}

}  // namespace
}  // namespace twinwarp::scripted
