#pragma once

#include <vector>

#include "kernel/snapshot.h"
#include "plant/kpi/kpi.h"
#include "plant/kpi/parts.h"
#include "scenario/context.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Reduces the snapshots of a fixed set of objects to their part of the result.
// All calls are within executor tasks.
class RunRecorder {
 public:
  virtual ~RunRecorder() = default;

  // Called for the start of the run and then for each sample time.
  virtual void record_sample(const Snapshot& snapshot) = 0;

  // If this is false, record_totals may replace record_sample at `time`.
  virtual bool needs_snapshot(Time /*time*/) const { return true; }
  virtual void record_totals(plant::KpiTotals /*totals*/) {}

  // Requires: the last sample was recorded.
  virtual pb::RunResult take_result() = 0;
};

class KpiRecorder : public RunRecorder {
 public:
  KpiRecorder(SharedDefinition definition, const pb::ScenarioRequest& request);

  void record_sample(const Snapshot& snapshot) override;
  bool needs_snapshot(Time time) const override { return time == end_time_; }
  void record_totals(plant::KpiTotals totals) override;
  pb::RunResult take_result() override { return std::move(result_); }

 private:
  // The stations at one sample, sorted by object.
  struct StationSample {
    Time time = 0;
    std::vector<plant::ActiveTime> stations;
  };

  void record_period(const StationSample& from, const StationSample& to);
  void record_final_state(const Snapshot& snapshot);

  SharedDefinition definition_;
  Time fork_time_;
  Time window_start_time_;
  Time end_time_;
  Time window_end_time_;
  StationSample window_start_;
  StationSample window_end_;
  pb::RunResult result_;
};

// Returns the union of the results of disjoint sets of objects in one run.
pb::RunResult merge_run_results(std::vector<pb::RunResult> parts);

// Derives what needs the whole plant, which `result` must cover.
void complete_run_result(const plant::PlantDefinition& definition,
                         pb::RunResult& result);

plant::KpiTotals get_sample_totals(const pb::RunResult& result,
                                   int sample_index);
plant::PartTotals get_part_totals(const pb::RunOutcome& outcome);

}  // namespace twinwarp
