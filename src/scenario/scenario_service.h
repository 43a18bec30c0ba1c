#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "kernel/snapshot.h"
#include "scenario/executor.h"
#include "storage/storage.h"
#include "transport/network.h"
#include "twin/twin_service.h"

namespace twinwarp {

struct ScenarioOptions {
  // Random, non-zero and different for each ScenarioService ever constructed.
  std::uint64_t incarnation = 0;
  // For all scenario and forecast runs on this node.
  std::size_t memory_budget_bytes = std::size_t{256} << 20;
  // How far the rolling forecast reaches; 0 disables it.
  Duration forecast_horizon = 8 * kHour;
};

// Evaluates a query on the whole plant's forecast state. Runs on an executor
// thread, so it may read only immutable data.
using ForecastFunction = std::function<std::string(const Snapshot& plant,
                                                   std::string_view argument)>;

struct ForecastAnswer {
  // The commit point from which the forecast started.
  Time commit_point = 0;
  // The result of the ForecastFunction.
  std::string value;
};

struct ScenarioStatistics {
  // Counted on the coordinator; 0 elsewhere.
  std::uint64_t unfinished_scenario_count = 0;
  // Of this node.
  std::uint64_t active_worker_count = 0;
  std::uint64_t committed_event_count = 0;
  std::uint64_t rolled_back_count = 0;
};

// What-ifs and the rolling forecast, as seen from any node. Deterministic: it
// reaches the outside only through the interfaces that it is given. They must
// outlive it and deliver nothing after its destruction: destroy the executor,
// this service and the TwinNode together. It handles Lane::kScenario.
//
// Construct it in TwinNodeOptions::on_service_created, for a plant model, and
// call tick at least every 50 ms. All calls and callbacks are on the protocol
// thread. A callback may run within the call, and runs with kUnavailable if the
// cluster cannot answer. Documents are JSON text, as in docs/what-if.md.
class ScenarioService : public NetworkHandler {
 public:
  ScenarioService(const ScenarioOptions& options, TwinService& twin,
                  const Clock& clock, Network& network, Storage& storage,
                  Executor& executor);
  ~ScenarioService() override;

  void handle_message(NodeIndex sender, Lane lane,
                      std::string_view message) override;
  void handle_link_failure(NodeIndex peer, Lane lane) override;
  void tick();

  // Returns the id once the request is durable. `planner` is the authenticated
  // name, or empty. Fails with kInvalidArgument, with kFailedPrecondition if
  // "at" is not committed, or with kResourceExhausted if the queue is full.
  void submit_scenario(std::string_view request, std::string planner,
                       Callback<std::string> done);
  // These three fail with kNotFound for an unknown id.
  void get_scenario(const std::string& id, Callback<std::string> done);
  void cancel_scenario(const std::string& id, Callback<std::string> done);
  void export_scenario_csv(const std::string& id, Callback<std::string> done);
  // Newest first, without results.
  void list_scenarios(std::size_t limit, Callback<std::string> done);

  // Returns the forecast's commit point, age and KPIs.
  void get_forecast(Callback<std::string> done);
  // Every node must register the same functions before it handles messages.
  void register_forecast_function(std::string name, ForecastFunction function);
  // Evaluates a registered function on the forecast state at `time`. Fails with
  // kOutOfRange if the forecast does not cover `time`.
  void query_forecast(Time time, std::string function, std::string argument,
                      Callback<ForecastAnswer> done);

  ScenarioStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
