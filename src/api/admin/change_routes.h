#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "api/api_context.h"

namespace twinwarp {

// Returns the member "time" of `body`, if it has one.
absl::StatusOr<std::optional<Time>> parse_change_time(
    const TwinService& service, const nlohmann::json& body);

// Logs `readings`, whose times are relative to `time`, like changes.
void submit_inventory(ApiContext& context, const SharedPlantVersion& version,
                      std::optional<Time> time, std::vector<Reading> readings,
                      std::vector<std::uint32_t> indexes,
                      const Responder& responder);

}  // namespace twinwarp
