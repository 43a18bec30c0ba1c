#pragma once

#include <memory>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::version4 {

// Converts some LPs to model version 5.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot);

}  // namespace twinwarp::version4
