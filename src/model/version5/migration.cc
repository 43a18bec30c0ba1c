#include "model/version5/migration.h"

namespace twinwarp::version5 {

// Every state of version 5 is one of version 6.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& /*definition*/,
    Snapshot& /*snapshot*/) {}

}  // namespace twinwarp::version5
