// Tests of an instant whose history takes many batches, like an inventory's.

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

using LargeInstantTest = ClusterFixture;

TEST_F(LargeInstantTest, IsReplicatedBeforeCommitWaitsForIt) {
  // A batch has 16 objects, so the instant takes 20 round trips of 30 ms.
  constexpr LpIndex kLpsPerNode = 320;
  ScriptedCluster& cluster = start_cluster(
      {.memory_budget_bytes = 1 << 20, .lps_per_node = kLpsPerNode});
  for (const NodeIndex node : cluster.list_nodes())
    cluster.get_network().delay_messages(node, 14);
  const auto measure_max_lag = [&](Duration duration) {
    Duration max_lag = 0;
    EXPECT_FALSE(cluster.run_until(duration, [&] {
      max_lag = std::max(
          max_lag, cluster.get_time() -
                       cluster.get_service(0).get_statistics().commit_point);
      return false;
    }));
    return max_lag;
  };
  const Duration usual_lag = measure_max_lag(kSecond);
  IngestBatch batch;
  for (LpIndex lp = 0; lp < 5 * kLpsPerNode; ++lp)
    batch.readings.push_back({cluster.get_time() + 500 * kMillisecond, lp});

  ASSERT_TRUE(write_batch(0, batch).ok());

  EXPECT_LT(measure_max_lag(3 * kSecond), usual_lag + 50 * kMillisecond);
}

}  // namespace
}  // namespace twinwarp::scripted
