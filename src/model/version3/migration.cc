#include "model/version3/migration.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "model/resumption_event.h"
#include "plant/flow/transit_time.h"
#include "plant/orders/orders.h"
#include "plant/state/held_parts.h"

namespace twinwarp::version3 {

// Without readers, version 3 did not register a source at the home objects of
// its orders, nor their bodies. Changes left the records of removed sensors and
// the reservations of ovens as they were, and the removal of a transfer took
// its travel time. A device had the default calendar, and its alarms did not
// reach its station. A transfer did not know of its parts in transit.
void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  // By receiver, in the order of arrival.
  absl::flat_hash_map<ObjectIndex, std::vector<Event>> arrivals;
  std::ranges::sort(snapshot.pending_events, {}, &Event::get_key);
  for (Event& event : snapshot.pending_events) {
    if (plant::find_part_in_transit(event))
      arrivals[event.receiver].push_back(event);
    if (event.payload.decode<plant::MessageKind>() ==
        plant::MessageKind::kOutputStatus) {
      event.time = snapshot.time + 1;
    }
  }
  edit_states(definition, snapshot, [&](plant::Step& step) {
    bool has_unregistered_body = false;
    const auto is_unregistered = [&](const plant::Slot& slot) {
      return !definition->has_body_id_sensors && !slot.part.id.is_generated();
    };
    plant::visit_held_parts(step.get_view(),
                            [&](const plant::Slot& slot, plant::Holding) {
                              has_unregistered_body |= is_unregistered(slot);
                            });
    for (const Event& event : arrivals[step.get_index()]) {
      plant::record_expected_arrival(step, event.time);
      const plant::Slot slot = plant::find_part_in_transit(event).value();
      const bool is_announced =
          plant::find_announcement(step.get_view(), slot) != nullptr;
      if (is_announced || is_unregistered(slot) ||
          step.get_view().count_records<plant::InTransitRecord>() <
              plant::kMaxListedTransitCount)
        announce_parts(step, {slot});
      has_unregistered_body |= !definition->has_body_id_sensors &&
                               (is_announced || is_unregistered(slot));
    }
    if (plant::has_orders(step.get_view()) || has_unregistered_body ||
        definition->objects[step.get_index()].is_device() ||
        step.get_core().has_condition(plant::kHasOverrides | plant::kIsRevised |
                                      plant::kStopped)) {
      add_resumption_event(snapshot, step.get_index(), 4, {});
    }
  });
}

}  // namespace twinwarp::version3
