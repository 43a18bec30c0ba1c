#pragma once

#include "scenario/scenario.pb.h"

// Decides whether the whole effect of a request's changes has reached the
// sinks. See journal/settling.md.
namespace twinwarp {

// Requires: `request` has a pb::SettlingPlan.
pb::SettlingSample measure_settling(const pb::ScenarioRequest& request,
                                    int alternative_index,
                                    const pb::RunResult& run,
                                    const pb::RunResult& baseline);

// Judges the means of the samples in result.scenario_runs, which is not empty.
pb::ScenarioResult::Settling evaluate_settling(
    const pb::ScenarioRequest& request, int alternative_index,
    const pb::ScenarioResult& result);

// Whether each alternative of `result` is known to have settled.
bool are_alternatives_settled(const pb::ScenarioResult& result);

// Whether `result` has overall KPIs and ranks: if it has settled, or if it has
// no such verdict and its runs cannot be extended.
bool is_conclusive(const pb::ScenarioRequest& request,
                   const pb::ScenarioResult& result);

}  // namespace twinwarp
