#include "ingest/gate_sources.h"
#include "scripted/source_fixture.h"
#include "sources/source_table.h"

namespace twinwarp::scripted {
namespace {

class HoldFaultTest : public SourceFixture {
 protected:
  absl::Status send_watermark(NodeIndex node, Time watermark) {
    return write_batch(node, {.source = "gateway", .watermark = watermark})
        .status();
  }
  void send_gate_reading(Time time) {
    const auto result = write_batch(2, {.source = "gateway",
                                        .watermark = get_cluster().get_time(),
                                        .readings = {{time, kGateSensor}}});
    ASSERT_EQ(result.value().admissions.at(0), Admission::kAccepted);
  }
  // Delays an edit that starts `lead` before the gate's source loses its hold.
  void start_edit_before_expiry(Duration lead, int round_count,
                                Callback<pb::VersionSwitch> done) {
    ScriptedCluster& cluster = start_cluster({.node_count = 12});
    send_gate_reading(cluster.get_time() + 14 * kSecond);
    cluster.run_for(kCurrentSourceLag + get_default_settings().max_hold() -
                    lead);
    cluster.get_service(0).apply_revision(create_revision(0, "edit"),
                                          std::move(done));
    // Node 1 is no child of the root, so this delays the switch but no wave.
    for (int round = 0; round < round_count; ++round) {
      cluster.get_network().cut_lane(1, 0, Lane::kLive);
      cluster.run_for(80 * kMillisecond);
      cluster.get_network().heal_links();
      cluster.run_for(kMillisecond);
    }
  }
  void expect_one_outage(Duration lead) {
    ASSERT_TRUE(wait_for_commit(2, lead));
    EXPECT_EQ(
        std::ranges::count_if(list_readings(2, kGateSensor), is_outage_reading),
        1);
  }
  // Expects the commit point to stay at `watermark` through a silence.
  void expect_hold(Time watermark) {
    get_cluster().run_for(4 * kSecond);
    EXPECT_EQ(read_commit_point(2).value(), watermark);
  }
};

TEST_F(HoldFaultTest, AFutureWatermarkSurvivesARestartOfAllNodes) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  const Time watermark = cluster.get_time() + 25 * kSecond;
  ASSERT_TRUE(send_watermark(2, watermark).ok());
  cluster.run_for(200 * kMillisecond);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(25 * kSecond);
  expect_hold(watermark);
}

TEST_F(HoldFaultTest, AFutureWatermarkIsDurableWhenItIsAcknowledged) {
  for (const bool has_reading : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    ASSERT_TRUE(send_watermark(2, cluster.get_time() + 3 * kSecond).ok());
    const Time watermark = cluster.get_time() + 25 * kSecond;
    IngestBatch batch{.source = "gateway", .watermark = watermark};
    if (has_reading) batch.readings = {{cluster.get_time() + 4 * kSecond, 1}};
    ASSERT_TRUE(write_batch(2, batch).ok());
    cluster.stop_nodes(cluster.list_nodes());
    cluster.start_nodes(cluster.list_nodes());
    cluster.run_for(25 * kSecond);
    expect_hold(watermark);
  }
}

TEST_F(HoldFaultTest, LowerWatermarksShowAWrongClockOnlyWithALateReading) {
  constexpr Duration kDisorder = 6 * kSecond;
  for (const Duration reading_age : {Duration{0}, kDisorder}) {
    ScriptedCluster& cluster = start_cluster();
    send_heartbeat();
    for (int index = 1; index <= 100; ++index) {
      cluster.run_for(100 * kMillisecond);
      IngestBatch batch{.source = "gateway",
                        .watermark = cluster.get_time() - kDisorder};
      if (index == 30) batch.readings = {{cluster.get_time() - reading_age, 1}};
      ASSERT_TRUE(write_batch(2, batch).ok());
    }
    EXPECT_EQ(read_source_state(), reading_age == 0 ? "behind" : "wrong_clock");
  }
}

TEST_F(HoldFaultTest, AnEpochDoesNotMakeLowerWatermarksAWrongClock) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  ASSERT_TRUE(send_watermark(0, cluster.get_time()).ok());
  const std::uint64_t epoch = read_status(2).configuration().epoch();
  for (int index = 0; index < 20; ++index) {
    if (index == 5)
      cluster.get_service(0).set_drained(5, true, [](const absl::Status&) {});
    cluster.run_for(200 * kMillisecond);
    ASSERT_TRUE(send_watermark(3, cluster.get_time() - 8 * kSecond).ok());
  }
  EXPECT_GT(read_status(2).configuration().epoch(), epoch);
  EXPECT_EQ(read_source_state(), "behind");
}

TEST_F(HoldFaultTest, ALateReadingWithoutAWatermarkShowsAWrongClock) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  cluster.run_for(200 * kMillisecond);
  constexpr Duration kStep = 6 * kSecond;
  const IngestBatch batch{.source = "gateway",
                          .readings = {{cluster.get_time() - kStep, 1}}};
  ASSERT_TRUE(write_batch(3, batch).ok());
  for (int index = 0; index < 15; ++index) {
    cluster.run_for(200 * kMillisecond);
    ASSERT_TRUE(send_watermark(2, cluster.get_time() - kStep).ok());
  }
  EXPECT_EQ(read_source_state(), "wrong_clock");
}

TEST_F(HoldFaultTest, SlowRequestsExcuseAGrowingLagOnlyWithABacklog) {
  for (const bool has_backlog : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    Time watermark = send_heartbeat();
    for (int index = 0; index < 150; ++index) {
      watermark += kMillisecond;
      cluster.get_network().cut_lane(1, 3, Lane::kLive);
      const auto result = submit_batch(
          1, {.source = "gateway",
              .watermark = watermark,
              .readings = {{has_backlog ? watermark : cluster.get_time(), 3}}});
      cluster.run_for(220 * kMillisecond);
      cluster.get_network().heal_links();
      ASSERT_TRUE(cluster.wait_for_result(result).ok());
    }
    EXPECT_EQ(read_source_state(), has_backlog ? "behind" : "expired");
  }
}

TEST_F(HoldFaultTest, AnUnorderedBacklogMayTakeAsLongAsTheClusterWasDown) {
  ScriptedCluster& cluster = start_cluster();
  Time watermark = send_heartbeat();
  cluster.run_for(kSecond);
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(30 * kSecond);
  cluster.start_nodes(cluster.list_nodes());
  cluster.run_for(3 * kSecond);
  const auto send_backlog = [&](Duration duration) {
    for (const Time end = cluster.get_time() + duration;
         cluster.get_time() < end;) {
      ++watermark;
      ASSERT_TRUE(write_batch(2, {.source = "gateway",
                                  .watermark = watermark,
                                  .readings = {{watermark + 5 * kSecond, 3}}})
                      .ok());
      cluster.run_for(500 * kMillisecond);
    }
  };

  send_backlog(30 * kSecond);
  EXPECT_EQ(read_source_state(), "behind");
  send_backlog(30 * kSecond);
  EXPECT_EQ(read_source_state(), "expired");
}

TEST_F(HoldFaultTest, AHoldExpiresDespiteFrequentChangesOfTheCoordinator) {
  for (const bool is_silent : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    Time watermark = send_heartbeat();
    for (int failover_count = 0; failover_count < 10; ++failover_count) {
      const NodeIndex coordinator =
          read_status(2).configuration().coordinator();
      cluster.get_machine(coordinator).is_paused = true;
      cluster.run_for(1500 * kMillisecond);
      cluster.get_machine(coordinator).is_paused = false;
      for (int index = 0; index < 20; ++index) {
        if (!is_silent) {
          ASSERT_TRUE(send_watermark((coordinator + 1) % 5, ++watermark).ok());
        }
        cluster.run_for(200 * kMillisecond);
      }
      ASSERT_NE(read_status(2).configuration().coordinator(), coordinator);
      if (read_source_state() == "expired") break;
    }
    EXPECT_EQ(read_source_state(), "expired") << "is_silent=" << is_silent;
    EXPECT_LT(cluster.get_time() - watermark, 40 * kSecond);
  }
}

// An epoch starts with long timeouts for the backlog. Its first wave shortens
// them, because a source is the cause.
TEST_F(HoldFaultTest, AnEpochBehindAHoldKeepsItsCoordinator) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  send_heartbeat();
  cluster.set_suspended(7, true);
  cluster.run_for(300 * kMillisecond);
  cluster.set_suspended(7, false);
  cluster.run_for(4 * kSecond);
  cluster.stop_nodes({6});
  cluster.run_for(kSecond);
  EXPECT_EQ(read_status(2).configuration().coordinator(), 0);
}

TEST_F(HoldFaultTest, AnEpochRepeatsNoWatermarkFromBeforeTheHold) {
  for (const Duration lead : {kHour, 50 * kSecond}) {
    ScriptedCluster& cluster = start_cluster();
    ASSERT_TRUE(send_watermark(3, cluster.get_time() + lead).ok());
    cluster.run_for(200 * kMillisecond);
    if (lead < kHour) {
      ASSERT_TRUE(close_source().ok());
    }
    const Time watermark = send_heartbeat();
    cluster.stop_nodes({0});
    expect_hold(watermark);
  }
}

TEST_F(HoldFaultTest, AClosedSourceHoldsAgainThroughARestartingNode) {
  // The longer cut exceeds failure_timeout, so the node refuses the request.
  for (const Duration duration : {250 * kMillisecond, 300 * kMillisecond}) {
    ScriptedCluster& cluster = start_cluster();
    send_heartbeat();
    ASSERT_TRUE(close_source().ok());
    cluster.stop_nodes({3});
    cluster.get_network().cut_links(3, {0, 1, 2, 4});
    cluster.start_nodes({3});
    cluster.run_for(10 * kMillisecond);
    const Time watermark = cluster.get_time() + kSecond;
    const IngestBatch batch{.source = "gateway", .watermark = watermark};
    auto result = submit_batch(3, batch);
    cluster.run_for(duration);
    ASSERT_EQ(result->has_value(), duration == 300 * kMillisecond);
    if (result->has_value()) result = submit_batch(3, batch);
    cluster.get_network().heal_links();
    ASSERT_TRUE(cluster.wait_for_result(result).ok() ||
                send_watermark(3, watermark).ok());
    expect_hold(watermark);
  }
}

TEST_F(HoldFaultTest, ARequestInAPausedNodeDoesNotUndoAClose) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  cluster.get_network().cut_links(3, {0, 1, 2, 4});
  const auto result = submit_batch(
      3, {.source = "gateway", .watermark = cluster.get_time() + kSecond});
  cluster.get_machine(3).port.reset_link(0);
  cluster.get_machine(3).is_paused = true;
  ASSERT_TRUE(close_source().ok());
  cluster.get_machine(3).is_paused = false;
  cluster.get_network().heal_links();
  cluster.run_for(3 * kSecond);
  EXPECT_TRUE(result->has_value());
  EXPECT_EQ(read_source_state(), "");
}

TEST_F(HoldFaultTest, ARequestFromBeforeACloseDoesNotAdvanceTheNextHold) {
  // Node 3 needs no registration if it got the first watermark.
  for (const NodeIndex first_node : {2, 3}) {
    ScriptedCluster& cluster = start_cluster();
    const Time future_time = cluster.get_time() + 30 * kSecond;
    ASSERT_TRUE(send_watermark(first_node, future_time - 1).ok());
    cluster.get_network().cut_links(3, {0, 1, 2, 4});
    submit_batch(3, {.source = "gateway",
                     .watermark = future_time,
                     .readings = {{future_time, 1}}});
    cluster.run_for(kSecond);
    ASSERT_TRUE(close_source().ok());
    const Time watermark = send_heartbeat();
    cluster.get_network().heal_links();
    expect_hold(watermark);
  }
}

TEST_F(HoldFaultTest, ARepeatedRequestDoesNotUndoACloseAfterAFailover) {
  ScriptedCluster& cluster = start_cluster();
  const Time watermark = cluster.get_time() + 2 * kSecond;
  ASSERT_TRUE(send_watermark(2, watermark).ok());
  ASSERT_TRUE(close_source().ok());
  cluster.stop_nodes({0});
  cluster.run_for(2 * kSecond);
  ASSERT_TRUE(send_watermark(3, watermark).ok());
  EXPECT_EQ(read_source_state(), "");
}

TEST_F(HoldFaultTest, AReturningCoordinatorListsNoClosedSource) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  for (const NodeIndex coordinator : {0, 1, 2}) {
    cluster.get_machine(coordinator).is_paused = true;
    cluster.run_for(2 * kSecond);
    cluster.get_machine(coordinator).is_paused = false;
    cluster.run_for(3 * kSecond);
    ASSERT_TRUE(close_source().ok());
  }
  // Node 0 is elected again, and its recovery waits for node 4.
  cluster.stop_nodes({3});
  cluster.get_machine(4).is_paused = true;
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(read_source_state(), "");
    cluster.run_for(10 * kMillisecond);
  }
}

TEST_F(HoldFaultTest, ANodeThatMissedAnExpiryRegistersTheSourceAgain) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(send_watermark(3, cluster.get_time()).ok());
  cluster.run_for(kCurrentSourceLag + get_default_settings().max_hold() -
                  50 * kMillisecond);
  cluster.get_network().cut_lane(0, 3, Lane::kLive);
  cluster.run_for(150 * kMillisecond);
  ASSERT_EQ(read_source_state(), "expired");
  const Time watermark = cluster.get_time();
  const auto result =
      submit_batch(3, {.source = "gateway", .watermark = watermark});
  cluster.get_network().heal_links();
  ASSERT_TRUE(cluster.wait_for_result(result).ok());
  expect_hold(watermark);
}

TEST_F(HoldFaultTest, ARequestThatWaitedInACutOffNodeRegistersTheSourceAgain) {
  for (const bool has_reading : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    ASSERT_TRUE(send_watermark(3, cluster.get_time()).ok());
    cluster.get_network().cut_links(3, {0, 1, 2, 4});
    cluster.run_for(3 * kSecond);
    while (read_source_state() != "expired") {
      ASSERT_FALSE(send_watermark(3, cluster.get_time()).ok());
    }
    const Time watermark = cluster.get_time() + kSecond;
    IngestBatch batch{.source = "gateway", .watermark = watermark};
    if (has_reading) batch.readings = {{watermark + kSecond, 1}};
    const auto result = submit_batch(3, batch);
    cluster.get_network().heal_links();
    ASSERT_TRUE(cluster.wait_for_result(result).ok());
    expect_hold(watermark);
  }
}

TEST_F(HoldFaultTest, CommitContinuesWhileSourcesRegister) {
  ScriptedCluster& cluster = start_cluster();
  for (int index = 0; index < 1500; ++index) {
    submit_batch(index % 5, {.source = std::to_string(index),
                             .watermark = cluster.get_time() + 50 * kSecond});
    cluster.run_for(kMillisecond);
  }
  EXPECT_GT(cluster.get_service(0).get_statistics().commit_point,
            cluster.get_time() - 2 * kSecond);
}

TEST_F(HoldFaultTest, ANodeThatIsCutOffWithItsParentAcknowledgesNoWatermark) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(set_drained(4, true).ok());
  cluster.run_for(5 * kSecond);
  ASSERT_TRUE(send_watermark(4, cluster.get_time()).ok());
  for (const NodeIndex node : {0, 4})
    cluster.get_network().cut_links(node, {1, 2, 3});
  const Time deadline = cluster.get_time() + 7 * kSecond;
  while (cluster.get_time() < deadline &&
         send_watermark(4, cluster.get_time()).ok()) {
    cluster.run_for(100 * kMillisecond);
  }
  EXPECT_LT(cluster.get_time(), deadline);
}

TEST_F(HoldFaultTest, AGateKeepsItsSourceIfThePrimaryCrashesAfterTheReply) {
  for (const bool is_power_loss : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    send_gate_reading(cluster.get_time());
    cluster.stop_nodes(is_power_loss ? cluster.list_nodes()
                                     : std::vector<NodeIndex>{3});
    if (is_power_loss) cluster.start_nodes(cluster.list_nodes());
    expect_one_outage(kSecond);
  }
}

TEST_F(HoldFaultTest, APrimaryWithAnEmptyOrOldDiskLogsAPendingOutage) {
  for (const bool is_empty : {true, false}) {
    SCOPED_TRACE(is_empty ? "empty disk" : "old disk");
    ScriptedCluster& cluster = start_cluster();
    ASSERT_TRUE(write_reading(2, kGateSensor));
    const DiskImage old_image = cluster.get_disk(3).image;
    cluster.run_for(kSecond);
    send_gate_reading(cluster.get_time());
    ASSERT_TRUE(close_source().ok());
    cluster.stop_nodes(cluster.list_nodes());
    cluster.get_disk(3).image = is_empty ? DiskImage{} : old_image;
    cluster.run_for(kSecond);
    cluster.start_nodes(cluster.list_nodes());
    expect_one_outage(kSecond);
  }
}

TEST_F(HoldFaultTest, ANewMemberThatBecomesThePrimaryAtOnceLogsAnOutage) {
  // The delay shifts the join against the periodic transfer of all bindings.
  for (Duration delay = 0; delay < 250 * kMillisecond;
       delay += 50 * kMillisecond) {
    SCOPED_TRACE(delay);
    ScriptedCluster& cluster = start_cluster({.node_count = 12});
    const std::vector<NodeIndex> backups = {4, 5};
    const auto wait_for_member_count = [&](std::size_t count) {
      return cluster.run_until(20 * kSecond, [&] {
        return list_members(0, pb::Member::ACTIVE).size() == count;
      });
    };
    send_gate_reading(cluster.get_time());
    cluster.stop_nodes(backups);
    for (const NodeIndex node : backups) cluster.get_disk(node).image.clear();
    ASSERT_TRUE(wait_for_member_count(10));
    cluster.run_for(delay);
    cluster.start_nodes(backups);
    ASSERT_TRUE(wait_for_member_count(12));
    cluster.run_for(20 * kMillisecond);
    ASSERT_TRUE(close_source().ok());
    cluster.stop_nodes({3});
    expect_one_outage(kSecond);
  }
}

TEST_F(HoldFaultTest, ALostHoldIsLoggedAfterAnOutdatedResendOfBadQuality) {
  start_cluster();
  const Reading late{read_commit_point(2).value(), kGateSensor, 0,
                     Value::from_bad_quality()};
  ASSERT_TRUE(send_watermark(2, late.time).ok());
  const auto result = write_batch(
      2, {.readings = {late}, .resend_options = {.resends_late_states = true}});
  send_gate_reading(result.value().resends.at(0).time);
  EXPECT_EQ(write_batch(2, {.readings = {late},
                            .resend_options = {.resends_late_states = true}})
                .value()
                .resends.at(0)
                .time,
            result->resends.at(0).time);
  expect_one_outage(kSecond);
}

TEST_F(HoldFaultTest, AHoldThatIsLostDuringAnEditIsLogged) {
  // The hold expires under the admission limit of one of these edits.
  for (Duration lead = 100 * kMillisecond; lead <= 500 * kMillisecond;
       lead += 100 * kMillisecond) {
    SCOPED_TRACE(lead);
    start_edit_before_expiry(
        lead, 8, [](const absl::StatusOr<pb::VersionSwitch>& chosen) {
          EXPECT_TRUE(chosen.ok());
        });
    expect_one_outage(3 * kSecond);
  }
}

TEST_F(HoldFaultTest, AHoldThatIsLostDuringAnEditIsLoggedAfterAFailover) {
  bool is_logged = true;
  for (const Duration lead_milliseconds : {300, 250, 350, 200, 400}) {
    for (int round_count = 5; is_logged && round_count <= 7; ++round_count) {
      start_edit_before_expiry(lead_milliseconds * kMillisecond, round_count,
                               [](const absl::StatusOr<pb::VersionSwitch>&) {});
      get_cluster().stop_nodes({0});
      ASSERT_TRUE(wait_for_commit(2, 20 * kSecond));
      is_logged =
          std::ranges::any_of(list_readings(2, kGateSensor), is_outage_reading);
    }
  }
  EXPECT_TRUE(is_logged);
}

// The clocks of node 0 jump while no other node has a steady time.
class HoldClockJumpTest : public SourceFixture {
 protected:
  static constexpr Duration kMaxHold = 2 * kSecond;

  void SetUp() override {
    ClusterOptions options{.node_count = 6};
    options.settings.set_max_hold(kMaxHold);
    start_cluster(options);
    send_heartbeat();
  }
  bool knows_time(NodeIndex node) {
    return get_cluster().get_service(node).get_cluster_time().ok();
  }
  // The health check waits for node 5, which delays the first directive.
  void advance_clocks_before_first_directive() {
    ScriptedCluster& cluster = get_cluster();
    ASSERT_TRUE(cluster.run_until(10 * kSecond, [&] { return knows_time(0); }));
    cluster.get_machine(0).clock_error = 10 * kMinute;
    cluster.get_machine(0).monotonic_clock_error = 10 * kMinute;
    cluster.run_for(200 * kMillisecond);
    cluster.start_nodes({5});
  }
  // Expects max_hold to count from `retry_duration` after node 2 accepts
  // requests.
  void expect_hold_after_synchronization(Duration timeout,
                                         Duration retry_duration) {
    ScriptedCluster& cluster = get_cluster();
    ASSERT_FALSE(knows_time(2));
    ASSERT_TRUE(cluster.run_until(timeout, [&] { return knows_time(2); }));
    cluster.run_for(retry_duration + kMaxHold / 2);
    EXPECT_EQ(read_source_state(), "behind");
    cluster.run_for(kMaxHold);
    EXPECT_EQ(read_source_state(), "expired");
  }
};

TEST_F(HoldClockJumpTest, AHoldSurvivesAClockJumpOfARestartedCoordinator) {
  ScriptedCluster& cluster = get_cluster();
  cluster.stop_nodes(cluster.list_nodes());
  cluster.run_for(10 * kSecond);
  cluster.start_nodes({0, 1, 2, 3, 4});
  advance_clocks_before_first_directive();
  expect_hold_after_synchronization(kSecond, /*retry_duration=*/0);
}

// Node 0 has no cold start, so three agreeing wall-clocks do not correct it.
TEST_F(HoldClockJumpTest, AHoldSurvivesWhileRestartedNodesLackTheTime) {
  ScriptedCluster& cluster = get_cluster();
  cluster.stop_nodes({1, 2, 3, 4, 5});
  cluster.run_for(10 * kSecond);
  cluster.start_nodes({1, 2, 3, 4});
  advance_clocks_before_first_directive();
  cluster.run_for(kSecond);
  expect_hold_after_synchronization(10 * kSecond, kClientRetryDuration);
}

TEST_F(HoldFaultTest, APausedPrimaryAdmitsAReadingThatPrecededTheWaves) {
  ScriptedCluster& cluster = start_cluster();
  cluster.run_for(2 * kSecond);
  cluster.get_machine(3).is_paused = true;
  cluster.get_network().cut_links(3, {0, 1, 2, 4});
  const auto result = submit_batch(
      1, {.readings = {{cluster.get_time() - 900 * kMillisecond, 3}}});
  cluster.run_for(250 * kMillisecond);
  cluster.get_machine(3).is_paused = false;
  cluster.get_network().heal_links();
  EXPECT_EQ(cluster.wait_for_result(result).value().admissions.at(0),
            Admission::kAccepted);
}

}  // namespace
}  // namespace twinwarp::scripted
