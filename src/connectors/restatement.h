#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "connectors/replay.h"

namespace twinwarp {

// Replays `interval`, with the defaults of GET /v1/kpis, as if its archived
// late readings had been in time. Returns the form of that route, with its own
// answer in the field "committed", and with "warnings".
absl::StatusOr<nlohmann::json> restate_kpis(
    HttpClient& client, const ReplayInterval& interval,
    const std::optional<std::string>& object_name);

}  // namespace twinwarp
