#include "scenario/scheduler/node_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scenario/membership.h"
#include "scenario/request.h"
#include "scenario/run/availability_meter.h"
#include "scenario/scheduler/lp_assignment.h"
#include "scenario/scheduler/node_speeds.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint64_t kRunEventCount = 100'000'000;

class NodePoolTest : public testing::Test {
 protected:
  NodePool create_pool(NodeIndex node_count, std::uint32_t object_count,
                       std::map<NodeIndex, double> slowdowns = {},
                       const std::vector<NodeIndex>& spared_nodes = {}) {
    for (NodeIndex node = 0; node < node_count; ++node) {
      slowdowns.emplace(node, 1);
    }
    const std::size_t lp_count = object_count / 150;
    std::vector<std::uint32_t> object_lps(object_count);
    for (std::uint32_t object = 0; object < object_count; ++object) {
      object_lps[object] = object / 150;
    }
    return {{.object_count = object_count,
             .lp_count = lp_count,
             .memory_budget_bytes = std::size_t{192} << 20,
             .speculation_budget_bytes = std::size_t{64} << 20},
            costs_.emplace(object_lps, lp_count),
            slowdowns,
            node_count,
            spared_nodes};
  }

  // Each of the nodes from 0 on is busy for `busy_duration`.
  static pb::RunProfile create_profile(NodeIndex worker_count,
                                       Duration busy_duration,
                                       Duration duration) {
    pb::RunProfile profile;
    profile.set_event_count(kRunEventCount);
    profile.set_duration(duration);
    for (NodeIndex node = 0; node < worker_count; ++node) {
      profile.add_workers()->set_node(node);
      profile.mutable_workers()->rbegin()->set_busy_duration(busy_duration);
    }
    return profile;
  }

  void record_run(NodeIndex worker_count, Duration busy_duration,
                  Duration duration) {
    costs_->record_run(create_profile(worker_count, busy_duration, duration),
                       0);
  }

  std::optional<RunCostModel> costs_;
};

std::vector<NodeIndex> allocate_run(NodePool& pool, std::size_t fair_count,
                                    Sharing sharing = Sharing::kNever) {
  return pool.allocate_nodes(pool.get_worker_range({}).value(), fair_count,
                             sharing);
}

TEST_F(NodePoolTest, WaitingPlannerSharesANodeWhoseExtraRunIsLong) {
  NodePool pool = create_pool(1, 1500);
  pool.add_run({0}, /*is_long=*/true);
  pool.add_run({0}, /*is_long=*/true);

  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kWithLongRun), IsEmpty());
  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kWithAllLongRuns), SizeIs(1));
  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kWithAllLongRuns), IsEmpty());
}

TEST_F(NodePoolTest, RunsSmallPlantOnOneNode) {
  NodePool pool = create_pool(80, 3000);
  EXPECT_THAT(allocate_run(pool, 80), SizeIs(1));
}

TEST_F(NodePoolTest, UsesOneNodeIfRoundsTookLonger) {
  NodePool pool = create_pool(64, 60'000);
  record_run(1, 20 * kSecond, 20 * kSecond);
  record_run(4, 8 * kSecond, 30 * kSecond);
  record_run(64, kSecond, 90 * kSecond);
  EXPECT_THAT(allocate_run(pool, 64), SizeIs(1));
}

TEST_F(NodePoolTest, UsesWorkerCountThatWasFastest) {
  NodePool pool = create_pool(64, 60'000);
  record_run(1, 20 * kSecond, 20 * kSecond);
  record_run(4, 8 * kSecond, 9 * kSecond);
  record_run(16, 2 * kSecond, 4 * kSecond);
  record_run(64, kSecond / 2, 2 * kSecond);
  EXPECT_GE(pool.get_worker_range({})->maximum, 60);
  record_run(64, kSecond / 2, 20 * kSecond);
  EXPECT_THAT(allocate_run(pool, 64), SizeIs(testing::AnyOf(15, 16)));
}

TEST_F(NodePoolTest, RetriesManyWorkersAfterADisturbedRun) {
  NodePool pool = create_pool(64, 60'000);
  record_run(64, kSecond, 90 * kSecond);
  costs_->discard_outliers(10 * kSecond);
  ASSERT_EQ(pool.get_worker_range({})->maximum, 1);

  costs_->discard_outliers(30 * kSecond);

  EXPECT_GE(pool.get_worker_range({})->maximum, 30);
}

TEST_F(NodePoolTest, KeepsACalibrationThatPrefersOneNode) {
  NodePool pool = create_pool(64, 60'000);
  costs_->record_calibration(create_profile(64, kSecond, 90 * kSecond), 0);
  record_run(64, kSecond, 900 * kSecond);

  costs_->discard_outliers(kHour);

  EXPECT_EQ(pool.get_worker_range({})->maximum, 1);
}

TEST_F(NodePoolTest, SkipsNodesThatStall) {
  NodePool pool = create_pool(64, 60'000);
  for (NodeIndex node = 60; node < 64; ++node)
    costs_->set_availability(node, 0.9);

  EXPECT_THAT(
      allocate_run(pool, 64),
      testing::AllOf(SizeIs(testing::Ge(30)), testing::Each(testing::Lt(60))));
}

TEST_F(NodePoolTest, FindsTheFewestWorkersThatMeetADuration) {
  create_pool(64, 60'000);
  record_run(64, 10 * kSecond, 10 * kSecond);
  const auto find_count = [&](Duration duration) {
    return costs_->find_min_worker_count(2, 64, kRunEventCount, duration);
  };
  EXPECT_EQ(find_count(kHour), 2);
  EXPECT_EQ(find_count(41 * kSecond), 16);
  EXPECT_EQ(find_count(kSecond), 64);
}

TEST_F(NodePoolTest, StallsDoNotRaiseTheCostOfAWorkerCount) {
  NodePool pool = create_pool(64, 60'000);
  costs_->set_availability(0, 0.1);
  record_run(64, kSecond, 30 * kSecond);

  EXPECT_THAT(allocate_run(pool, 64), SizeIs(testing::Ge(30)));
}

TEST(AvailabilityMeterTest, StallLowersTheAvailabilityForAWhile) {
  AvailabilityMeter meter;
  meter.record_times(100 * kSecond, 0);
  meter.record_times(115 * kSecond, 0);
  EXPECT_DOUBLE_EQ(meter.get_availability(), 0.5);
  meter.record_times(130 * kSecond, 15 * kSecond);
  EXPECT_DOUBLE_EQ(meter.get_availability(), 0.75);
}

TEST_F(NodePoolTest, UsesOneNodeIfFairShareIsTooSmallToGain) {
  NodePool pool = create_pool(64, 60'000);
  record_run(1, 10 * kSecond, 10 * kSecond);
  record_run(4, 10 * kSecond, 11 * kSecond);
  record_run(64, kSecond, 2 * kSecond);
  EXPECT_THAT(allocate_run(pool, 4), SizeIs(1));
}

TEST_F(NodePoolTest, AssignsLpsByMeasuredCostAndSpeed) {
  create_pool(2, 1500);
  pb::RunProfile profile;
  profile.set_event_count(kRunEventCount);
  for (NodeIndex node = 0; node < 2; ++node) {
    pb::RunProfile::Worker& worker = *profile.add_workers();
    worker.set_node(node);
    for (std::uint32_t lp = 5 * node; lp < 5 * node + 5; ++lp) {
      const double cost = (*profile.mutable_lp_costs())[lp] =
          lp == 0 ? 20e6 : 1e6;
      worker.set_cost(worker.cost() + cost);
    }
    worker.set_busy_duration(static_cast<Duration>(100 * worker.cost()));
  }
  const auto assign_after_runs = [&] {
    for (int run = 0; run < 8; ++run) costs_->record_run(profile, 0);
    pb::RunSpecification specification;
    costs_->assign_workers({0, 1}, 0, specification);
    return specification.lp_counts();
  };
  EXPECT_THAT(assign_after_runs(), ElementsAre(1, 9));
  profile.mutable_workers(1)->set_busy_duration(
      10 * profile.workers(1).busy_duration());
  EXPECT_THAT(assign_after_runs(), ElementsAre(8, 2));
}

TEST_F(NodePoolTest, FastNodeGetsNoMoreLpsThanTheMedianOne) {
  create_pool(3, 1800);
  pb::RunProfile profile;
  profile.set_event_count(kRunEventCount);
  for (NodeIndex node = 0; node < 3; ++node) {
    pb::RunProfile::Worker& worker = *profile.add_workers();
    worker.set_node(node);
    worker.set_cost(1e6);
    worker.set_busy_duration(node == 0 ? kSecond : 4 * kSecond);
  }
  costs_->record_run(profile, 0);
  ASSERT_LT(costs_->get_slowdown(0, 0), 0.3);
  pb::RunSpecification specification;
  costs_->assign_workers({0, 1, 2}, 0, specification);
  EXPECT_THAT(specification.lp_counts(), ElementsAre(4, 4, 4));
}

TEST_F(NodePoolTest, SparesControlAndInnerNodesUnlessRequestNeedsThem) {
  pb::Configuration configuration;
  for (NodeIndex node = 0; node < 40; ++node) {
    pb::Member& member = *configuration.add_members();
    member.set_index(node);
    member.set_state(pb::Member::ACTIVE);
  }
  const std::vector<NodeIndex> spared_nodes = list_spared_nodes(configuration);
  ASSERT_THAT(spared_nodes, ElementsAre(1, 2, 3, 4, 15, 23, 31, 39));
  NodePool pool = create_pool(40, 60'000, {}, spared_nodes);
  EXPECT_THAT(NodePool(pool).allocate_nodes({36, 36}, 1, Sharing::kNever),
              SizeIs(36));
  for (int run = 0; run < 32; ++run) {
    EXPECT_THAT(allocate_run(pool, 1),
                ElementsAre(testing::Not(testing::AnyOfArray(spared_nodes))));
  }
  EXPECT_THAT(allocate_run(pool, 1), IsEmpty());
}

TEST(LpAssignmentTest, GivesEveryWorkerAnLp) {
  EXPECT_THAT(assign_consecutive_lps({{1, 1, 1, 100}}, {{1, 1000, 1}}),
              ElementsAre(2, 1, 1));
  EXPECT_THAT(assign_consecutive_lps({{1, 1, 1, 1}}, {{1, 1, 1000}}),
              ElementsAre(2, 1, 1));
}

TEST_F(NodePoolTest, SkipsSlowNode) {
  NodePool pool = create_pool(5, 60'000, {{3, 4.0}});
  record_run(4, 8 * kSecond, 10 * kSecond);
  EXPECT_THAT(allocate_run(pool, 5), ElementsAre(0, 1, 2, 4));
}

TEST_F(NodePoolTest, WaitsInsteadOfTakingFewNodes) {
  NodePool pool = create_pool(20, 60'000);
  EXPECT_THAT(allocate_run(pool, 16), SizeIs(16));
  EXPECT_THAT(allocate_run(pool, 10, Sharing::kWithLongRun), IsEmpty());
  EXPECT_THAT(allocate_run(pool, 8), SizeIs(4));
}

TEST_F(NodePoolTest, SharesThreadWithOneLongRun) {
  NodePool pool = create_pool(1, 3000);
  pool.add_run({0}, /*is_long=*/true);
  EXPECT_THAT(allocate_run(pool, 1), IsEmpty());
  EXPECT_THAT(allocate_run(pool, 1, Sharing::kWithLongRun), ElementsAre(0));
  EXPECT_THAT(allocate_run(pool, 1, Sharing::kWithLongRun), IsEmpty());
  EXPECT_THAT(allocate_run(pool, 1, Sharing::kAlways), ElementsAre(0));
}

TEST_F(NodePoolTest, KeepsEachRunWithinOneGroup) {
  NodePool pool = create_pool(1000, 750'000);
  for (int run = 0; run < 8; ++run) {
    const std::vector<NodeIndex> nodes = allocate_run(pool, 1000);
    ASSERT_THAT(nodes, SizeIs(125));
    EXPECT_LT(nodes.back() - nodes.front(), kMaxWorkerCount);
  }
}

TEST_F(NodePoolTest, SpreadsPlantThatExceedsOneNodesMemory) {
  NodePool pool = create_pool(80, 750'000);
  EXPECT_GE(allocate_run(pool, 1).size(), 5);
  pb::ScenarioRequest request;
  request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  EXPECT_TRUE(
      absl::IsResourceExhausted(pool.get_worker_range(request).status()));
}

TEST_F(NodePoolTest, ReservesTheValuesOfEachRunsChanges) {
  constexpr std::size_t kValueCount = 330'000;
  NodePool pool = create_pool(1, 60'000);
  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kAlways), SizeIs(1));
  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kAlways, kValueCount),
              IsEmpty());

  NodePool wide_pool = create_pool(1, 60'000);
  EXPECT_THAT(wide_pool.allocate_nodes({}, 1, Sharing::kAlways, kValueCount),
              SizeIs(1));
  EXPECT_THAT(wide_pool.allocate_nodes({}, 1, Sharing::kAlways), IsEmpty());
}

TEST_F(NodePoolTest, RunWithTheMostValuesSharesItsNodeOnlyWithTheForecast) {
  constexpr std::size_t kValueCount = 629'145;
  NodePool pool = create_pool(1, 54'000);
  pb::ScenarioRequest request;
  request.set_change_value_count(kValueCount + 1);
  EXPECT_FALSE(pool.get_worker_range(request).ok());
  request.set_change_value_count(kValueCount);
  EXPECT_TRUE(absl::IsResourceExhausted(
      create_pool(1, 60'000).get_worker_range(request).status()));
  EXPECT_THAT(pool.allocate_nodes(pool.get_worker_range(request).value(), 1,
                                  Sharing::kNever, kValueCount),
              SizeIs(1));
  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kAlways), IsEmpty());

  pool.extend_memory_budget(std::size_t{64} << 20);

  EXPECT_THAT(pool.allocate_nodes({}, 1, Sharing::kAlways), SizeIs(1));
}

TEST_F(NodePoolTest, ObjectsAndValuesTogetherFitHalfOfTheNodesBudget) {
  pb::ScenarioRequest request;
  request.set_change_value_count(500'000);

  EXPECT_TRUE(absl::IsResourceExhausted(
      create_pool(1, 150'000).get_worker_range(request).status()));
  EXPECT_GT(create_pool(8, 150'000).get_worker_range(request).value().minimum,
            1);
}

TEST(NodeSpeedsTest, SlowdownIsMeasuredAndDecays) {
  pb::RunProfile result;
  for (NodeIndex node = 0; node < 3; ++node) {
    pb::RunProfile::Worker& worker = *result.add_workers();
    worker.set_node(node);
    worker.set_cost(1'000'000);
    worker.set_busy_duration(node == 1 ? 3 * kSecond : kSecond);
  }
  NodeSpeeds speeds;
  speeds.record_run(result, 0);
  EXPECT_NEAR(speeds.get_slowdown(0, 0), 1, 0.01);
  EXPECT_NEAR(speeds.get_slowdown(1, 0), 3, 0.01);
  EXPECT_NEAR(speeds.get_slowdown(1, kHour), 1, 0.01);
}

}  // namespace
}  // namespace twinwarp
