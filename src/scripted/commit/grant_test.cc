#include "commit/grant_issuer.h"
#include "commit/grant_table.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// Every primary has granted granted_time_, and the source "slow" holds the
// commit point at held_time_, which is earlier. The nodes 11 and 12 are the
// parents of node 2.
class GrantTest : public ClusterFixture {
 protected:
  static constexpr Duration kStep = 40 * kMillisecond;
  static constexpr NodeIndex kLeaf = 2;

  GrantTest() {
    ClusterOptions options{.node_count = 13};
    options.settings.set_lateness(0);
    options.settings.set_segment_duration(kStep);
    // A cut of a few steps must not demote a primary.
    options.settings.set_failure_timeout(15 * kStep);
    ScriptedCluster& cluster = start_cluster(options);
    held_time_ = cluster.get_time() + kStep;
    granted_time_ = held_time_ + kStep;
    advance_slow_source(held_time_);
    cluster.run_for(4 * kStep);
    for (const NodeIndex node : cluster.list_nodes()) {
      submit_batch(node, {.source = std::to_string(node),
                          .watermark = granted_time_ + kGrantMargin,
                          .readings = {{granted_time_, node}}});
    }
    cluster.run_for(kStep);
    EXPECT_EQ(read_commit_point(0).value(), held_time_);
  }

  void advance_slow_source(Time watermark) {
    EXPECT_TRUE(
        write_batch(0, {.source = "slow", .watermark = watermark}).ok());
  }

  void set_register_stalled(bool is_stalled) {
    for (const NodeIndex voter : {0, 1, 3}) {
      get_cluster().get_disk(voter).is_stalled = is_stalled;
    }
  }

  Admission wait_for_admission(const Future<IngestResult>& result) {
    return get_cluster().wait_for_result(result).value().admissions.at(0);
  }

  Time held_time_ = 0;
  Time granted_time_ = 0;
};

TEST_F(GrantTest, CommitsWithoutAReportFromAPrimary) {
  get_cluster().get_network().cut_links(kLeaf, {0, 11, 12});
  advance_slow_source(granted_time_);
  get_cluster().run_for(kStep);
  EXPECT_EQ(read_commit_point(0).value(), granted_time_);
}

TEST_F(GrantTest, AdmitsAGrantedTimeThatIsNotCommitted) {
  EXPECT_EQ(wait_for_admission(
                submit_batch(kLeaf, {.readings = {{held_time_ + 1, kLeaf}}})),
            Admission::kAccepted);
  advance_slow_source(granted_time_);
  get_cluster().run_for(2 * kStep);
  EXPECT_EQ(count_readings(0, kLeaf), 2);
}

TEST_F(GrantTest, RefusesATimeThatWasCommittedWithoutItsKnowledge) {
  get_cluster().get_network().cut_links(kLeaf, {11, 12});
  advance_slow_source(granted_time_);
  get_cluster().run_for(kStep);
  EXPECT_EQ(wait_for_admission(
                submit_batch(kLeaf, {.readings = {{held_time_ + 1, kLeaf}}})),
            Admission::kTooLate);
}

TEST_F(GrantTest, RefusesASealedTimeThatNoWaveHasClosed) {
  get_cluster().get_network().cut_links(kLeaf, {11, 12});
  advance_slow_source(granted_time_);
  get_cluster().run_for(kStep);
  ASSERT_EQ(read_commit_point(kLeaf).value(), granted_time_);
  get_cluster().run_for(2 * kStep);
  EXPECT_EQ(wait_for_admission(
                submit_batch(kLeaf, {.readings = {{held_time_ + 1, kLeaf}}})),
            Admission::kTooLate);
}

TEST_F(GrantTest, ARefusalDoesNotWaitForTheNextWave) {
  for (Time time = held_time_ + 1; time < held_time_ + 50; ++time) {
    submit_batch(0, {.source = "slow", .watermark = time});
    get_cluster().run_for(6 * kMillisecond);
    const auto result = submit_batch(kLeaf, {.readings = {{time, kLeaf}}});
    get_cluster().run_for(17 * kMillisecond);
    EXPECT_TRUE(result->has_value());
  }
}

TEST_F(GrantTest, ARevokedGrantWaitsForTheNewReading) {
  set_quorum_stalled(6, true);
  submit_batch(6, {.readings = {{held_time_ + 2, 6}}});
  get_cluster().run_for(kStep);
  advance_slow_source(granted_time_);
  get_cluster().run_for(kStep);
  EXPECT_EQ(read_commit_point(0).value(), held_time_ + 1);
}

TEST_F(GrantTest, AWaveVoidsAGrantThatCannotBeRevoked) {
  const std::uint64_t epoch = read_status(0).configuration().epoch();
  get_cluster().get_network().cut_links(kLeaf, {0});
  set_quorum_stalled(kLeaf, true);
  const auto result =
      submit_batch(kLeaf, {.readings = {{held_time_ + 2, kLeaf}}});
  get_cluster().run_for(6 * kStep);
  for (const NodeIndex node : get_cluster().list_nodes()) {
    if (node == kLeaf) continue;
    submit_batch(node, {.source = std::to_string(node),
                        .watermark = granted_time_,
                        .readings = {{granted_time_ + 1, node}}});
  }
  advance_slow_source(granted_time_);
  get_cluster().run_for(kStep);
  EXPECT_LE(read_commit_point(0).value(), held_time_ + 1);
  set_quorum_stalled(kLeaf, false);
  EXPECT_EQ(wait_for_admission(result), Admission::kAccepted);
  EXPECT_EQ(read_status(0).configuration().epoch(), epoch);
}

TEST_F(GrantTest, RefusesATimeWhoseCommitIsStillBeingWritten) {
  set_register_stalled(true);
  advance_slow_source(granted_time_);
  const auto result = submit_batch(6, {.readings = {{held_time_ + 2, 6}}});
  get_cluster().run_for(kStep);
  EXPECT_FALSE(result->has_value());
  set_register_stalled(false);
  EXPECT_EQ(wait_for_admission(result), Admission::kTooLate);
}

// The source of kLeaf breaks its watermark.
class FirmGrantTest : public GrantTest {
 protected:
  Future<IngestResult> submit_late_reading(Time time) {
    return submit_batch(kLeaf, {.source = std::to_string(kLeaf),
                                .watermark = granted_time_ + kStep,
                                .readings = {{time, kLeaf}}});
  }
};

TEST_F(FirmGrantTest, TheReadingRevokesNothingAndIsRefusedOnceCommitted) {
  const auto result = submit_late_reading(held_time_ + 1);
  get_cluster().run_for(kStep);
  EXPECT_FALSE(result->has_value());
  advance_slow_source(granted_time_);
  EXPECT_EQ(wait_for_admission(result), Admission::kTooLate);
  EXPECT_EQ(count_readings(0, kLeaf), 1);
}

TEST_F(FirmGrantTest, TheReadingIsAdmittedIfCommitDoesNotReachItInTime) {
  EXPECT_EQ(wait_for_admission(submit_late_reading(held_time_ + 1)),
            Admission::kAccepted);
}

TEST_F(FirmGrantTest, TheReadingIsLookedUpAgainAfterItsWait) {
  const auto result = submit_late_reading(held_time_ + 1);
  // Without a source, the same reading revokes the grant.
  const auto copy =
      submit_batch(kLeaf, {.readings = {{held_time_ + 1, kLeaf}}});
  get_cluster().run_for(kStep / 2);
  advance_slow_source(granted_time_);
  EXPECT_THAT(
      (std::vector{wait_for_admission(result), wait_for_admission(copy)}),
      ::testing::UnorderedElementsAre(Admission::kAccepted,
                                      Admission::kDuplicate));
}

TEST_F(FirmGrantTest, AReadingWithinTheMarginNeedsNoCoordinator) {
  get_cluster().get_network().cut_links(kLeaf, {0});
  const auto result = submit_late_reading(granted_time_ + 1);
  EXPECT_EQ(get_cluster().wait_for_result(result, kStep / 2)->admissions.at(0),
            Admission::kAccepted);
}

// The reading arrives with the watermark that it seems to break, which only a
// part of an earlier attempt has brought to this primary.
TEST_F(GrantTest, AnUnpublishedWatermarkProtectsTheReadingsOfARetry) {
  const Time watermark = granted_time_ + kStep;
  const std::string source = std::to_string(kLeaf);
  get_cluster().get_network().cut_links(9, {6});
  submit_batch(9,
               {.source = source,
                .watermark = watermark,
                .readings = {{watermark, kLeaf}, {watermark - kStep / 2, 6}}});
  get_cluster().run_for(kStep / 2);
  const auto result =
      submit_batch(kLeaf, {.source = source,
                           .watermark = watermark,
                           .readings = {{watermark - kStep / 2, kLeaf}}});
  for (const NodeIndex node : get_cluster().list_nodes()) {
    if (node != kLeaf)
      submit_batch(node,
                   {.source = std::to_string(node), .watermark = watermark});
  }
  advance_slow_source(watermark);
  EXPECT_EQ(wait_for_admission(result), Admission::kAccepted);
}

// kSender sends kLeaf an event at a time that kLeaf has granted. Their LPs have
// no replica in common.
class GrantedEventTest : public GrantTest {
 protected:
  static constexpr NodeIndex kSender = 6;
  static_assert(kForwardingReceiver == kLeaf);

  Reading create_forwarded_reading() const {
    return {.time = held_time_ + 2,
            .sensor = kSender,
            .sequence = kForwardedSequence};
  }

  // Returns the time of the event. No source holds the commit point before
  // granted_time_ afterwards.
  Time send_event_and_advance_source() {
    const Reading reading = create_forwarded_reading();
    EXPECT_EQ(
        wait_for_admission(submit_batch(kSender, {.readings = {reading}})),
        Admission::kAccepted);
    get_cluster().run_for(kStep);
    advance_slow_source(granted_time_);
    get_cluster().run_for(kStep);
    return reading.time;
  }
};

TEST_F(GrantedEventTest, CommitWaitsForTheRevocationOfTheReceiversGrant) {
  // kLeaf can neither revoke its grant nor make its new history durable.
  set_quorum_stalled(kLeaf, true);
  get_cluster().get_network().cut_links(kLeaf, {0});
  const Time event_time = send_event_and_advance_source();
  ASSERT_EQ(read_commit_point(0).value(), event_time - 1);

  set_quorum_stalled(kLeaf, false);
  get_cluster().get_network().heal_links();
  get_cluster().run_for(2 * kStep);
  EXPECT_EQ(read_commit_point(0).value(), granted_time_);
}

TEST_F(GrantedEventTest, CommitWaitsForAnEventBatchInFlight) {
  get_cluster().get_network().cut_links(kSender, {kLeaf});
  const Time event_time = send_event_and_advance_source();
  ASSERT_EQ(read_commit_point(0).value(), event_time - 1);

  get_cluster().get_network().heal_links();
  get_cluster().run_for(2 * kStep);
  EXPECT_EQ(read_commit_point(0).value(), granted_time_);
}

TEST_F(GrantedEventTest, TheFirstWaveAfterAnEventBatchCommitsOnlyBeforeIt) {
  get_cluster().get_network().cut_links(kSender, {kLeaf});
  const Reading reading = create_forwarded_reading();
  const auto result = submit_batch(kSender, {.readings = {reading}});
  get_cluster().run_for(5 * kMillisecond);
  advance_slow_source(granted_time_);
  get_cluster().run_for(2 * kStep);
  ASSERT_EQ(wait_for_admission(result), Admission::kAccepted);
  EXPECT_EQ(read_commit_point(0).value(), reading.time - 1);
}

// The parameter is the time in ms from a lost revocation to the grant's use.
class VoidedGrantTest : public GrantTest,
                        public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Delays, VoidedGrantTest,
                         ::testing::Range(60, 240, 10));

TEST_P(VoidedGrantTest, AReadingIsInHistoryOnlyIfItIsAccepted) {
  get_cluster().get_network().cut_links(kLeaf, {0});
  const auto result =
      submit_batch(kLeaf, {.readings = {{held_time_ + 2, kLeaf}}});
  get_cluster().run_for(GetParam() * kMillisecond);
  set_register_stalled(true);
  advance_slow_source(granted_time_);
  get_cluster().run_for(2 * kStep);
  set_register_stalled(false);
  const bool is_accepted = wait_for_admission(result) == Admission::kAccepted;
  get_cluster().get_network().heal_links();
  get_cluster().run_for(4 * kStep);
  EXPECT_EQ(count_readings(0, kLeaf), is_accepted ? 2 : 1);
}

TEST_P(VoidedGrantTest, AGrantThatItsPrimaryCannotReplaceCommitsNoReading) {
  ScriptedCluster& cluster = get_cluster();
  cluster.get_network().cut_links(kLeaf, {0});
  set_quorum_stalled(kLeaf, true);
  const auto result =
      submit_batch(kLeaf, {.readings = {{held_time_ + 2, kLeaf}}});
  cluster.run_for(GetParam() * kMillisecond);
  for (const NodeIndex parent : {11, 12})
    cluster.get_network().cut_lane(kLeaf, parent, Lane::kLive);
  for (const NodeIndex node : cluster.list_nodes()) {
    if (node == kLeaf) continue;
    submit_batch(node, {.source = std::to_string(node),
                        .watermark = granted_time_ + kGrantMargin + 1,
                        .readings = {{granted_time_ + 1, node}}});
  }
  advance_slow_source(granted_time_);
  cluster.run_for(kStep);
  const bool is_committed = read_commit_point(0).value() > held_time_ + 1;
  cluster.get_network().heal_links();
  set_quorum_stalled(kLeaf, false);
  EXPECT_EQ(wait_for_admission(result),
            is_committed ? Admission::kTooLate : Admission::kAccepted);
}

TEST_F(GrantTest, AResendIsStoredAfterTheGrant) {
  const IngestResult result =
      write_batch(
          kLeaf,
          {.readings = {{granted_time_, kLeaf, 0, Value::from_number(1.5)}},
           .resend_options = {.resends_late_states = true}})
          .value();
  ASSERT_EQ(result.resends.size(), 1);
  EXPECT_EQ(result.resends[0].time, granted_time_ + 1);
}

using DrainedGrantTest = ClusterFixture;

// Simulator seed 59 with 20 nodes.
TEST_F(DrainedGrantTest, ANodeWithoutLpsDoesNotGrantForAPrimary) {
  ClusterOptions options{.node_count = 7};
  options.settings.set_lateness(0);
  ScriptedCluster& cluster = start_cluster(options);
  const Time held_time = cluster.get_time() + 2 * kSecond;
  ASSERT_TRUE(set_drained(6, true).ok());
  ASSERT_TRUE(wait_for_commit(0, kSecond));
  ASSERT_TRUE(
      write_batch(0, {.source = "gateway", .watermark = held_time}).ok());
  cluster.run_for(held_time + 100 * kMillisecond - cluster.get_time());
  cluster.get_machine(5).is_paused = true;
  submit_batch(0, {.source = "gateway", .watermark = cluster.get_time()});
  cluster.run_for(50 * kMillisecond);
  EXPECT_EQ(read_commit_point(0).value(), held_time);
}

pb::Grant create_grant(NodeIndex primary, std::uint64_t sequence,
                       std::uint64_t wave, Time time) {
  pb::Grant grant;
  grant.set_primary(primary);
  grant.set_sequence(sequence);
  grant.set_wave(wave);
  grant.set_time(time);
  return grant;
}

TEST(GrantTableTest, NeedsTheNewestGrantOfEveryPrimary) {
  GrantTable table({0, 3});
  table.record_grant(create_grant(0, 1, 1, 30));
  EXPECT_EQ(table.get_granted_time(), kMinTime);
  table.record_grant(create_grant(3, 2, 1, 10));
  table.record_grant(create_grant(3, 1, 1, 20));
  EXPECT_EQ(table.get_granted_time(), 10);
}

TEST(GrantTableTest, IgnoresAGrantThatWasVoidedInFlight) {
  GrantTable table({0});
  table.void_grants(5);
  table.record_grant(create_grant(0, 1, 4, 30));
  EXPECT_EQ(table.get_granted_time(), kMinTime);
  table.record_grant(create_grant(0, 2, 5, 20));
  EXPECT_EQ(table.get_granted_time(), 20);
}

}  // namespace
}  // namespace twinwarp::scripted
