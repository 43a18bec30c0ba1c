#include <gtest/gtest.h>

#include "cluster/settings.h"
#include "simulator/fault_budget.h"

namespace twinwarp::simulator {
namespace {

std::ptrdiff_t count_scenario_keys(Machine& machine) {
  return std::ranges::count_if(
      machine.get_disk().durable_contents,
      [](const auto& entry) { return entry.first.starts_with('w'); });
}

// Otherwise an operator who replaces disks in turn could lose a what-if.
TEST(ScenarioRepairTest, AControlNodeIsRepairedOnlyWithAllWhatIfs) {
  Environment environment(0);
  const Parameters parameters{
      .uses_plant = true,
      .runs_scenarios = true,
      .settings = get_default_settings(),
      .memory_budget_bytes = std::size_t{512} << 20,
      .network = {.max_bulk_latency = 100 * kMillisecond},
      .tick_interval = TwinNode::kTickInterval,
      .max_sync_duration = kMillisecond};
  const TestModel model =
      create_plant_model(parameters.lp_count, environment.get_random());
  SimulatedCluster cluster(environment, parameters, model);
  cluster.create_cluster();
  environment.run_for(3 * kSecond);
  for (int seed = 0; seed < 10; ++seed) {
    pb::ScenarioRequest request;
    request.set_fork_time(kSimulationStart);
    request.set_horizon(kSecond);
    request.set_sample_interval(kSecond);
    request.set_seed(seed);
    request.set_replication_count(1);
    request.set_changes("[]");
    request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
    cluster.send_request<pb::ScenarioRecord>(
        0,
        [&cluster, request](TwinService&, Callback<pb::ScenarioRecord> done) {
          cluster.get_machine(0).get_scenarios().submit_scenario(
              request, std::move(done));
        },
        [](const auto& record) { EXPECT_TRUE(record.ok()); });
  }
  environment.run_for(10 * kSecond);
  Machine& machine = cluster.get_machine(3);
  const std::ptrdiff_t key_count = count_scenario_keys(machine);
  ASSERT_GE(key_count, 10);

  machine.begin_outage(Machine::StopMode::kKill);
  machine.get_disk().durable_contents.clear();
  machine.end_outage();
  for (const Time deadline = environment.get_time() + kMinute;;) {
    ASSERT_LT(environment.get_time(), deadline);
    const auto status =
        cluster.wait_for_result<pb::ClusterStatus>(3 * kSecond, request_status);
    if (status.ok() && is_machine_repaired(cluster, 3, *status)) break;
  }
  EXPECT_EQ(count_scenario_keys(machine), key_count);
}

}  // namespace
}  // namespace twinwarp::simulator
