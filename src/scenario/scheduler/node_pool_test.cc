#include "scenario/scheduler/node_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plant/file/plant_file.h"
#include "plant/generator/generator.h"
#include "scenario/request.h"
#include "scenario/scheduler/node_speeds.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

NodePool create_pool(NodeIndex node_count, std::size_t object_count,
                     std::map<NodeIndex, double> slowdowns = {}) {
  for (NodeIndex node = 0; node < node_count; ++node)
    slowdowns.emplace(node, 1);
  return {{.object_count = object_count,
           .lp_count = object_count / 150,
           .prefers_distribution = object_count >= 60'000,
           .memory_budget_bytes = std::size_t{192} << 20},
          slowdowns,
          node_count};
}

std::vector<NodeIndex> allocate_run(NodePool& pool, std::size_t fair_count,
                                    Sharing sharing = Sharing::kNever) {
  return pool.allocate_nodes(pool.get_worker_range({}).value(), fair_count,
                             sharing);
}

bool is_distribution_beneficial(std::uint32_t object_count,
                                std::uint32_t lp_count) {
  const std::string text =
      plant::generate_plant({object_count, lp_count}).value();
  return benefits_from_distribution(*plant::parse_plant(text).value());
}

TEST(DistributionTest, NeedsLargePlantWithLongLinksBetweenLps) {
  EXPECT_TRUE(is_distribution_beneficial(9000, 60));
  EXPECT_FALSE(is_distribution_beneficial(3000, 20));
  // These LPs are smaller than a line.
  EXPECT_FALSE(is_distribution_beneficial(9000, 2000));
}

TEST(NodePoolTest, RunsSmallPlantOnOneNode) {
  NodePool pool = create_pool(80, 3000);
  EXPECT_THAT(allocate_run(pool, 80), SizeIs(1));
}

TEST(NodePoolTest, SkipsSlowNode) {
  NodePool pool = create_pool(5, 60'000, {{3, 4.0}});
  EXPECT_THAT(allocate_run(pool, 5), ElementsAre(0, 1, 2, 4));
}

TEST(NodePoolTest, WaitsInsteadOfTakingFewNodes) {
  NodePool pool = create_pool(20, 60'000);
  EXPECT_THAT(allocate_run(pool, 16), SizeIs(16));
  EXPECT_THAT(allocate_run(pool, 10, Sharing::kWithLongRun), IsEmpty());
  EXPECT_THAT(allocate_run(pool, 8), SizeIs(4));
}

TEST(NodePoolTest, SharesThreadWithOneLongRun) {
  NodePool pool = create_pool(1, 3000);
  pool.add_run({0}, /*is_long=*/true);
  EXPECT_THAT(allocate_run(pool, 1), IsEmpty());
  EXPECT_THAT(allocate_run(pool, 1, Sharing::kWithLongRun), ElementsAre(0));
  EXPECT_THAT(allocate_run(pool, 1, Sharing::kWithLongRun), IsEmpty());
  EXPECT_THAT(allocate_run(pool, 1, Sharing::kAlways), ElementsAre(0));
}

TEST(NodePoolTest, KeepsEachRunWithinOneGroup) {
  NodePool pool = create_pool(1000, 750'000);
  for (int run = 0; run < 8; ++run) {
    const std::vector<NodeIndex> nodes = allocate_run(pool, 1000);
    ASSERT_THAT(nodes, SizeIs(125));
    EXPECT_LT(nodes.back() - nodes.front(), kMaxWorkerCount);
  }
}

TEST(NodePoolTest, SpreadsPlantThatExceedsOneNodesMemory) {
  NodePool pool = create_pool(80, 750'000);
  EXPECT_GE(allocate_run(pool, 1).size(), 5);
  pb::ScenarioRequest request;
  request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  EXPECT_TRUE(
      absl::IsResourceExhausted(pool.get_worker_range(request).status()));
}

TEST(NodeSpeedsTest, SlowdownIsMeasuredAndDecays) {
  pb::RunResult result;
  for (NodeIndex node = 0; node < 3; ++node) {
    pb::RunResult::Worker& worker = *result.add_workers();
    worker.set_node(node);
    worker.set_executed_count(1'000'000);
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
