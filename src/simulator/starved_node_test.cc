#include <gtest/gtest.h>

#include "cluster/settings.h"
#include "placement/placement.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {
namespace {

// Returns the state of the starved node.
pb::Member::State run_starved_cluster(Duration other_nodes_max_delay) {
  Parameters parameters{.node_count = 5,
                        .uses_plant = true,
                        .settings = get_default_settings(),
                        .memory_budget_bytes = std::size_t{512} << 20,
                        .tick_interval = TwinNode::kTickInterval,
                        .max_sync_duration = kMillisecond};
  parameters.settings.set_failure_timeout(2 * kSecond);
  Environment environment(0);
  const TestModel model =
      create_plant_model(parameters.lp_count, environment.get_random());
  SimulatedCluster cluster(environment, parameters, model);
  cluster.create_cluster();
  environment.run_for(3 * kSecond);

  for (NodeIndex node = 0; node < 4; ++node)
    cluster.get_machine(node).get_process()->set_max_scheduling_delay(
        other_nodes_max_delay);
  cluster.get_machine(4).get_process()->set_max_scheduling_delay(400 *
                                                                 kMillisecond);
  environment.run_for(12 * kSecond);

  const pb::Configuration& configuration = cluster.find_newest_configuration();
  return find_member(configuration, 4)->state();
}

TEST(StarvedNodeTest, IsRelievedDespiteALongFailureTimeout) {
  EXPECT_EQ(run_starved_cluster(0), pb::Member::RELIEVED);
}

TEST(StarvedNodeTest, IsNotRelievedIfMostOthersAreNearlyStarved) {
  EXPECT_NE(run_starved_cluster(50 * kMillisecond), pb::Member::RELIEVED);
}

}  // namespace
}  // namespace twinwarp::simulator
