#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "kernel/reading.h"
#include "kernel/snapshot.h"
#include "plant/model/plant_model.h"
#include "scenario/context.h"
#include "scenario/run/fork.h"
#include "scenario/run/run_result.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Returns the increasing times at which a forecast keeps its state. The first
// is the fork time.
std::vector<Time> list_checkpoint_times(const pb::RunSpecification& forecast);

// Everything that determines a run, apart from its start state.
struct RunInputs {
  RunInputs(const SharedDefinition& definition,
            const pb::RunSpecification& specification);

  Snapshot load_start_state(const Fork& fork) const;
  // Fails if the plant or this release does not permit the request's changes.
  // The first call of this or list_changes may take long.
  absl::Status check_changes() const;
  // Returns those that this run applies. Requires: check_changes would succeed.
  std::vector<Reading> list_changes() const;
  // Returns the changes and the fork readings for the objects of `start`.
  std::vector<Reading> list_readings(const Snapshot& start) const;

  Time get_end_time() const { return sample_times.back(); }

  // Returns the fraction of the run that is at or before `time`.
  double get_progress(Time time) const;

  pb::ScenarioRequest request;
  bool is_baseline;
  plant::PlantModel model;
  // That of the live plant; see plant::enable_failure_factors.
  std::uint64_t plant_seed = model.get_seed();
  Time start_time;
  std::vector<Time> sample_times;
  // Empty unless the request edits the plant.
  std::function<void(Snapshot&)> migrate_fork;
  // The result of load_completed_ids for the orders of list_changes.
  std::vector<plant::PartId> completed_ids;

 private:
  absl::StatusOr<std::vector<Reading>> convert_changes() const;

  mutable std::once_flag conversion_flag_;
  mutable absl::StatusOr<std::vector<Reading>> changes_;
};

// What one worker simulates and records, on either engine.
struct RunProgram {
  // Called with each part of start_state and its index. It may remove objects.
  using PartFilter = std::function<void(std::size_t, Snapshot&)>;

  // Records the first sample. Call it once, within an executor task.
  std::pair<Snapshot, std::vector<Reading>> load_start_state(
      const PartFilter& filter = nullptr);

  std::shared_ptr<const RunInputs> inputs;
  Fork start_state;
  std::shared_ptr<RunRecorder> recorder;
};

// Returns a program with a KpiRecorder.
RunProgram create_kpi_program(const std::shared_ptr<const RunInputs>& inputs,
                              Fork start_state);

}  // namespace twinwarp
