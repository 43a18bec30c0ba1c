#include <algorithm>
#include <functional>
#include <string>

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
      for (NodeIndex node = step; node < kNodeCount; node += kFlushStepCount) {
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

 private:
  int request_count_ = 0;
};

TEST_F(SteadyLagTest, RelaysThatStallBetweenTheirGatewaysFlushesDelayNothing) {
  const Duration quiet_lag = run_round([](int) {});
  EXPECT_LT(quiet_lag, kFlushInterval + kAllowance + 35 * kMillisecond);
  // These are relays of one tree, whose gateways flush before step 40.
  const auto pause_relays = [this](int step) {
    for (const NodeIndex relay : {139, 137, 135, 133, 131})
      get_cluster().get_machine(relay).is_paused = step >= 55;
  };
  for (int round = 0; round < 3; ++round)
    EXPECT_LE(run_round(pause_relays), quiet_lag + 5 * kMillisecond);
}

}  // namespace
}  // namespace twinwarp::scripted
