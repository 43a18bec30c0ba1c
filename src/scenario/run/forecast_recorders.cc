#include "scenario/run/forecast_recorders.h"

#include <algorithm>

#include "scenario/run/run_program.h"

namespace twinwarp {
namespace {

class ForecastRecorder : public KpiRecorder {
 public:
  ForecastRecorder(SharedDefinition definition,
                   const pb::RunSpecification& forecast,
                   std::shared_ptr<Checkpoints> checkpoints)
      : KpiRecorder(std::move(definition), forecast.request()),
        checkpoint_times_(list_checkpoint_times(forecast)),
        checkpoints_(std::move(checkpoints)) {}

  bool needs_snapshot(Time time) const override {
    return KpiRecorder::needs_snapshot(time) ||
           std::ranges::binary_search(checkpoint_times_, time);
  }

  void record_sample(const Snapshot& snapshot) override {
    KpiRecorder::record_sample(snapshot);
    if (std::ranges::binary_search(checkpoint_times_, snapshot.time)) {
      checkpoints_->emplace(snapshot.time, compress_fork(snapshot));
    }
  }

 private:
  std::vector<Time> checkpoint_times_;
  std::shared_ptr<Checkpoints> checkpoints_;
};

class QueryRecorder : public RunRecorder {
 public:
  QueryRecorder(SharedDefinition definition, pb::ForecastQuery query,
                ForecastFunction function)
      : plant_(std::move(definition)),
        query_(std::move(query)),
        function_(std::move(function)) {}

  void record_sample(const Snapshot& snapshot) override {
    // A query at the time of a checkpoint has two samples at that time.
    if (function_ && snapshot.time == query_.time() &&
        result_.values().empty()) {
      result_.add_values(function_(plant_, snapshot, query_.argument()));
    }
  }

  pb::RunResult take_result() override { return std::move(result_); }

 private:
  PlantVersion plant_;
  pb::ForecastQuery query_;
  ForecastFunction function_;
  pb::RunResult result_;
};

}  // namespace

std::shared_ptr<RunRecorder> create_forecast_recorder(
    SharedDefinition definition, const pb::RunSpecification& forecast,
    std::shared_ptr<Checkpoints> checkpoints) {
  return std::make_shared<ForecastRecorder>(std::move(definition), forecast,
                                            std::move(checkpoints));
}

std::shared_ptr<RunRecorder> create_query_recorder(SharedDefinition definition,
                                                   pb::ForecastQuery query,
                                                   ForecastFunction function) {
  return std::make_shared<QueryRecorder>(std::move(definition),
                                         std::move(query), std::move(function));
}

}  // namespace twinwarp
