#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "base/compression.h"
#include "cluster/settings.h"
#include "rpc/message_codec.h"
#include "scenario/membership.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

struct ScenarioClusterOptions {
  std::uint32_t node_count = 5;
  std::uint32_t lp_count = 5;
  Duration max_bulk_latency = 5 * kMillisecond;
  // Of the what-ifs on each node.
  std::size_t memory_budget_bytes = std::size_t{256} << 20;
  Duration forecast_horizon = Parameters().forecast_horizon;
  bool has_revisions = false;
};

// A running cluster of simulated nodes that accepts what-ifs.
class ScenarioFixture : public testing::Test {
 protected:
  explicit ScenarioFixture(const ScenarioClusterOptions& options = {})
      : parameters_{.node_count = options.node_count,
                    .lp_count = options.lp_count,
                    .uses_plant = true,
                    .runs_scenarios = true,
                    .scenario_memory_budget_bytes = options.memory_budget_bytes,
                    .forecast_horizon = options.forecast_horizon,
                    .settings = get_default_settings(),
                    .memory_budget_bytes = std::size_t{512} << 20,
                    .network = {.max_bulk_latency = options.max_bulk_latency},
                    .tick_interval = TwinNode::kTickInterval,
                    .max_sync_duration = kMillisecond},
        model_(create_plant_model(options.lp_count, environment_.get_random(),
                                  options.has_revisions)) {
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

  static pb::ScenarioRequest create_paired_request(
      std::uint32_t replication_count) {
    pb::ScenarioRequest request = create_request();
    request.set_horizon(kMinute);
    request.set_replication_count(replication_count);
    request.set_includes_baseline(true);
    request.set_changes(R"([{"object": "weld", "stop_for": "1s"}])");
    return request;
  }

  // As a request without "at" and "seed".
  pb::ScenarioRequest create_default_request(std::uint32_t replication_count) {
    pb::ScenarioRequest request = create_paired_request(replication_count);
    request.set_fork_time(
        cluster_.wait_for_result<Time>(kSecond, request_commit_point).value());
    request.set_allows_earlier_fork(true);
    return request;
  }

  pb::ScenarioRecord wait_for_record(const std::string& id,
                                     const auto& is_expected) {
    for (const Time deadline = environment_.get_time() + 2 * kMinute;
         environment_.get_time() < deadline;) {
      const auto record = cluster_.wait_for_result<pb::ScenarioRecord>(
          kSecond,
          [this, id](TwinService& twin, Callback<pb::ScenarioRecord> done) {
            get_scenarios(twin).read_scenario(id, pb::ScenarioRead::RESULT,
                                              std::move(done));
          });
      if (record.ok() && is_expected(*record)) return *record;
    }
    throw Violation("scenario {} did not reach the expected state", id);
  }

  pb::ScenarioRecord wait_until_done(const std::string& id) {
    return wait_for_record(id, [](const pb::ScenarioRecord& record) {
      return record.state() == pb::ScenarioRecord::DONE;
    });
  }

  pb::ScenarioRecord run_scenario(const pb::ScenarioRequest& request) {
    return wait_until_done(submit_scenario(request));
  }

  static int count_replications(const pb::ScenarioRecord& record) {
    if (record.result().empty()) return 0;
    return parse_message<pb::ScenarioResult>(
               decompress_bytes(record.result()).value())
        .scenario_runs_size();
  }

  void set_task_intervals(Duration interval) {
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node)
      cluster_.get_machine(node).set_scenario_task_interval(interval);
  }

  NodeIndex find_scheduler_node() {
    return find_scheduler(cluster_.find_newest_configuration());
  }

  void kill_scheduler() {
    cluster_.get_machine(find_scheduler_node())
        .begin_outage(Machine::StopMode::kKill);
  }

  SimulatedNetwork::FaultId isolate_node(NodeIndex node) {
    return cluster_.get_network().add_fault(
        {[node](NodeIndex sender, NodeIndex receiver) {
          return (sender == node) != (receiver == node);
        }});
  }

  Environment environment_{0};
  const Parameters parameters_;
  const TestModel model_;
  SimulatedCluster cluster_{environment_, parameters_, model_};
};

}  // namespace twinwarp::simulator
