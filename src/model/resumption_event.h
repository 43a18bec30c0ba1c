#pragma once

#include "kernel/snapshot.h"
#include "plant/tracking/resumption.h"

namespace twinwarp {

// Makes `message` the first event of `object` after a migration from
// `model_version`.
inline void add_resumption_event(Snapshot& snapshot, ObjectIndex object,
                                 std::uint32_t model_version,
                                 const plant::ResumptionMessage& message) {
  snapshot.pending_events.push_back(
      {.time = snapshot.time + 1,
       .send_time = snapshot.time,
       .sender = object,
       // No handler reaches this index, and neither does another migration.
       .index = kMaxSendsPerInstant + model_version - 1,
       .receiver = object,
       .payload = Payload::encode(message)});
}

}  // namespace twinwarp
