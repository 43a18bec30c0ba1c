#pragma once

// What a forecast needs of the body directory, whose departures accumulate for
// a week. It reads them only for the IDs that its own changes order. See
// journal/fork-size.md.

#include <span>
#include <vector>

#include "kernel/reading.h"
#include "kernel/snapshot.h"
#include "plant/definition/definition.h"
#include "plant/state/part_id.h"

namespace twinwarp::plant {

// Erases all departures, and the locations of the IDs that no order can have.
void prune_fork(Snapshot& live);

// Returns the IDs of the orders in `changes`, a result of convert_changes.
std::vector<PartId> list_ordered_ids(const PlantDefinition& definition,
                                     std::span<const Reading> changes);

// Returns those of `ids` that the objects of `live` know as shipped or
// scrapped.
std::vector<PartId> select_completed_ids(const PlantDefinition& definition,
                                         const Snapshot& live,
                                         std::span<const PartId> ids);

// Returns the readings that give a pruned fork a departure for each of `ids`.
// They do not depend on the order of `ids`.
std::vector<Reading> create_departure_readings(
    const PlantDefinition& definition, std::span<const PartId> ids,
    Time fork_time);

}  // namespace twinwarp::plant
