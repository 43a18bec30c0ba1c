#pragma once

// The first event of an object whose state was migrated from an earlier model
// version or revision. A migration sees one LP, so it leaves what affects other
// objects to this event.

#include <cstdint>
#include <limits>

#include "plant/state/step.h"

namespace twinwarp::plant {

struct ResumptionMessage {
  MessageKind kind = MessageKind::kResumption;
  bool has_counter = false;
  std::uint16_t reserved = 0;
  // The parts and granted credits beyond this many make parts unaccounted.
  std::uint32_t slot_count = std::numeric_limits<std::uint32_t>::max();
  // With `has_counter`: a gate starts from the counter's last value.
  double counter_value = 0;
  SensorIndex counter = 0;
  // The bodies that left this object's area without counting as its jobs.
  std::uint32_t uncounted_exit_count = 0;
};
static_assert(sizeof(ResumptionMessage) == 24);

void resume_tracking(Step& step, const ResumptionMessage& message);

// Adapts the tracking records to another revision of the plant, after their
// link indexes. `former` is the object's previous definition.
void revise_tracking(Step& step, const ObjectDefinition& former);

}  // namespace twinwarp::plant
