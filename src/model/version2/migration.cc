#include "model/version2/migration.h"

#include "model/resumption_event.h"

namespace twinwarp::version2 {

void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  for (const ObjectState& state : snapshot.objects) {
    const plant::ObjectDefinition& object = definition->objects[state.object];
    if (object.has_devices || object.has_completion_sensor) {
      add_resumption_event(snapshot, state.object, 2, {});
    }
  }
}

}  // namespace twinwarp::version2
