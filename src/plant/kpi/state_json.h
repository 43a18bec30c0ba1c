#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Returns a forecast's `snapshot`, of whole LPs, with the statuses that robots
// have from their stations. Events for these would double the cost of a
// forecast with many robots; see journal/robot-status.md. The result is only
// for reading.
Snapshot derive_device_activities(const PlantDefinition& definition,
                                  Snapshot snapshot);

// A forecast sends no TransitMessage. Returns `snapshot` with each transfer
// working that is starved although parts are in transit. Only for statuses.
Snapshot derive_transfer_activities(Snapshot snapshot);

// Likewise for the `parts` and `part_count` of each transfer.
Snapshot derive_parts_in_transit(Snapshot snapshot);

// In the functions below, `state` includes the kernel header.

// Returns {"name", "type", "area", "status", "part_count", "parts", ...}, as
// described in docs/plant.md. Depends on `state` alone, not on a query time.
nlohmann::json convert_state_to_json(const PlantDefinition& definition,
                                     ObjectIndex object,
                                     std::string_view state);

// Returns the "alarms" of convert_state_to_json, without the cost of the rest.
nlohmann::json list_alarms(const PlantDefinition& definition,
                           std::string_view state);

// Likewise for its "estimates": {PARAMETER: {"modeled", "estimated",
// "sample_count"}}, which may be empty.
nlohmann::json list_estimates(const PlantDefinition& definition,
                              ObjectIndex object, std::string_view state);

// Returns "working", "starved", "blocked", "down", "setup", "off_shift" or,
// after a handler error, "failed".
std::string_view get_status_name(std::string_view state);

}  // namespace twinwarp::plant
