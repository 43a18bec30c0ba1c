#pragma once

#include <memory>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::version2 {

// Converts some LPs to model version 3. Their states are valid as they are. An
// event 1 ns later gives robots and silent gates their new statuses.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot);

}  // namespace twinwarp::version2
