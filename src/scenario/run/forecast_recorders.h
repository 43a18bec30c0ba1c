#pragma once

#include <map>
#include <memory>

#include "scenario/run/fork.h"
#include "scenario/run/run_result.h"

namespace twinwarp {

// The states of one worker's objects at the times of list_checkpoint_times.
using Checkpoints = std::map<Time, Fork>;

// Records KPIs, and fills `checkpoints`.
std::shared_ptr<RunRecorder> create_forecast_recorder(
    SharedDefinition definition, const pb::RunSpecification& forecast,
    std::shared_ptr<Checkpoints> checkpoints);

// Evaluates `function` at the time of `query`, unless it is null.
std::shared_ptr<RunRecorder> create_query_recorder(SharedDefinition definition,
                                                   pb::ForecastQuery query,
                                                   ForecastFunction function);

}  // namespace twinwarp
