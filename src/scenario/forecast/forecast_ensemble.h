#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "scenario/scheduler/run_producer.h"
#include "scenario/scheduler/scenario_job.h"

namespace twinwarp {

// Replicates the rolling forecast on idle nodes, so that its KPIs have
// percentiles. See journal/what-if-questions.md.
class ForecastEnsemble : public RunProducer {
 public:
  ForecastEnsemble(ScenarioContext& context, BaselineDirectory& baselines)
      : context_(context), baselines_(baselines) {}

  // `forecast` is done. Earlier results are void unless they start at or after
  // `last_change_time`.
  void set_forecast(const ScenarioJob& forecast, Time last_change_time);

  std::vector<NodeIndex> tick() override;
  bool needs_dispatch() const override {
    return is_size_due_ || (next_ != nullptr && next_->can_start_run());
  }
  bool start_runs(DispatchStage stage, NodePool& pool) override;
  void add_runs_to_pool(NodePool& pool,
                        pb::RunPriority priority) const override;

  // Returns the latest complete ensemble, or null. A call raises the budget of
  // the next ones.
  const ScenarioJob* request_result();

 private:
  std::uint32_t choose_replication_count(const NodePool& pool) const;

  ScenarioContext& context_;
  BaselineDirectory& baselines_;
  // Of the latest forecast, with the most replications that were started.
  pb::ScenarioRequest request_;
  std::uint64_t run_event_count_ = 0;
  // Whether the forecast or the budget has changed since start_runs.
  bool is_size_due_ = false;
  Time demand_end_time_ = kMinTime;
  std::unique_ptr<ScenarioJob> current_;
  std::unique_ptr<ScenarioJob> next_;
};

}  // namespace twinwarp
