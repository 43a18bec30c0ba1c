#include "model/version4/migration.h"

#include "model/version4/exit_marks.h"

namespace twinwarp::version4 {

void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  migrate_exit_marks(definition, snapshot);
}

}  // namespace twinwarp::version4
