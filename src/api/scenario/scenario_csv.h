#pragma once

#include <string>

#include "plant/definition/definition.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Whether the scenario is unfinished, or ended before its last replication.
bool is_result_partial(const pb::ScenarioRecord& record);

// Returns one row for each area, interval and KPI, as docs/what-if.md
// describes. Requires: `record` has a result with area series. Thread-safe.
std::string format_scenario_csv(const plant::PlantDefinition& plant,
                                const pb::ScenarioRecord& record);

}  // namespace twinwarp
