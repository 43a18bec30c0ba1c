#pragma once

#include <optional>

#include "plant/definition/clock_time.h"
#include "scenario/scenario.pb.h"

// How long the runs of a request continue beyond its window. See
// journal/settling.md.
namespace twinwarp {

// Sets the pb::SettlingPlan of a valid request and the default of its
// extension, and adds the extension to the horizon. Takes as long as
// validate_request.
void extend_horizon(const plant::PlantDefinition& definition,
                    const plant::Schedule& schedule,
                    pb::ScenarioRequest& request);

// Returns `request` with at least twice the time after its changes, up to
// kMaxHorizon. Returns nothing if it is not extensible, has that horizon, or
// would take too long for a plant of `object_count` objects.
std::optional<pb::ScenarioRequest> lengthen_extension(
    pb::ScenarioRequest request, std::size_t object_count);

// Returns the request that follows the complete runs of `request`, or nothing
// if their result is final. With a precision, it is final only if each shorter
// extension is unsettled with the same `replication_count`.
std::optional<pb::ScenarioRequest> select_next_extension(
    pb::ScenarioRequest request, std::uint32_t replication_count,
    bool is_settled, std::size_t object_count);

}  // namespace twinwarp
