#pragma once

// Repairs that need a member of a crew. See journal/repair-crews.md.

#include "plant/state/step.h"

namespace twinwarp::plant {

// On an object that has asked its crew for a repair. While it has no member,
// StoppageRecord::repair_time is kMaxTime or in the past.
struct RepairRequestRecord {
  static constexpr RecordKind kKind = RecordKind::kRepairRequest;

  // Of the work, while StoppageRecord::repair_time is kMaxTime.
  Duration remaining_time = 0;
  std::uint64_t has_member = 0;
};

// Beside a RepairRequestRecord that the crew has answered in the live twin, or
// whose time is set. A forecast so has none for a failure that it samples.
struct RepairWorkRecord {
  static constexpr RecordKind kKind = RecordKind::kRepairWork;

  // With a member, until `time`.
  Duration work_time = 0;
  // Of the crew's last answer.
  Time time = 0;
};

struct RepairPriorityRecord {
  static constexpr RecordKind kKind = RecordKind::kRepairPriority;

  std::uint64_t priority = 0;
};

// On a crew, in the order of the requests. The key is the failed object.
struct RepairJobRecord {
  static constexpr RecordKind kKind = RecordKind::kRepairJob;

  std::uint32_t priority = 0;
  std::uint16_t has_member = 0;
  // Whether the object has been told `has_member`.
  std::uint16_t is_answered = 0;
};

// Unlike Step::get_object, this also covers an object that is out of service.
inline bool has_repair_crew(const Step& step) {
  return step.get_plant().objects[step.get_index()].repair_crew != kNoObject;
}

// Requests, pauses, resumes or ends the repair, as the failure and the crew's
// last answer require. Requires has_repair_crew.
void update_repair(Step& step);
void set_repair_priority(Step& step, std::uint32_t priority);
// Begins a repair if there is none. A `duration` of 0 ends it.
void set_remaining_repair_time(Step& step, Duration duration);
// In a forecast: replaces the fault that sensors report since `start_time` with
// a repair.
void sample_reported_repair(Step& step, Time start_time);

void handle_repair_message(Step& step, ObjectIndex sender,
                           const Message& message);
// On a crew: gives its members to the repairs with the highest priority.
void assign_crew_members(Step& step);

// Follows an edit of the plant, on any object.
void revise_repairs(Step& step, ObjectIndex former_crew);

}  // namespace twinwarp::plant
