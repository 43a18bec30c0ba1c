#include "model/version3/migration.h"

#include "model/resumption_event.h"
#include "plant/model/held_parts.h"
#include "plant/model/orders.h"

namespace twinwarp::version3 {

// Without readers, version 3 did not register a source at the home objects of
// its orders, nor their bodies. Changes left the records of removed sensors and
// the reservations of ovens as they were, and the removal of a transfer took
// its travel time. A device had the default calendar, and its alarms did not
// reach its station.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  for (Event& event : snapshot.pending_events) {
    if (event.payload.decode<plant::MessageKind>() ==
        plant::MessageKind::kOutputStatus) {
      event.time = snapshot.time + 1;
    }
  }
  for (const ObjectState& state : snapshot.objects) {
    // A failed object may have no state.
    if (get_model_bytes(state.bytes).size() < sizeof(plant::Core)) continue;
    const plant::StateView view(state.bytes);
    bool has_unregistered_body = false;
    plant::visit_held_parts(view, [&](const plant::Slot& slot, plant::Holding) {
      has_unregistered_body |=
          !definition->has_body_id_sensors && !slot.part.id.is_generated();
    });
    if (plant::has_orders(view) || has_unregistered_body ||
        definition->objects[state.object].is_device() ||
        view.get_core().has_condition(plant::kHasOverrides | plant::kIsRevised |
                                      plant::kStopped)) {
      add_resumption_event(snapshot, state.object, 4, {});
    }
  }
}

}  // namespace twinwarp::version3
