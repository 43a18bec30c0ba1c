#include <algorithm>
#include <functional>
#include <numeric>
#include <string>
#include <vector>

#include "placement/tree.h"
#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {
namespace {

// Each node has a gateway, with the flush interval and the allowance of the
// reference load. The flushes are evenly spaced.
class SteadyLagTest : public ClusterFixture {
 protected:
  static constexpr NodeIndex kNodeCount = 140;
  static constexpr int kFlushStepCount = 100;
  static constexpr Duration kFlushInterval = kFlushStepCount * kMillisecond;
  static constexpr Duration kAllowance = 45 * kMillisecond;

  SteadyLagTest() {
    ClusterOptions options{.node_count = kNodeCount};
    options.settings.set_lateness(0);
    start_cluster(options);
    std::iota(gateway_nodes_.begin(), gateway_nodes_.end(), 0);
    const std::vector<NodeIndex> inner_nodes =
        list_inner_tree_nodes(get_cluster().get_service(0).get_configuration());
    for (std::size_t rank = 0; rank < 10; rank += 2)
      relays_.push_back(inner_nodes[rank]);
    std::stable_partition(
        gateway_nodes_.begin(), gateway_nodes_.end(), [this](NodeIndex node) {
          return std::ranges::none_of(relays_, [node](NodeIndex relay) {
            return node <= relay && relay < node + 5;
          });
        });
    for (int round = 0; round < 5; ++round) run_round([](int) {});
  }

  // Runs one flush interval, and returns the highest lag at the coordinator.
  // `prepare_step` gets the number of each step.
  Duration run_round(const std::function<void(int)>& prepare_step) {
    ScriptedCluster& cluster = get_cluster();
    Duration max_lag = 0;
    for (int step = 0; step < kFlushStepCount; ++step) {
      prepare_step(step);
      const Time now = cluster.get_time();
      for (NodeIndex index = step; index < kNodeCount;
           index += kFlushStepCount) {
        const NodeIndex node = gateway_nodes_[index];
        IngestBatch batch{.source = std::to_string(node),
                          .watermark = now - kAllowance,
                          .readings = {{now, node}}};
        // It breaks the previous watermark.
        if (++request_count_ % 13 == 0)
          batch.readings.push_back(
              {now - 2 * kFlushInterval + 40 * kMillisecond, node});
        submit_batch(node, batch);
      }
      // A read updates the statistics sooner than the next wave.
      cluster.get_service(0).get_commit_point([](const auto&) {});
      cluster.run_for(kMillisecond);
      max_lag = std::max(
          max_lag, now - cluster.get_service(0).get_statistics().commit_point);
    }
    return max_lag;
  }

  // The root's children in one tree. The gateways of the logs of which they are
  // members flush before step 40.
  std::vector<NodeIndex> relays_;

 private:
  // In the order of their flushes.
  std::vector<NodeIndex> gateway_nodes_ = std::vector<NodeIndex>(kNodeCount);
  int request_count_ = 0;
};

TEST_F(SteadyLagTest, RelaysThatStallBetweenTheirGatewaysFlushesDelayNothing) {
  const Duration quiet_lag = run_round([](int) {});
  EXPECT_LT(quiet_lag, kFlushInterval + kAllowance + 35 * kMillisecond);
  const auto pause_relays = [this](int step) {
    for (const NodeIndex relay : relays_)
      get_cluster().get_machine(relay).is_paused = step >= 55;
  };
  for (int round = 0; round < 3; ++round)
    EXPECT_LE(run_round(pause_relays), quiet_lag + 5 * kMillisecond);
}

}  // namespace
}  // namespace twinwarp::scripted
