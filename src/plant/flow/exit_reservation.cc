#include "plant/flow/exit_reservation.h"

namespace twinwarp::plant {
namespace {

bool has_declared_capacity(const Step& step) {
  return step.get_capacity() ==
         step.get_plant().objects[step.get_index()].parameters.capacity;
}

}  // namespace

void update_exit_reservation(Step& step) {
  const ObjectDefinition& object = step.get_object();
  if (object.has_default_reservation) {
    return set_exit_capacity(
        step, step.get_view().copy_record<ExitCapacityRecord>().capacity);
  }
  if (!step.has_condition(kHasOverrides | kIsRevised)) return;
  for (const Link& link : object.inputs) {
    if (!step.get_plant().objects[link.peer].has_default_reservation) continue;
    step.send_message(link.peer, 0,
                      {.kind = MessageKind::kExitCapacity,
                       .number = has_declared_capacity(step)
                                     ? ExitCapacityRecord::kDeclaredCapacity
                                     : step.get_capacity()});
  }
}

void set_exit_capacity(Step& step, std::uint32_t capacity) {
  // An inserted spare leaves the reservation as the plant file has it.
  if (step.get_object().outputs[0].peer !=
          step.get_plant().objects[step.get_index()].outputs[0].peer ||
      (capacity == ExitCapacityRecord::kDeclaredCapacity &&
       has_declared_capacity(step))) {
    step.erase_all_records<ExitCapacityRecord>();
    if (!step.has_condition(kIsRevised)) return;
  } else {
    step.upsert_record<ExitCapacityRecord>().capacity = capacity;
  }
  step.reload_object();
}

}  // namespace twinwarp::plant
