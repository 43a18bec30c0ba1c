#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "plant/definition/definition.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Returns the result as docs/what-if.md describes it, or null if the record has
// none. The series is that of `area`, or else of the whole plant. Thread-safe.
nlohmann::json describe_result(const plant::PlantDefinition& plant,
                               const pb::ScenarioRecord& record,
                               std::optional<plant::AreaIndex> area);

}  // namespace twinwarp
