#pragma once

#include "api/api_context.h"
#include "api/scenario/scenario_schedule.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

void register_scenario_history_function(ApiContext& context);

// Calls `done` with the overrides of `plant` at the committed `time`. Without
// `has_window`, only the time zone needs them, which rarely takes a query.
void read_schedule_overrides(
    ApiContext& context, const Responder& responder,
    const plant::PlantDefinition& plant, Time time, bool has_window,
    const std::function<void(std::vector<ScheduleOverride>)>& done);

// Adds to a valid `request` what its result needs from committed history:
// window_start_totals and watched_parts.
void read_scenario_history(ApiContext& context, const Responder& responder,
                           pb::ScenarioRequest request,
                           std::function<void(pb::ScenarioRequest)> on_success);

}  // namespace twinwarp
