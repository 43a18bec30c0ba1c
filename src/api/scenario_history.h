#pragma once

#include "api/api_context.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

void register_scenario_history_function(ApiContext& context);

// Adds to a valid `request` what its result needs from committed history:
// window_start_totals and watched_parts.
void read_scenario_history(ApiContext& context, const Responder& responder,
                           pb::ScenarioRequest request,
                           std::function<void(pb::ScenarioRequest)> on_success);

}  // namespace twinwarp
