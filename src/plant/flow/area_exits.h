#pragma once

// A part is a job of an area at its first exit from it. Its ExitMarks identify
// the later exits, which RepeatedExitRecord counts. An area for which the marks
// have no bits left records the part's ID instead.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Whether the part in `slot` has left the object's area before.
bool is_repeated_exit(const Step& step, const Slot& slot);

// Called when the part in `slot` ships, or leaves the object's area.
void count_repeated_exit(Step& step, const Slot& slot);

// Called when the part `id` leaves the plant, or the loop of the object's area.
void erase_former_exits(Step& step, const PartId& id);
// Called when the part `former_id` gets the ID `id`.
void rename_former_exits(Step& step, const PartId& former_id, const PartId& id);
// Handles MessageKind::kFormerExit.
void update_former_exit(Step& step, const Message& message);

// Calls count_repeated_exit for the part at `position`, and gives it the marks
// with which it arrives at `receiver`.
void record_area_exit(Step& step, std::uint32_t position, ObjectIndex receiver);

// Returns `marks` with those of the areas that each part leaves before `area`.
ExitMarks add_dominator_marks(const PlantDefinition& plant, AreaIndex area,
                              ExitMarks marks);

// To an exit of an area: `count` is added to its AreaJobsRecord.
struct AreaJobsMessage {
  MessageKind kind = MessageKind::kAreaJobs;
  std::array<std::uint8_t, 7> reserved{};
  std::int64_t count = 0;
};

void withdraw_area_jobs(Step& step, std::int64_t count);

// Returns the share of AreaJobsRecord::count that has been made up for.
std::int64_t count_withdrawn_area_jobs(const ObjectDefinition& object,
                                       const StateView& state);

}  // namespace twinwarp::plant
