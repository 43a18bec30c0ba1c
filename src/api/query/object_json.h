#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "history/segment.h"
#include "model/plant_version.h"

namespace twinwarp {

// Returns the "state" of GET /v1/objects/NAME. `last_readings` is as in
// LpState, and may include other objects' sensors. Thread-safe.
nlohmann::json describe_object(const PlantVersion& version, ObjectIndex object,
                               std::string_view state,
                               const std::vector<Reading>& last_readings);

}  // namespace twinwarp
