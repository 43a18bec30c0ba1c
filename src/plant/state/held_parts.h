#pragma once

#include <algorithm>
#include <optional>

#include "kernel/snapshot.h"
#include "plant/kpi/parts.h"
#include "plant/state/message.h"
#include "plant/state/records.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

enum class Holding { kInSlot, kComponent, kInTransit };

// Calls visit(slot, holding) for each part in `state`.
template <typename Visitor>
void visit_held_parts(const StateView& state, Visitor visit) {
  for (std::uint32_t position = 0; position < state.get_core().part_count;
       ++position) {
    const Slot& slot = state.get_slot(position);
    if (slot.part.unit_count > 0) visit(slot, Holding::kInSlot);
  }
  state.visit_records<ComponentRecord>(
      [&](auto, const ComponentRecord& record) {
        visit(record.slot, Holding::kComponent);
      });
}

// Returns the part that a pending event carries, if any.
inline std::optional<Slot> find_part_in_transit(const Event& event) {
  const auto message = event.payload.decode<Message>();
  if (event.is_reading() || message.kind != MessageKind::kPart)
    return std::nullopt;
  return Slot{.part = message.part,
              .arrival_time = event.send_time,
              .packed_history = message.number,
              .high_exit_marks = message.high_exit_marks};
}

// Calls visit(object, slot, holding) for each part in `snapshot`.
template <typename Visitor>
void visit_parts(const Snapshot& snapshot, Visitor visit) {
  for (const ObjectState& state : snapshot.objects) {
    visit_held_parts(StateView(state.bytes),
                     [&](const Slot& slot, Holding holding) {
                       visit(state.object, slot, holding);
                     });
  }
  for (const Event& event : snapshot.pending_events) {
    std::optional<Slot> slot = find_part_in_transit(event);
    if (!slot) continue;
    const auto receiver = std::ranges::lower_bound(
        snapshot.objects, event.receiver, {}, &ObjectState::object);
    if (receiver != snapshot.objects.end() &&
        receiver->object == event.receiver) {
      const auto* const record =
          find_announcement(StateView(receiver->bytes), *slot);
      if (record != nullptr) assign_identity(*slot, record->identity);
    }
    if (slot->part.id == PartId{}) continue;
    visit(event.receiver, *slot, Holding::kInTransit);
  }
}

PartLocation create_location(ObjectIndex object, const Slot& slot,
                             Holding holding);

}  // namespace twinwarp::plant
