#pragma once

// A closed reader grants no credit, so Routing::kFirstFree would take it for
// full and use the next output. The reader therefore reports its free slots to
// the split, whose parts wait for their sightings.
//
// A percentage or round-robin split may select more parts for a branch than its
// gate reports. A queue for an idle gate consists of such parts, which are
// diverted to the other branches.

#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

struct VacancyMessage {
  MessageKind kind = MessageKind::kReaderVacancy;
  bool is_vacant = false;
  std::array<std::uint8_t, 6> reserved{};
  // See VacantReaderRecord.
  Duration timeout = 0;
};

void update_reader_vacancy(Step& step, ObjectIndex reader,
                           const VacancyMessage& message);

// Called before the gate `kind` counts a reading that reports a part.
void report_idle_branch(Step& step, GateKind kind);
// Handles kIdleBranch.
void record_idle_branch(Step& step, std::size_t output);

// Called when `reader` has sighted the body that was at `position` here.
void record_overtaken_queue(Step& step, ObjectIndex reader,
                            std::uint32_t position);

// Erases what this object has reported and received. Requires: all objects do
// so in this instant.
void erase_split_records(Step& step);

}  // namespace twinwarp::plant
