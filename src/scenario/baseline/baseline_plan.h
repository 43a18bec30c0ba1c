#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "scenario/baseline/baseline_directory.h"

namespace twinwarp {

enum class BaselineMode : std::uint8_t {
  kUnused,
  // Uses the baselines that some node has.
  kCached,
  // Also records the others.
  kRecorded
};

double estimate_event_count(const ScenarioContext& context, Duration horizon);

// Returns the expected duration of one full run on nodes of average speed.
Duration estimate_run_duration(const ScenarioContext& context, Duration horizon,
                               std::size_t worker_count = 1);

// Whether baselines with `horizon` fit the caches and save noticeable time.
bool is_worth_sharing(const ScenarioContext& context,
                      const BaselineDirectory& directory, Duration horizon);

// `thread_count` is the share of the cluster that `request` can expect.
BaselineMode choose_baseline_mode(const ScenarioContext& context,
                                  const BaselineDirectory& directory,
                                  const pb::ScenarioRequest& request,
                                  WorkerRange range, std::size_t thread_count);

// Decides how each run of one scenario uses the baseline of its replication.
class BaselinePlan {
 public:
  struct Step {
    enum class Kind : std::uint8_t {
      // The run gets its nodes as if there were no baselines.
      kIndependent,
      kWait,
      // A recording has started on `node`, and the run waits for it.
      kRecording,
      kRun
    };
    Kind kind = Kind::kIndependent;
    NodeIndex node = 0;
    // Absent for a full run.
    std::optional<pb::BaselineUse> use;
  };

  // `run_duration` is that of a full run.
  BaselinePlan(BaselineDirectory& directory, const pb::ScenarioRequest& request,
               BaselineMode mode, Duration run_duration);

  bool has_baseline(std::uint32_t run_index) const {
    return entries_[run_index / runs_per_replication_] != nullptr;
  }
  // Returns null unless a recording has computed the run.
  SharedResult find_result(std::uint32_t run_index) const;

  // With `has_spare_nodes`, no other run needs `idle_nodes`, so they may do
  // without the baseline. The caller must start the run if the step is kRun.
  Step take_step(std::uint32_t run_index,
                 const std::vector<NodeIndex>& idle_nodes, bool has_spare_nodes,
                 Time now);
  // Returns a kRun step on one of `nodes` for a run that no recording computes.
  // Only a short run needs a node with its baseline.
  std::optional<Step> find_early_step(
      std::uint32_t run_index, const std::vector<NodeIndex>& nodes) const;
  // Returns a kRun step if one of `idle_nodes` has the whole baseline.
  std::optional<Step> find_differential_step(
      std::uint32_t run_index, const std::vector<NodeIndex>& idle_nodes) const;

  // Whether a differential run takes a fraction of a full one, as if the
  // changes select only a few objects. Only then is a baseline worth a wait or
  // a copy.
  bool has_short_runs() const;
  void record_differential_run(Duration duration) {
    differential_durations_.record_duration(duration);
  }
  // Whether a new differential run would end sooner.
  bool is_straggler(Duration remaining_duration) const {
    return remaining_duration > estimate_differential_duration();
  }
  // Adds a waiting run to BaselineEntry::demand.
  void add_demand(std::uint32_t run_index);

  // Ends the use of the baselines of the first `replication_count`.
  void release_entries(std::uint32_t replication_count);

 private:
  bool is_computed_by_recording(std::uint32_t run_index) const;
  bool needs_recording(const BaselineReference& entry) const;
  Duration estimate_full_duration() const;
  Duration estimate_differential_duration() const;

  BaselineDirectory& directory_;
  const Duration run_duration_;
  const BaselineMode mode_;
  const Duration horizon_;
  const Duration extension_;
  const Duration sample_interval_;
  const std::uint32_t runs_per_replication_;
  const bool has_changes_;
  const bool has_narrow_changes_;
  const bool has_watched_parts_;
  StragglerDetector differential_durations_;
  // By replication.
  std::vector<BaselineReference> entries_;
};

}  // namespace twinwarp
