#include <bit>

#include "ingest/disorder_watermark.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using AdmissionTest = ClusterFixture;

Admission get_admission(const absl::StatusOr<IngestResult>& result) {
  return result.value().admissions.at(0);
}

TEST_F(AdmissionTest, AcknowledgesWhatAnyThreeMembersHaveSynced) {
  ScriptedCluster& cluster = start_cluster();
  for (unsigned stalled_mask = 0; stalled_mask < 32; ++stalled_mask) {
    for (const NodeIndex node : cluster.list_nodes())
      cluster.get_disk(node).is_log_stalled = (stalled_mask >> node & 1U) != 0;
    const auto future =
        submit_batch(0, {.readings = {{cluster.get_time(), 1}}});
    cluster.run_for(100 * kMillisecond);
    EXPECT_EQ(future->has_value(), std::popcount(stalled_mask) <= 2)
        << "stalled_mask=" << stalled_mask;
    for (const NodeIndex node : cluster.list_nodes())
      cluster.get_disk(node).is_log_stalled = false;
    EXPECT_EQ(get_admission(cluster.wait_for_result(future)),
              Admission::kAccepted);
    cluster.run_for(10 * kMillisecond);
  }
}

TEST_F(AdmissionTest, ADuplicateOrAConflictWaitsUntilItsOriginalIsDurable) {
  ScriptedCluster& cluster = start_cluster();
  const Reading reading{cluster.get_time(), 1};
  Reading other = reading;
  other.value = Value::from_number(1);
  set_quorum_stalled(1, true);
  submit_batch(0, {.readings = {reading}});
  cluster.run_for(10 * kMillisecond);
  const auto duplicate = submit_batch(4, {.readings = {reading}});
  const auto conflict = submit_batch(4, {.readings = {other}});
  cluster.run_for(200 * kMillisecond);
  EXPECT_FALSE(duplicate->has_value() || conflict->has_value());

  set_quorum_stalled(1, false);
  EXPECT_EQ(get_admission(cluster.wait_for_result(duplicate)),
            Admission::kDuplicate);
  EXPECT_EQ(get_admission(cluster.wait_for_result(conflict)),
            Admission::kConflict);
}

TEST_F(AdmissionTest, ARepeatInASealedSegmentIsADuplicate) {
  ScriptedCluster& cluster = start_cluster();
  const IngestBatch batch{.readings = {{cluster.get_time(), 1}}};
  EXPECT_EQ(get_admission(write_batch(0, batch)), Admission::kAccepted);
  ASSERT_TRUE(wait_for_commit(0, kMinute));
  EXPECT_EQ(get_admission(write_batch(0, batch)), Admission::kDuplicate);
}

TEST_F(AdmissionTest, AReadingIsLateOnlyOnceItsTimeIsCommitted) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  // The next round closes later times, but cannot commit them.
  set_quorum_stalled(4, true);
  cluster.run_for(200 * kMillisecond);
  const Time time = read_commit_point(0).value() + 1;
  const auto future = submit_batch(0, {.readings = {{time, 0}}});
  cluster.run_for(100 * kMillisecond);
  EXPECT_FALSE(future->has_value());

  set_quorum_stalled(4, false);
  const auto result = cluster.wait_for_result(future);
  EXPECT_EQ(get_admission(result), Admission::kTooLate);
  EXPECT_GE(result->commit_point, time);
}

TEST_F(AdmissionTest, TheNextEpochAdmitsAReadingThatWasClosedButNotCommitted) {
  ScriptedCluster& cluster = start_cluster({.node_count = 8});
  set_quorum_stalled(4, true);
  cluster.run_for(200 * kMillisecond);
  const auto future =
      submit_batch(0, {.readings = {{read_commit_point(0).value() + 1, 0}}});
  cluster.run_for(10 * kMillisecond);
  cluster.stop_nodes({4});
  set_quorum_stalled(4, false);
  EXPECT_EQ(get_admission(cluster.wait_for_result(future)),
            Admission::kAccepted);
}

TEST_F(AdmissionTest, TheCommitPointInResponsesNeverFallsOnOneNode) {
  ScriptedCluster& cluster = start_cluster();
  // Node 4 gets directives late, so the primary of LP 1 knows more.
  cluster.get_network().cut_lane(0, 4, Lane::kLive);
  Time highest = kMinTime;
  for (int count = 0; count < 30; ++count) {
    const auto routed = write_batch(4, {.readings = {{cluster.get_time(), 1}}});
    const auto empty = write_batch(4, {});
    EXPECT_GE(routed->commit_point, highest);
    EXPECT_GE(empty->commit_point, routed->commit_point);
    highest = empty->commit_point;
  }
  cluster.get_network().heal_links();
  cluster.stop_nodes({4});
  cluster.start_nodes({4});
  EXPECT_GE(write_batch(4, {})->commit_point, highest);
}

TEST_F(AdmissionTest, ANodeWithAWrongClockUsesTheClustersTime) {
  ScriptedCluster& cluster = start_cluster();
  cluster.stop_nodes({4});
  cluster.get_machine(4).clock_error = kHour;
  cluster.start_nodes({4});
  TwinService& service = cluster.get_service(4);
  EXPECT_FALSE(service.get_cluster_time().ok());

  // By the node's own clock, this watermark is too old to hold.
  const Time watermark = cluster.get_time();
  ASSERT_TRUE(
      write_batch(4, {.source = "gateway", .watermark = watermark}).ok());
  EXPECT_NEAR(*service.get_cluster_time(), cluster.get_time(),
              10 * kMillisecond);
  EXPECT_EQ(
      derive_watermark({.max_disorder = kSecond, .arrival_time = watermark},
                       watermark, service.get_genesis())
          .time,
      watermark - kSecond - 1);
  cluster.run_for(5 * kSecond);
  EXPECT_EQ(*read_commit_point(0), watermark);
}

// Simulator seeds 776 and 1305.
TEST_F(AdmissionTest, WatermarksRepeatedByNewEpochsDoNotEndAHold) {
  ScriptedCluster& cluster = start_cluster();
  Time watermark = 0;
  for (const NodeIndex node : cluster.list_nodes()) {
    watermark = cluster.get_time();
    ASSERT_TRUE(
        write_batch(node, {.source = "gateway", .watermark = watermark}).ok());
    cluster.run_for(20 * kMillisecond);
  }
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(set_drained(4, count % 2 == 0).ok());
    cluster.run_for(300 * kMillisecond);
  }
  EXPECT_EQ(get_admission(write_batch(0, {.readings = {{watermark + 1, 1}}})),
            Admission::kAccepted);
}

TEST_F(AdmissionTest, ADrainKeepsTheLagUnderTwoSecondsAndRefusesNothing) {
  ScriptedCluster& cluster = start_cluster({.node_count = 6});
  for (const bool is_drained : {true, false}) {
    ASSERT_TRUE(set_drained(5, is_drained).ok());
    for (const Time end = cluster.get_time() + 3 * kSecond;
         cluster.get_time() < end;) {
      EXPECT_LT(cluster.get_time() -
                    cluster.get_service(1).get_statistics().commit_point,
                1400 * kMillisecond);
      // As late as `lateness` permits, less the request's way to the primary.
      const IngestBatch batch{
          .readings = {{cluster.get_time() - 990 * kMillisecond, 5}}};
      auto result = write_batch(1, batch);
      if (!result.ok()) result = write_batch(1, batch);
      EXPECT_NE(get_admission(result), Admission::kTooLate);
    }
    EXPECT_EQ(list_members(1, pb::Member::DRAINED).size(), is_drained ? 1 : 0);
  }
}

}  // namespace
}  // namespace twinwarp::scripted
