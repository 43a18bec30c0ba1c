// Tests of what primaries do between their recovery and the activation.

#include "cluster/settings.h"
#include "placement/placement.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// The log of LP 5 shares no member with that of LP 0, nor with the voters.
class EpochStartTest : public ClusterFixture {
 protected:
  static constexpr LpIndex kStalledLp = 5;

  EpochStartTest() {
    ClusterOptions options{.node_count = 10};
    options.settings.set_lateness(0);
    start_cluster(options).run_for(kSecond);
  }

  std::uint64_t get_epoch() {
    return get_cluster().get_service(0).get_configuration().epoch();
  }
  // Starts an epoch that is not activated while kStalledLp cannot write.
  void start_stalled_epoch() {
    set_quorum_stalled(kStalledLp, true);
    set_lateness(0);
    get_cluster().run_for(30 * kMillisecond);
  }
  // Sends one reading and its watermark to each LP, each from its own source.
  void submit_watermarks(Time time) {
    for (const LpIndex lp : get_cluster().list_nodes()) {
      submit_batch(lp, {.source = std::to_string(lp),
                        .watermark = time,
                        .readings = {{time, lp}}});
    }
  }
};

TEST_F(EpochStartTest, AReadingIsStoredEarlyButItsVerdictAwaitsTheActivation) {
  ScriptedCluster& cluster = get_cluster();
  const std::uint64_t epoch = get_epoch();
  start_stalled_epoch();
  const auto result = submit_batch(0, {.readings = {{cluster.get_time(), 0}}});
  cluster.run_for(30 * kMillisecond);
  EXPECT_EQ(cluster.get_service(1).get_statistics().unsealed_reading_count, 1);
  EXPECT_FALSE(result->has_value());
  ASSERT_EQ(get_epoch(), epoch);

  set_quorum_stalled(kStalledLp, false);
  EXPECT_EQ(cluster.wait_for_result(result).value().admissions.at(0),
            Admission::kAccepted);
}

TEST_F(EpochStartTest, AnEventReachesAPrimaryThatRecoversLater) {
  ScriptedCluster& cluster = get_cluster();
  cluster.get_machine(kForwardingReceiver).is_paused = true;
  set_lateness(0);
  cluster.run_for(20 * kMillisecond);
  submit_batch(0, {.readings = {{cluster.get_time(), 0, kForwardedSequence}}});
  cluster.run_for(20 * kMillisecond);
  cluster.get_machine(kForwardingReceiver).is_paused = false;
  cluster.run_for(30 * kMillisecond);
  const std::uint64_t epoch = get_epoch();

  ASSERT_TRUE(wait_for_commit(0));
  EXPECT_EQ(get_epoch(), epoch);
  EXPECT_EQ(count_readings(0, 0), 1);
}

TEST_F(EpochStartTest, AnInterruptedRequestIsAccepted) {
  ScriptedCluster& cluster = get_cluster();
  set_quorum_stalled(kStalledLp, true);
  const auto result = submit_batch(
      0, {.readings = {{cluster.get_time() + kSecond, kStalledLp}}});
  cluster.run_for(10 * kMillisecond);
  start_stalled_epoch();
  set_quorum_stalled(kStalledLp, false);
  EXPECT_EQ(cluster.wait_for_result(result).value().admissions.at(0),
            Admission::kAccepted);
}

TEST_F(EpochStartTest, AWatermarkOfAnAbandonedEpochDoesNotCount) {
  ScriptedCluster& cluster = get_cluster();
  ASSERT_TRUE(
      write_batch(2, {.source = "gateway", .watermark = cluster.get_time()})
          .ok());
  const std::uint64_t epoch = get_epoch();
  const IngestBatch batch{.source = "gateway",
                          .watermark = cluster.get_time() + 100 * kMillisecond,
                          .readings = {{cluster.get_time() + kMillisecond, 1}}};
  // Node 2 replaces the primary of LP 1, and stores the reading. The activation
  // waits for the new primary of kStalledLp.
  set_quorum_stalled(kStalledLp, true);
  for (const NodeIndex node : {NodeIndex{1}, kStalledLp})
    cluster.get_machine(node).is_paused = true;
  cluster.get_network().cut_links(1, {2});
  cluster.run_for(200 * kMillisecond);
  submit_batch(2, batch);
  ASSERT_TRUE(cluster.run_until(50 * kMillisecond, [&] {
    return cluster.get_service(4).get_statistics().unsealed_reading_count == 1;
  }));
  cluster.run_for(20 * kMillisecond);
  ASSERT_EQ(get_epoch(), epoch);

  // The next epoch continues the log of node 1, which lacks it.
  for (const NodeIndex node : {NodeIndex{1}, kStalledLp})
    cluster.get_machine(node).is_paused = false;
  cluster.run_for(10 * kMillisecond);
  cluster.stop_nodes({2});
  cluster.run_for(300 * kMillisecond);
  set_quorum_stalled(kStalledLp, false);
  cluster.run_for(kSecond);
  ASSERT_GT(get_epoch(), epoch);
  EXPECT_EQ(write_batch(0, batch).value().admissions.at(0),
            Admission::kAccepted);
}

TEST_F(EpochStartTest, OnlyAChangeOfMembersMakesStatusAwaitTheCopies) {
  start_stalled_epoch();
  EXPECT_EQ(read_status(0).missing_segment_count(), 0);
  get_cluster().run_for(500 * kMillisecond);
  EXPECT_GT(read_status(0).missing_segment_count(), 0);
  set_quorum_stalled(kStalledLp, false);
  ASSERT_TRUE(wait_for_commit(0, kMinute));
  ASSERT_EQ(read_status(0).missing_segment_count(), 0);

  set_quorum_stalled(kStalledLp, true);
  get_cluster().get_service(0).set_drained(1, true, [](const absl::Status&) {});
  get_cluster().run_for(50 * kMillisecond);
  EXPECT_GT(read_status(0).missing_segment_count(), 0);
}

TEST_F(EpochStartTest, APrimaryThatHasYetToReturnIsNoMissingSegment) {
  ScriptedCluster& cluster = get_cluster();
  cluster.stop_nodes({7});
  cluster.run_for(3 * kSecond);
  cluster.start_nodes({7});
  pb::ClusterStatus status;
  ASSERT_TRUE(cluster.run_until(kMinute, [&] {
    status = read_status(0);
    return status.missing_segment_count() == 0 &&
           !list_replica_lps(status.configuration(), 7).empty();
  }));

  EXPECT_THAT(list_primary_lps(status.configuration(), 7), testing::IsEmpty());
  EXPECT_THAT(status.warnings(), testing::ElementsAre(kPrimaryReturnWarning));
  EXPECT_FALSE(status.healthy());
  EXPECT_TRUE(
      cluster.run_until(kMinute, [&] { return read_status(0).healthy(); }));
}

TEST_F(EpochStartTest, OnlyAChangeOfMembersEndsAConfirmedEpoch) {
  ScriptedCluster& cluster = get_cluster();
  const auto confirm_epoch = [&, epoch = get_epoch()] {
    return run_command([&](StatusCallback done) {
      cluster.get_service(9).confirm_epoch(epoch, std::move(done));
    });
  };
  set_lateness(0);
  EXPECT_TRUE(confirm_epoch().ok());
  cluster.stop_nodes({3});
  cluster.start_nodes({3});
  ASSERT_TRUE(wait_for_commit(3));
  EXPECT_FALSE(confirm_epoch().ok());
}

TEST_F(EpochStartTest, NoCallToTheCoordinatorWaitsForItsTimeout) {
  ScriptedCluster& cluster = get_cluster();
  cluster.get_service(0).change_settings({}, [](const auto&) {});
  const std::uint64_t epoch = get_epoch();
  std::vector<Future<Time>> times;
  for (int count = 0; count < 40; ++count) {
    times.push_back(start_future<Time>([&](Callback<Time> done) {
      cluster.get_service(9).issue_input_time(std::move(done));
    }));
    cluster.run_for(kMillisecond);
  }
  cluster.run_for(30 * kMillisecond);
  ASSERT_GT(get_epoch(), epoch);
  for (const Future<Time>& time : times)
    EXPECT_TRUE(time->has_value() && time->value().ok());
}

TEST_F(EpochStartTest, TheFirstCommitNeedsNoAnswerToAWave) {
  ScriptedCluster& cluster = get_cluster();
  submit_watermarks(cluster.get_time());
  cluster.run_for(200 * kMillisecond);
  const std::uint64_t epoch = get_epoch();
  start_stalled_epoch();
  const Time watermark = cluster.get_time();
  submit_watermarks(watermark);
  cluster.run_for(30 * kMillisecond);
  cluster.get_network().cut_links(3, cluster.list_nodes());
  set_quorum_stalled(kStalledLp, false);
  cluster.run_for(40 * kMillisecond);

  EXPECT_GT(get_epoch(), epoch);
  EXPECT_GT(read_commit_point(0).value(), watermark - 10 * kMillisecond);
}

}  // namespace
}  // namespace twinwarp::scripted
