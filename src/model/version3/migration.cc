#include "model/version3/migration.h"

namespace twinwarp::version3 {

// The states and events of version 3 are valid in version 4.
void migrate_snapshot(const std::shared_ptr<const plant::PlantDefinition>&,
                      Snapshot&) {}

}  // namespace twinwarp::version3
