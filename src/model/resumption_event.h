#pragma once

#include <cstring>
#include <memory>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernel/snapshot.h"
#include "plant/flow/transit_time.h"
#include "plant/tracking/resumption.h"
#include "plant/tracking/tracking_hooks.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp {

// The `migration_number` of a plant edit, in every model version. The
// migrations from model versions 1 to 5 have 1, 2, 4, 5 and 6.
inline constexpr std::uint32_t kRevisionMigrationNumber = 3;

// Makes `message` the first event of `object` after a migration. The migrations
// at one time differ in `migration_number`, which counts from 1.
inline void add_resumption_event(Snapshot& snapshot, ObjectIndex object,
                                 std::uint32_t migration_number,
                                 const plant::ResumptionMessage& message) {
  snapshot.pending_events.push_back(
      {.time = snapshot.time + 1,
       .send_time = snapshot.time,
       .sender = object,
       // No handler reaches this index, and neither does another migration.
       .index = kMaxSendsPerInstant + migration_number - 1,
       .receiver = object,
       .payload = Payload::encode(message)});
}

// Calls `edit_state` for each object that has a state. It must send nothing.
inline void edit_states(const plant::PlantModel& model, Snapshot& snapshot,
                        absl::FunctionRef<void(plant::Step&)> edit_state) {
  EventContext context(model.get_object_count());
  StateBuffer state;
  for (ObjectState& object : snapshot.objects) {
    // A failed object may have no state.
    if (get_model_bytes(object.bytes).size() < sizeof(plant::Core)) continue;
    state.resize_bytes(object.bytes.size());
    std::memcpy(state.get_data(), object.bytes.data(), object.bytes.size());
    context.begin_event({.time = snapshot.time, .receiver = object.object},
                        state, 0);
    plant::Step step(model, context);
    edit_state(step);
    object.bytes = state.get_bytes();
  }
}

// `edit_state` must also draw no random number.
inline void edit_states(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot, absl::FunctionRef<void(plant::Step&)> edit_state) {
  edit_states(plant::PlantModel(definition, /*seed=*/0, plant::Mode::kLive),
              snapshot, edit_state);
}

// Adds the records from which that event reports parts in transit to the
// directory. An existing record keeps its identity.
inline void announce_parts(plant::Step& step,
                           const std::vector<plant::Slot>& arriving_parts) {
  for (const plant::Slot& slot : arriving_parts) {
    plant::InTransitRecord record = plant::create_transit_record(slot);
    if (const auto* former = plant::find_announcement(step.get_view(), slot)) {
      record = *former;
      step.erase_record(former);
    }
    step.set_tracking_flag(plant::kHasAnnouncedParts, true);
    step.append_record(record, plant::encode_transit_key(slot.part));
  }
}

}  // namespace twinwarp
