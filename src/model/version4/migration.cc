#include "model/version4/migration.h"

namespace twinwarp::version4 {

// The states and events of version 4 are valid in version 5.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& /*definition*/,
    Snapshot& /*snapshot*/) {}

}  // namespace twinwarp::version4
