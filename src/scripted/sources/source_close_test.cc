// Tests of a source's close that is concurrent with its watermarks.

#include "placement/placement.h"
#include "scripted/source_fixture.h"

namespace twinwarp::scripted {
namespace {

class SourceCloseTest : public SourceFixture {
 protected:
  ScriptedCluster& start_cluster_without_evictions() {
    ClusterOptions options;
    options.settings.set_failure_timeout(5 * kSecond);
    return start_cluster(options);
  }

  // Returns once node 3 has its fence. Its close waits until the links heal.
  Future<bool> start_delayed_close() {
    ScriptedCluster& cluster = get_cluster();
    const auto check_count = std::make_shared<int>(0);
    const auto check_awaited = [&cluster, check_count] {
      if (++*check_count > 1) return absl::UnavailableError("abandoned");
      cluster.get_network().cut_lane(3, 0, Lane::kLive);
      return absl::OkStatus();
    };
    auto is_closed = start_future<bool>([&](const Callback<bool>& done) {
      cluster.get_service(3).close_source(
          "gateway", [done](const absl::Status& status) { done(status.ok()); },
          check_awaited);
    });
    EXPECT_TRUE(cluster.run_until(kSecond, [&] { return *check_count > 0; }));
    cluster.run_for(100 * kMillisecond);
    return is_closed;
  }
};

TEST_F(SourceCloseTest, AnAbandonedCloseDoesNotEndTheHoldOfALaterWatermark) {
  for (const bool was_holding : {false, true}) {
    ScriptedCluster& cluster = start_cluster_without_evictions();
    if (was_holding) send_heartbeat();
    start_delayed_close();
    const Time watermark = send_heartbeat();
    cluster.get_network().heal_links();
    cluster.run_for(4 * kSecond);
    EXPECT_EQ(read_commit_point(2).value(), watermark);
  }
}

TEST_F(SourceCloseTest, ANodeThatMissedACloseStartsTheNextHoldOnceItRejoins) {
  ScriptedCluster& cluster = start_cluster();
  IngestBatch batch{.source = "gateway", .watermark = cluster.get_time()};
  ASSERT_TRUE(write_batch(3, batch).ok());
  cluster.get_network().cut_links(3, {0, 1, 2, 4});
  cluster.run_for(kSecond);
  ASSERT_TRUE(close_source().ok());
  cluster.run_for(kSecond);
  batch.watermark = cluster.get_time();
  ASSERT_TRUE(absl::IsUnavailable(write_batch(3, batch).status()));
  // This one arrives before the node has learned of the close.
  const auto result = submit_batch(3, batch);
  cluster.get_network().heal_links();
  ASSERT_TRUE(cluster.wait_for_result(result).ok());
  cluster.run_for(4 * kSecond);
  EXPECT_EQ(read_commit_point(2).value(), batch.watermark);
}

TEST_F(SourceCloseTest, AnEvictedNodeAcknowledgesNoWatermarkWithoutAHold) {
  // A coordinator without LPs keeps its connection, and so its old waves
  // arrive.
  for (const bool is_coordinator_drained : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    if (is_coordinator_drained) {
      ASSERT_TRUE(set_drained(0, true).ok());
      cluster.run_for(2 * kSecond);
    }
    IngestBatch batch{.source = "gateway", .watermark = cluster.get_time()};
    ASSERT_TRUE(write_batch(3, batch).ok());
    cluster.get_network().cut_links(3, {0, 1, 2, 4});
    ASSERT_TRUE(cluster.run_until(kEvictionTimeout + 100 * kMillisecond, [&] {
      return !is_participant(cluster.get_service(2).get_configuration(), 3);
    }));
    const Time eviction_time = cluster.get_time();
    ASSERT_TRUE(close_source().ok());
    EXPECT_LT(cluster.get_time() - eviction_time, kSecond);
    batch.watermark = cluster.get_time();
    const auto result = submit_batch(3, batch);
    cluster.get_network().heal_links();
    ASSERT_TRUE(cluster.wait_for_result(result).ok());
    cluster.run_for(4 * kSecond);
    EXPECT_EQ(read_commit_point(2).value(), batch.watermark);
  }
}

TEST_F(SourceCloseTest, ANodeThatWasPausedDuringACloseStartsTheNextHold) {
  ScriptedCluster& cluster = start_cluster();
  IngestBatch batch{.source = "gateway", .watermark = cluster.get_time()};
  ASSERT_TRUE(write_batch(3, batch).ok());
  // A paused machine still handles messages, and so would see no suspension.
  cluster.get_network().cut_links(3, {0, 1, 2, 4});
  cluster.get_machine(3).is_paused = true;
  cluster.run_for(kSecond);
  ASSERT_TRUE(close_source().ok());
  cluster.get_network().heal_links();
  cluster.get_machine(3).is_paused = false;
  for (int attempt = 0; attempt < 20; ++attempt) {
    batch.watermark = cluster.get_time();
    if (write_batch(3, batch).ok()) break;
    cluster.run_for(100 * kMillisecond);
  }
  cluster.run_for(4 * kSecond);
  EXPECT_EQ(read_commit_point(2).value(), batch.watermark);
}

TEST_F(SourceCloseTest, ANodeWhosePauseDelaysItsTimeoutsStartsTheNextHold) {
  ClusterOptions options;
  options.settings.set_failure_timeout(kSecond);
  ScriptedCluster& cluster = start_cluster(options);
  IngestBatch batch{.source = "gateway", .watermark = cluster.get_time()};
  ASSERT_TRUE(write_batch(3, batch).ok());
  cluster.get_network().cut_links(3, {0, 1, 2, 4});
  cluster.get_machine(3).is_paused = true;
  // After 1.5 s, the node would not know the cluster's time.
  cluster.run_for(1400 * kMillisecond);
  cluster.get_machine(3).is_paused = false;
  ASSERT_TRUE(close_source().ok());
  batch.watermark = cluster.get_time();
  const auto result = submit_batch(3, batch);
  cluster.get_network().heal_links();
  ASSERT_TRUE(cluster.wait_for_result(result).ok());
  cluster.run_for(4 * kSecond);
  EXPECT_EQ(read_commit_point(2).value(), batch.watermark);
}

TEST_F(SourceCloseTest, AWatermarkHoldsIfAnAbandonedCloseOvertakesIt) {
  for (int delay_ms = 0; delay_ms < 6; ++delay_ms) {
    SCOPED_TRACE(delay_ms);
    ScriptedCluster& cluster = start_cluster_without_evictions();
    send_heartbeat();
    start_delayed_close();
    cluster.get_network().heal_links();
    cluster.run_for(delay_ms * kMillisecond);
    const Time watermark = send_heartbeat();
    cluster.run_for(2 * kSecond);
    EXPECT_EQ(read_commit_point(2).value(), watermark);
  }
}

TEST_F(SourceCloseTest, ARepeatedWatermarkDoesNotSupersedeAClose) {
  ScriptedCluster& cluster = start_cluster_without_evictions();
  const Time watermark = send_heartbeat();
  const auto is_closed = start_delayed_close();
  const auto repeat =
      submit_batch(2, {.source = "gateway", .watermark = watermark});
  cluster.run_for(100 * kMillisecond);
  cluster.get_network().heal_links();
  EXPECT_TRUE(cluster.wait_for_result(is_closed).value());
  EXPECT_TRUE(cluster.wait_for_result(repeat).ok());
  EXPECT_EQ(read_source_state(), "");
}

TEST_F(SourceCloseTest, AWatermarkFromBeforeAFailoverDoesNotRestoreTheHold) {
  for (const bool reports_again : {false, true}) {
    ScriptedCluster& cluster = start_cluster();
    const IngestBatch repeat{.source = "gateway",
                             .watermark = send_heartbeat()};
    cluster.run_for(50 * kMillisecond);
    send_heartbeat();
    cluster.run_for(50 * kMillisecond);
    cluster.get_network().cut_links(0, {1, 2, 3, 4});
    ASSERT_TRUE(read_commit_point(2).ok());
    cluster.get_network().heal_links();
    if (reports_again) send_heartbeat();
    ASSERT_TRUE(close_source().ok());
    ASSERT_LT(cluster.get_time() - *repeat.watermark, kCurrentSourceLag);
    write_batch(2, repeat).IgnoreError();
    EXPECT_EQ(read_source_state(), "");
    send_heartbeat();
    EXPECT_EQ(read_source_state(), "current");
  }
}

TEST_F(SourceCloseTest, ALowerWatermarkHoldsOnceAnAbandonedCloseHasExpired) {
  ScriptedCluster& cluster = start_cluster();
  const Time watermark = send_heartbeat();
  ASSERT_FALSE(run_command([&](StatusCallback done) {
                 cluster.get_service(3).close_source(
                     "gateway", std::move(done),
                     [] { return absl::UnavailableError("abandoned"); });
               }).ok());
  cluster.run_for(kSecond);
  EXPECT_TRUE(
      write_batch(2, {.source = "gateway", .watermark = watermark - 1}).ok());
  EXPECT_NE(read_source_state(), "");
}

TEST_F(SourceCloseTest, ASourceThatKeepsSendingDoesNotDelayItsClose) {
  ScriptedCluster& cluster = start_cluster();
  send_heartbeat();
  std::optional<absl::Status> result;
  cluster.get_service(3).close_source(
      "gateway", [&result](const absl::Status& status) { result = status; });
  ASSERT_TRUE(cluster.run_until(500 * kMillisecond, [&] {
    submit_batch(2, {.source = "gateway", .watermark = cluster.get_time()});
    return result.has_value();
  }));
  EXPECT_EQ(result, absl::OkStatus());
}

TEST_F(SourceCloseTest, ALongRoundIntervalDoesNotDelayAClose) {
  ClusterOptions options;
  options.settings.set_round_interval(3 * kSecond);
  start_cluster(options);
  send_heartbeat();
  EXPECT_TRUE(close_source().ok());
  EXPECT_EQ(read_source_state(), "");
}

TEST_F(SourceCloseTest, ANodeCutOffWithItsParentAcknowledgesNoClosedSource) {
  ScriptedCluster& cluster = start_cluster();
  ASSERT_TRUE(set_drained(4, true).ok());
  cluster.run_for(5 * kSecond);
  IngestBatch batch{.source = "gateway", .watermark = cluster.get_time()};
  ASSERT_TRUE(write_batch(4, batch).ok());
  for (const NodeIndex node : {0, 4})
    cluster.get_network().cut_links(node, {1, 2, 3});
  ASSERT_TRUE(close_source().ok());
  batch.watermark = cluster.get_time();
  const auto result = submit_batch(4, batch);
  cluster.run_for(100 * kMillisecond);
  EXPECT_FALSE(cluster.wait_for_result(result, 0).ok());
  cluster.get_network().heal_links();
  ASSERT_TRUE(write_batch(2, batch).ok());
  cluster.run_for(4 * kSecond);
  EXPECT_EQ(read_commit_point(2).value(), batch.watermark);
}

}  // namespace
}  // namespace twinwarp::scripted
