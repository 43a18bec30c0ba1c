#include "model/version2/migration.h"

#include "model/resumption_event.h"

namespace twinwarp::version2 {

void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  // The request of a spare that was deferred by 1 ns. The spare stays unused.
  std::erase_if(snapshot.pending_events, [](const Event& event) {
    return event.payload.decode<plant::MessageKind>() ==
           plant::MessageKind::kDivert;
  });
  for (const ObjectState& state : snapshot.objects) {
    const plant::ObjectDefinition& object = definition->objects[state.object];
    if (object.has_devices || object.has_completion_sensor) {
      add_resumption_event(snapshot, state.object, 2, {});
    }
  }
}

}  // namespace twinwarp::version2
