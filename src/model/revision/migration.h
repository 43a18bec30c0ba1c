#pragma once

#include "kernel/snapshot.h"
#include "plant/model/plant_model.h"

namespace twinwarp::plant {

// Converts whole LPs from one revision of a plant to the next, and adds their
// new objects. The result for an object depends only on its own state, its
// pending events and the two definitions, so both ends of a link decide alike
// without seeing each other. An object that the revision does not affect keeps
// its bytes.
void migrate_to_revision(const PlantModel& from, const PlantModel& to,
                         Snapshot& snapshot);

}  // namespace twinwarp::plant
