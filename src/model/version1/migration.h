#pragma once

#include <memory>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::version1 {

// Converts the states and pending events of some LPs to model version 2. What
// must reach other objects follows 1 ns later; see plant/tracking/resumption.h.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot);

}  // namespace twinwarp::version1
