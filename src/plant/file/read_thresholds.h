#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Reads the member "thresholds" of the JSON object `text` as in a plant file.
absl::StatusOr<std::vector<Threshold>> parse_thresholds(
    const PlantDefinition& plant, const std::string& text);

}  // namespace twinwarp::plant
