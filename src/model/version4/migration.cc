#include "model/version4/migration.h"

#include "model/resumption_event.h"
#include "model/version4/exit_marks.h"
#include "plant/kpi/observed_time.h"

namespace twinwarp::version4 {

void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  migrate_exit_marks(definition, snapshot);
  edit_states(definition, snapshot, plant::update_observed_time);
}

}  // namespace twinwarp::version4
