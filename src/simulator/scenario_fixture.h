#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "cluster/settings.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

struct ScenarioClusterOptions {
  std::uint32_t node_count = 5;
  Duration max_bulk_latency = 5 * kMillisecond;
  // Of the what-ifs on each node.
  std::size_t memory_budget_bytes = std::size_t{256} << 20;
};

// A running cluster of simulated nodes that accepts what-ifs.
class ScenarioFixture : public testing::Test {
 protected:
  explicit ScenarioFixture(const ScenarioClusterOptions& options = {})
      : parameters_{.node_count = options.node_count,
                    .uses_plant = true,
                    .runs_scenarios = true,
                    .scenario_memory_budget_bytes = options.memory_budget_bytes,

                    .settings = get_default_settings(),
                    .memory_budget_bytes = std::size_t{512} << 20,
                    .network = {.max_bulk_latency = options.max_bulk_latency},
                    .tick_interval = TwinNode::kTickInterval,
                    .max_sync_duration = kMillisecond} {
    cluster_.create_cluster();
    environment_.run_for(3 * kSecond);
  }

  static pb::ScenarioRequest create_request() {
    pb::ScenarioRequest request;
    request.set_fork_time(kSimulationStart);
    request.set_horizon(kSecond);
    request.set_sample_interval(kSecond);
    return request;
  }

  ScenarioService& get_scenarios(const TwinService& twin) const {
    return cluster_.get_machine(twin.get_node_index()).get_scenarios();
  }

  // The result receives the id once the scenario is accepted.
  std::shared_ptr<std::string> send_scenario(
      const pb::ScenarioRequest& request) {
    auto id = std::make_shared<std::string>();
    cluster_.send_request<pb::ScenarioRecord>(
        0,
        [this, request](TwinService& twin, Callback<pb::ScenarioRecord> done) {
          get_scenarios(twin).submit_scenario(request, std::move(done));
        },
        [id](const auto& record) { *id = record.value().request().id(); });
    return id;
  }

  // Returns the id.
  std::string submit_scenario(const pb::ScenarioRequest& request) {
    const auto id = send_scenario(request);
    environment_.run_until(3 * kSecond, [&] { return !id->empty(); });
    return *id;
  }

  Environment environment_{0};
  const Parameters parameters_;
  const TestModel model_ =
      create_plant_model(parameters_.lp_count, environment_.get_random());
  SimulatedCluster cluster_{environment_, parameters_, model_};
};

}  // namespace twinwarp::simulator
