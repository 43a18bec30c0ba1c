// Tests of a machine whose monotonic clock is wrong, like its wall-clock.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class ClockSourceTest : public ClusterFixture {
 protected:
  void advance_clocks(NodeIndex node, Duration step) {
    Machine& machine = get_cluster().get_machine(node);
    machine.clock_error += step;
    machine.monotonic_clock_error += step;
  }

  // Runs for 10 s, in each step of which node 0's clocks gain `drift`.
  void expect_current_commit_point(Duration drift = 0) {
    ScriptedCluster& cluster = get_cluster();
    const auto get_lead = [&] {
      return cluster.get_service(3).get_statistics().commit_point -
             cluster.get_time();
    };
    EXPECT_FALSE(cluster.run_until(10 * kSecond, [&] {
      advance_clocks(0, drift);
      return get_lead() > 100 * kMillisecond;
    }));
    EXPECT_GT(get_lead(), -2 * kSecond);
  }
};

TEST_F(ClockSourceTest, AJumpOnTheCoordinatorCommitsNoFutureTime) {
  start_cluster();
  advance_clocks(0, 10 * kMinute);
  expect_current_commit_point();
  EXPECT_TRUE(write_reading(3, 0));
  EXPECT_TRUE(read_status(3).healthy());
}

TEST_F(ClockSourceTest, AJumpOnItsSuccessorCommitsNoFutureTime) {
  start_cluster().stop_nodes({0});
  advance_clocks(1, 10 * kMinute);
  expect_current_commit_point();
  EXPECT_TRUE(write_reading(3, 1));
}

// Node 4 is a third faulty machine, and neither of its clocks shows the time.
TEST_F(ClockSourceTest, CommitResumesOnceAThirdClockConfirmsTheTime) {
  ScriptedCluster& cluster = start_cluster();
  const auto expect_stalled_commit_point = [&] {
    cluster.run_for(10 * kSecond);
    EXPECT_LT(cluster.get_service(3).get_statistics().commit_point,
              cluster.get_time() - 5 * kSecond);
    EXPECT_THAT(read_status(3).holding_commit(), testing::HasSubstr("clocks"));
  };
  cluster.stop_nodes({1, 2});
  cluster.get_machine(4).monotonic_clock_error = 6 * kSecond;
  cluster.get_machine(4).clock_error = -12 * kHour;
  expect_stalled_commit_point();
  cluster.start_nodes({1});
  expect_current_commit_point();

  cluster.stop_nodes({1});
  expect_stalled_commit_point();
  cluster.get_machine(4).clock_error = 0;
  expect_current_commit_point();
}

TEST_F(ClockSourceTest, AFastClockOnTheCoordinatorCommitsNoFutureTime) {
  ClusterOptions options;
  options.settings.set_lateness(0);
  start_cluster(options);
  expect_current_commit_point(300 * kMicrosecond);
}

TEST_F(ClockSourceTest, AJumpOnTheCoordinatorDoesNotShortenLateness) {
  ClusterOptions options;
  options.settings.set_lateness(200 * kMillisecond);
  ScriptedCluster& cluster = start_cluster(options);
  cluster.run_for(2 * kSecond);
  const auto is_early = [&] {
    return cluster.get_service(0).get_statistics().commit_point >
           cluster.get_time() - options.settings.lateness();
  };
  ASSERT_FALSE(cluster.run_until(2 * kSecond, is_early));
  advance_clocks(0, 10 * kMinute);
  EXPECT_FALSE(cluster.run_until(2 * kSecond, is_early));
}

TEST_F(ClockSourceTest, AJumpOnTheCoordinatorGivesNoFutureArrivalTime) {
  ScriptedCluster& cluster = start_cluster();
  advance_clocks(0, 10 * kMinute);
  EXPECT_FALSE(cluster.run_until(2 * kSecond, [&] {
    return cluster.get_service(3).get_earliest_arrival_time() >
           cluster.get_time();
  }));
}

TEST_F(ClockSourceTest, AFollowerReportsNoTimeByALongJump) {
  ScriptedCluster& cluster = start_cluster();
  const TwinService& service = cluster.get_service(3);
  advance_clocks(3, 10 * kMinute);
  EXPECT_FALSE(cluster.run_until(kSecond, [&] {
    return service.get_cluster_time().value_or(kMinTime) > cluster.get_time();
  }));
  EXPECT_TRUE(service.get_cluster_time().ok());
}

TEST_F(ClockSourceTest, AJumpOnAPrimaryAdmitsNoReadingBeyondMaxAhead) {
  const Time time = start_cluster().get_time() + 5 * kMinute;
  advance_clocks(3, 10 * kMinute);
  EXPECT_EQ(write_batch(1, {.readings = {{time, 3}}}).value().admissions.at(0),
            Admission::kTooFarAhead);
}

TEST_F(ClockSourceTest, AFollowerDerivesNoFutureArrivalTimeFromAShortJump) {
  ScriptedCluster& cluster = start_cluster();
  const TwinService& service = cluster.get_service(3);
  cluster.get_network().cut_links(3, cluster.list_nodes());
  advance_clocks(3, kSecond);
  EXPECT_FALSE(cluster.run_until(3 * kSecond, [&] {
    return service.get_earliest_arrival_time() > cluster.get_time();
  }));
}

TEST_F(ClockSourceTest, AFastClockOnAFollowerAccumulatesNoLead) {
  ScriptedCluster& cluster = start_cluster();
  EXPECT_FALSE(cluster.run_until(10 * kSecond, [&] {
    advance_clocks(3, 500 * kMicrosecond);
    return cluster.get_service(3).get_cluster_time().value() >
           cluster.get_time() + 300 * kMillisecond;
  }));
}

// Simulator seeds 90000987, 90015680 and 90018941.
TEST_F(ClockSourceTest, ACorrectedJumpDoesNotConfirmTwoWrongClocks) {
  // Both clocks of node 4 jump, and a time server corrects its wall-clock.
  start_cluster().get_machine(4).monotonic_clock_error = 10 * kMinute;
  advance_clocks(0, 20 * kMinute);
  advance_clocks(2, 30 * kMinute);
  expect_current_commit_point();
}

TEST_F(ClockSourceTest, AJumpOnARepairedNodeDoesNotConfirmTwoWrongClocks) {
  ScriptedCluster& cluster = start_cluster();
  cluster.get_network().cut_links(4, cluster.list_nodes());
  cluster.get_machine(4).monotonic_clock_error = 10 * kMinute;
  ASSERT_TRUE(cluster.run_until(
      kMinute, [&] { return !list_members(0, pb::Member::EVICTED).empty(); }));
  const std::uint64_t epoch =
      cluster.get_service(0).get_configuration().epoch();
  cluster.get_network().heal_links();
  ASSERT_TRUE(cluster.run_until(kMinute, [&] {
    return cluster.get_service(4).get_configuration().epoch() > epoch;
  }));
  ASSERT_TRUE(cluster.run_until(kMinute, [&] {
    const pb::ClusterStatus status = read_status(0);
    return status.missing_segment_count() == 0 && status.voters_size() == 5;
  }));

  advance_clocks(0, 10 * kMinute);
  advance_clocks(2, 10 * kMinute);
  expect_current_commit_point();
}

TEST_F(ClockSourceTest, AJumpAfterACorrectedStepCommitsNoFutureTime) {
  ScriptedCluster& cluster = start_cluster();
  for (const Duration error : {kHour, Duration{0}}) {
    for (const NodeIndex node : cluster.list_nodes())
      cluster.get_machine(node).clock_error = error;
    cluster.run_for(5 * kSecond);
  }
  advance_clocks(0, 10 * kMinute);
  expect_current_commit_point();
}

TEST_F(ClockSourceTest, AStepOfAllWallClocksIsNotFollowed) {
  ScriptedCluster& cluster = start_cluster();
  for (const Duration error : {-kHour, kHour}) {
    for (const NodeIndex node : cluster.list_nodes())
      cluster.get_machine(node).clock_error = error;
    expect_current_commit_point();
  }
}

}  // namespace
}  // namespace twinwarp::scripted
