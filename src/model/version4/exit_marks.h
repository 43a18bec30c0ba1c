#pragma once

#include <memory>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::version4 {

// Gives each part the ExitMarks of the areas in which it has counted as a job.
void migrate_exit_marks(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot);

}  // namespace twinwarp::version4
