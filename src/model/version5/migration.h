#pragma once

#include <memory>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::version5 {

// Converts some LPs to model version 6.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot);

}  // namespace twinwarp::version5
