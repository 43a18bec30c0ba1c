#pragma once

// Where the twin and its sensors keep disagreeing.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string_view>

#include "kernel/model.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// `state` includes the kernel header. Disagreement::code is a Discrepancy.
std::optional<Disagreement> find_disagreement(std::string_view state);

// Returns {"object", "kind", "since"}.
nlohmann::json convert_to_json(const PlantDefinition& definition,
                               ObjectIndex object,
                               const Disagreement& disagreement);

}  // namespace twinwarp::plant
