#pragma once

#include "kernel/snapshot.h"
#include "plant/model/tracking_records.h"
#include "plant/tracking/resumption.h"

namespace twinwarp {

// The `migration_number` of a plant edit, in every model version. The
// migrations from model versions 1, 2 and 3 have 1, 2 and 4.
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

// Adds the records from which that event reports parts in transit to the
// directory.
inline void announce_parts(plant::Step& step,
                           const std::vector<plant::Slot>& arriving_parts) {
  for (const plant::Slot& slot : arriving_parts) {
    step.set_tracking_flag(plant::kHasAnnouncedParts, true);
    step.append_record(plant::InTransitRecord{
        .sent_id = slot.part.id,
        .send_time = slot.arrival_time,
        .identity = {.id = slot.part.id,
                     .arrival_time = slot.arrival_time,
                     .previous_object = slot.previous_object,
                     .variant = slot.part.variant,
                     .color = slot.part.color,
                     .is_adopted = slot.part.is_adopted != 0}});
  }
}

}  // namespace twinwarp
