#include "clock/cluster_clock.h"

#include <gtest/gtest.h>

#include <map>

namespace twinwarp {
namespace {

struct ManualClock : Clock {
  Time get_wall_time() const override { return now; }
  Time get_monotonic_time() const override { return now; }

  Time now = 10 * kHour;
};

class ClusterClockTest : public ::testing::Test {
 protected:
  // Samples the clocks in `errors`, each wrong by its value, `count` times.
  void sample_clocks(const std::map<NodeIndex, Duration>& errors,
                     int count = 2) {
    for (; count > 0; --count) {
      // A node samples its clock at each tick.
      for (int tick = 0; tick < 10; ++tick) {
        clock_.now += 10 * kMillisecond;
        tasks_.get_running_time();
      }
      const Time request_time = clock_.now;
      clock_.now += kMicrosecond;
      for (const auto& [voter, error] : errors) {
        cluster_clock_.record_sample(voter, clock_.now + error, request_time);
      }
      cluster_clock_.follow_median(3);
    }
  }
  Duration get_error() const { return cluster_clock_.get_time() - clock_.now; }

  ManualClock clock_;
  TaskQueue tasks_{clock_};
  ClusterClock cluster_clock_{clock_, tasks_};
};

TEST_F(ClusterClockTest, ColdStartWaitsForThreeClocksThatAgree) {
  sample_clocks({{0, kHour}, {1, kHour}, {2, 0}});
  sample_clocks({{0, kHour}, {1, kHour}, {2, 0}, {3, 0}});
  EXPECT_FALSE(cluster_clock_.is_synchronized());

  sample_clocks({{0, kHour}, {1, kHour}, {2, 0}, {3, 0}, {4, 0}});
  ASSERT_TRUE(cluster_clock_.is_synchronized());
  EXPECT_EQ(get_error(), 0);
}

// Simulator seed 10568.
TEST_F(ClusterClockTest, TwoLateClocksOfFourDoNotSetTheTime) {
  sample_clocks({{0, -kHour}, {1, -2 * kHour}, {2, 0}, {3, 0}});
  EXPECT_FALSE(cluster_clock_.is_synchronized());
}

TEST_F(ClusterClockTest, TwoClocksThatAreSlightlyAheadDoNotMoveTheTime) {
  sample_clocks({{0, 900 * kMillisecond}, {1, 900 * kMillisecond}, {2, 0}});
  ASSERT_TRUE(cluster_clock_.is_synchronized());
  EXPECT_EQ(get_error(), 0);
}

// Simulator seeds 2065633 and 3000748.
TEST_F(ClusterClockTest, ThreeClocksThatAreNeverAheadAtOnceDoNotMoveTheTime) {
  sample_clocks({{0, 0}, {1, 0}, {2, 0}, {3, 0}, {4, 0}});
  sample_clocks({{0, 3 * kSecond}, {1, 0}, {2, 0}, {3, 0}, {4, 0}});
  sample_clocks({{1, 3 * kSecond}, {2, 3 * kSecond}, {3, 0}, {4, 0}}, 30);
  EXPECT_EQ(get_error(), 0);
}

TEST_F(ClusterClockTest, SampleOfARepairedClockBoundsNoTime) {
  constexpr Duration kJump = 3 * kSecond;
  sample_clocks({{0, 0}, {1, 0}, {2, 0}, {3, 0}, {4, 0}});
  sample_clocks({{0, kJump}, {1, 0}, {2, 0}, {3, 0}, {4, 0}});
  // Node 0 is repaired and has not responded since. This node is node 1.
  sample_clocks({{1, kJump}, {2, kJump}, {3, 0}, {4, 0}});
  const Time true_time = clock_.now;

  clock_.now += kJump;

  const Duration lead = cluster_clock_.get_bounded_time() - true_time;
  EXPECT_LE(lead, 100 * kMillisecond);
}

// This node is node 1. Each of the others is wrong for only one sample.
TEST_F(ClusterClockTest, ClocksThatJumpInTurnAfterThisOneBoundNoTime) {
  constexpr Duration kJump = 3 * kSecond;
  sample_clocks({{0, 0}, {1, 0}, {2, 0}, {3, 0}, {4, 0}});
  const Time true_time = clock_.now;

  clock_.now += kJump;
  for (const NodeIndex voter : {1, 0, 2, 3, 4})
    cluster_clock_.record_sample(voter, clock_.now, clock_.now - kMicrosecond);
  cluster_clock_.follow_median(3);

  EXPECT_LE(cluster_clock_.get_bounded_time() - true_time, 100 * kMillisecond);
}

TEST_F(ClusterClockTest, TwoSamplesOfThreeClocksConfirmASuspension) {
  sample_clocks({{0, 0}, {1, 0}, {2, 0}, {3, 0}, {4, 0}});
  clock_.now += kMinute;

  sample_clocks({{0, 0}, {1, 0}, {2, 0}});
  EXPECT_FALSE(cluster_clock_.is_bound_behind());
  sample_clocks({{0, 0}, {1, 0}, {2, 0}}, 1);
  EXPECT_EQ(cluster_clock_.get_earliest_time(), clock_.now);
}

// Simulator seed 5098994.
TEST_F(ClusterClockTest, ATimeThatMayHaveBeenDelayedIsReplacedByTheClocks) {
  cluster_clock_.set_time(clock_.now - kMinute, std::nullopt);
  EXPECT_FALSE(cluster_clock_.is_synchronized());
  sample_clocks({{0, 0}, {1, 0}, {2, 0}});
  EXPECT_TRUE(cluster_clock_.is_synchronized());
  EXPECT_EQ(get_error(), 0);
}

TEST_F(ClusterClockTest, ClocksThatStepBackDoNotLowerTheBoundedTime) {
  sample_clocks({{0, 0}, {1, 0}, {2, 0}});
  const Time shown_time = clock_.now;
  EXPECT_FALSE(cluster_clock_.is_bound_behind());
  sample_clocks({{0, 0}, {1, -kHour}, {2, -kHour}}, 20);
  EXPECT_GE(cluster_clock_.get_bounded_time(), shown_time);
  EXPECT_TRUE(cluster_clock_.is_bound_behind());
}

TEST_F(ClusterClockTest, FollowsThreeClocksThatAreCorrectedTogether) {
  sample_clocks({{0, 0}, {1, 0}, {2, 0}});
  sample_clocks({{0, kSecond}, {1, kSecond}, {2, kSecond}});
  EXPECT_EQ(get_error(), kSecond);
}

TEST_F(ClusterClockTest, RepliesThatWaitedDuringAPauseAreNotAStep) {
  sample_clocks({{0, 0}, {1, 0}, {2, 0}});
  cluster_clock_.end_cold_start();
  const Time request_time = std::exchange(clock_.now, clock_.now + kMinute);
  for (const NodeIndex voter : {0, 1, 2, 0, 1, 2}) {
    cluster_clock_.record_sample(voter, request_time, request_time);
  }
  cluster_clock_.follow_median(3);
  EXPECT_EQ(cluster_clock_.get_stepped_time(), std::nullopt);

  sample_clocks({{0, -kMinute}, {1, -kMinute}, {2, -kMinute}});
  EXPECT_EQ(cluster_clock_.get_stepped_time(),
            clock_.now - kMinute + kMicrosecond);
  EXPECT_EQ(get_error(), 0);
}

}  // namespace
}  // namespace twinwarp
