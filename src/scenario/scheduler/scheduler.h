#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "control/fence_table.h"
#include "scenario/baseline/ensemble.h"
#include "scenario/forecast/forecast_record.h"
#include "scenario/forecast/forecaster.h"
#include "scenario/scheduler/calibrator.h"
#include "scenario/scheduler/fork_time_selector.h"
#include "scenario/scheduler/request_reservations.h"
#include "scenario/scheduler/run_dispatcher.h"
#include "scenario/scheduler/scenario_queue.h"
#include "scenario/store/record_finalizer.h"

namespace twinwarp {

// The limits that docs/what-if.md states.
inline constexpr std::size_t kMaxQueueLength = 256;
inline constexpr std::size_t kMaxQueueLengthPerPlanner = 64;

// Runs the unfinished scenarios and the forecast. It exists on the node that
// find_scheduler names. Two may exist briefly, which only duplicates work.
class Scheduler {
 public:
  Scheduler(ScenarioContext& context, ReplicatedStore& store,
            Duration forecast_horizon);

  void tick();
  // Every request may be repeated.
  void handle_request(const pb::ScenarioCommand& command,
                      Callback<pb::ScenarioRecord> reply);
  void handle_request(const pb::ScenarioListRequest& request,
                      const Callback<pb::ScenarioRecords>& reply);
  void handle_request(const pb::ForecastQuery& query,
                      Callback<pb::ForecastAnswer> reply);
  // Returns `request` with the fork time at which to submit it.
  void handle_request(const pb::ScenarioRequest& request,
                      Callback<pb::ScenarioRequest> reply);
  void handle_request(const pb::ScenarioFenceRequest& /*request*/,
                      const Callback<pb::CommandFence>& reply) const {
    reply(fences_.issue_fence());
  }
  // Must succeed before each handle_request.
  absl::Status prepare_request();

  absl::StatusOr<pb::ScenarioRecord> read_forecast(bool uses_ensemble) {
    return forecaster_.read_record(pb::ScenarioRead::RESULT, uses_ensemble);
  }
  std::size_t count_unfinished_scenarios() const { return entries_.size(); }

 private:
  // A scenario stays here until its final record is durable.
  struct Entry {
    std::unique_ptr<ScenarioJob> job;
    bool is_writing = false;
    // Until propose_submission has succeeded. Its job runs, but stores nothing.
    bool is_tentative = false;
    // Whether it may be why its earlier schedulers were lost.
    bool is_suspected = false;
    // See pb::ScenarioRecord: the value to store, and the durable one.
    std::uint32_t reported_replication_end = 0;
    std::uint32_t durable_replication_end = 0;
    Time next_write_time = 0;
    // When it was added, or its progress was last saved.
    Time save_time = 0;
    std::vector<Callback<pb::ScenarioRecord>> cancellations;
  };

  void submit_scenario(const pb::ScenarioRequest& request,
                       Callback<pb::ScenarioRecord> done);
  void propose_submission(const pb::ScenarioRequest& request,
                          Callback<pb::ScenarioRecord> done);
  // Replies with the scenario `id` once it is durable.
  void repeat_submission(const std::string& id,
                         Callback<pb::ScenarioRecord> done);
  // See format_scenario_id.
  std::optional<std::string> find_id_with_same_number(
      const std::string& id) const;
  absl::Status check_capacity(const pb::ScenarioRequest& request) const;
  void read_scenario(const pb::ScenarioRead& read,
                     Callback<pb::ScenarioRecord> done);
  // Replies once a later scheduler would know which replications to restore.
  void report_result(Entry& entry, pb::ScenarioRead read,
                     Callback<pb::ScenarioRecord> done);
  void cancel_scenario(const std::string& id,
                       Callback<pb::ScenarioRecord> done);
  absl::StatusOr<pb::ScenarioRecords> list_scenarios(
      std::size_t limit, const std::string& before_id);
  static pb::ScenarioRecord copy_visible_record(
      const Entry& entry, pb::ScenarioRead::Detail detail);

  bool is_synchronized() const {
    return last_synchronization_time_ >= last_interruption_time_;
  }
  void detect_interruption();
  void drop_superseded_entries();
  void synchronize_store();
  void adopt_stored_scenarios();
  bool can_adopt_record(const pb::ScenarioRecord& record);
  void adopt_record(pb::ScenarioRecord record);
  Entry& add_entry(const pb::ScenarioRecord& record);
  void repeat_job(Entry& entry, const pb::ScenarioRequest& request);
  void save_progress(Entry& entry);
  void write_final_record(const std::string& id, Entry& entry);

  ScenarioContext& context_;
  ReplicatedStore& store_;
  FenceTable fences_{context_.clock, [this] {
                       return context_.twin.get_configuration().epoch();
                     }};
  RecordFinalizer finalizer_{store_};
  RequestReservations reservations_;
  RunDispatcher dispatcher_{context_};
  BaselineDirectory baselines_;
  CacheInventory inventory_{context_, baselines_};
  LiveChangeMonitor live_changes_;
  ForkTimeSelector fork_time_selector_;
  Ensemble ensemble_;
  ForecastEnsemble forecast_ensemble_{context_, baselines_};
  ScenarioQueue queue_{context_, baselines_, dispatcher_.get_pool_builder()};
  Forecaster forecaster_;
  ForecastRecord forecast_record_;
  Calibrator calibrator_{context_, queue_};
  std::map<std::string, Entry> entries_;
  // When the last successful synchronization started.
  Time last_synchronization_time_ = kMinTime;
  Time next_synchronization_time_ = 0;
  Time last_interruption_time_ = 0;
  Time last_check_time_ = 0;
  Time next_adoption_time_ = 0;
  // Written by adopt_record since the last pass of adoptions began.
  std::size_t adopted_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
