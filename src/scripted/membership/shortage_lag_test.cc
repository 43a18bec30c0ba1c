// Tests of the commit lag when the members change on machines that are short of
// CPU time or memory.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <functional>
#include <random>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

class ShortageLagTest : public ClusterFixture {
 protected:
  static constexpr Duration kStepDuration = 20 * kMillisecond;
  static constexpr Duration kMaxLag = 2 * kSecond;

  // Calls `begin_step` once in each kStepDuration. Ends early at kMaxLag.
  Duration measure_max_lag(Duration duration,
                           const std::function<void()>& begin_step) {
    ScriptedCluster& cluster = get_cluster();
    Duration max_lag = 0;
    for (; duration > 0 && max_lag < kMaxLag; duration -= kStepDuration) {
      begin_step();
      cluster.run_for(kStepDuration);
      max_lag = std::max(
          max_lag, cluster.get_time() -
                       cluster.get_service(3).get_statistics().commit_point);
    }
    return max_lag;
  }
};

// Known issue: Starved machines stall commit after a zone's loss.
TEST_F(ShortageLagTest, StarvedMachinesSurviveAZoneLossWithinTheBound) {
  ScriptedCluster& cluster = start_cluster(
      {.node_count = 7, .zones = {"a", "a", "a", "b", "b", "b", "c"}});
  std::mt19937 random(1);
  const auto starve_nodes = [&] {
    for (const NodeIndex node : {3, 4, 5, 6})
      cluster.set_suspended(node, random() % 10 != 0);
  };

  cluster.stop_nodes({0, 1, 2});

  const Duration lag = measure_max_lag(10 * kSecond, starve_nodes);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lag, kMaxLag), "lag");
}

// Known issue: A drain raises the lag if the other nodes are short of memory.
TEST_F(ShortageLagTest, ADrainOntoNodesWithLittleMemoryKeepsTheBound) {
  ScriptedCluster& cluster =
      start_cluster({.node_count = 7, .memory_budget_bytes = 1 << 20});
  const auto submit_readings = [&] {
    const Time now = cluster.get_time();
    for (const LpIndex lp : cluster.list_nodes()) {
      IngestBatch batch{.source = std::to_string(lp), .watermark = now};
      for (int index = 0; index < 600; ++index)
        batch.readings.push_back({now - index, lp});
      submit_batch(0, batch);
    }
  };
  ASSERT_LT(measure_max_lag(5 * kSecond, submit_readings), kMaxLag);

  for (const NodeIndex node : {1, 2, 4, 5})
    cluster.get_service(0).set_drained(node, true, [](const absl::Status&) {});

  const Duration lag = measure_max_lag(5 * kSecond, submit_readings);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lag, kMaxLag), "lag");
}

}  // namespace
}  // namespace twinwarp::scripted
