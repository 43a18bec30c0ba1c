#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "scenario/context.h"
#include "scenario/executor.h"
#include "scenario/scenario.pb.h"
#include "storage/storage.h"
#include "twin/twin_service.h"

namespace twinwarp {

struct ScenarioOptions {
  // Random, non-zero and different for each ScenarioService ever constructed.
  std::uint64_t incarnation = 0;
  // For all scenario and forecast runs on this node.
  std::size_t memory_budget_bytes = std::size_t{256} << 20;
  // How far the rolling forecast reaches; 0 disables it.
  Duration forecast_horizon = 8 * kHour;
  // A computation of at most this duration uses no shared baselines.
  Duration baseline_threshold = 0;
};

struct ScenarioStatistics {
  // Counted on the scheduler's node; 0 elsewhere.
  std::size_t unfinished_scenario_count = 0;
  // Of this node.
  std::size_t active_worker_count = 0;
  std::size_t baseline_count = 0;
};

// What-ifs and the rolling forecast, as seen from any node. Deterministic: it
// reaches the outside only through the interfaces that it is given. They must
// outlive it and deliver nothing after its destruction.
//
// Construct it in TwinNodeOptions::on_service_created, for a plant model, and
// call tick every few milliseconds. All calls and callbacks are on the protocol
// thread. A callback may run within the call, and runs with kUnavailable if the
// cluster cannot answer.
class ScenarioService {
 public:
  ScenarioService(const ScenarioOptions& options, TwinService& twin,
                  const Clock& clock, Storage& storage, Executor& executor);
  ~ScenarioService();

  void tick();

  // Returns the record once it is durable, or fails with kResourceExhausted.
  // Requires: `request` passed validate_request, and its fork time is set and
  // committed. If a stored scenario has the same `request_id`, which may be
  // empty for none, its record is returned instead. An `attempt` other than 0
  // must still have its reservation.
  void submit_scenario(pb::ScenarioRequest request,
                       Callback<pb::ScenarioRecord> done,
                       std::string_view request_id = "",
                       RequestCheck check_awaited = absl::OkStatus,
                       std::uint64_t attempt = 0);
  // Passes on the record of an accepted submission once it is durable. After
  // kNotFound, the attempt has reserved `request_id`, unless that is empty.
  void reserve_submission(
      std::string_view request_id,
      std::function<void(const absl::StatusOr<pb::ScenarioRecord>&,
                         std::uint64_t attempt)>
          done);
  // Lets the next attempt with `request_id` proceed.
  void release_submission(std::string_view request_id, std::uint64_t attempt);
  // These two fail with kNotFound for an unknown id.
  void read_scenario(const std::string& id, pb::ScenarioRead::Detail detail,
                     Callback<pb::ScenarioRecord> done);
  void cancel_scenario(const std::string& id, Callback<pb::ScenarioRecord> done,
                       RequestCheck check_awaited = absl::OkStatus);
  // Newest first, without results. An empty `before_id` starts at the newest.
  void list_scenarios(std::uint32_t limit, const std::string& before_id,
                      Callback<pb::ScenarioRecords> done);

  // As ForecastRecord::list_forecasts.
  void list_forecasts(std::uint32_t limit, Callback<pb::ScenarioRecords> done);
  // Returns nothing unless this node is the scheduler and has a forecast.
  // It reads nothing unless is_needed holds for the first replication.
  std::optional<pb::ScenarioRecord> read_local_forecast(
      const std::function<bool(const pb::ScenarioRecord&)>& is_needed);
  void read_forecast(pb::ScenarioRead::Detail detail,
                     Callback<pb::ScenarioRecord> done);
  // Every node must register the same functions before it handles messages.
  void register_forecast_function(std::string name, ForecastFunction function);
  // Fails with kInvalidArgument if the query's time is after the forecast, and
  // with kFailedPrecondition if it is before it.
  void query_forecast(const pb::ForecastQuery& query,
                      Callback<pb::ForecastAnswer> done);

  ScenarioStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
