#include "plant/flow/area_exits.h"

#include <algorithm>

#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// A correction that moves a part out of the loop leaves its record behind.
constexpr std::size_t kMaxFormerExitCount = 4096;

// Message::link of MessageKind::kFormerExit. A message has room for one ID, so
// a record has none between the two steps of a rename.
enum FormerExitChange : std::uint16_t { kAdd, kErase, kClearId, kSetId };

// Returns the first exits and shipments, without the AreaJobsRecord.
std::int64_t count_first_exits(const ObjectDefinition& object,
                               const StateView& state) {
  auto count = static_cast<std::int64_t>(
      state.copy_record<TotalsRecord>().shipped_count);
  for (std::size_t output = 0; output < object.outputs.size(); ++output) {
    if (object.outputs[output].crosses_areas)
      count += count_departures(state, output);
  }
  return count - state.copy_record<RepeatedExitRecord>().count;
}

// Informs the exits of the object's loop, or for kAdd those of its area.
void send_former_exit(Step& step, const PartId& id, FormerExitChange change) {
  const PlantDefinition& plant = step.get_plant();
  const AreaIndex own_area = step.get_object().area;
  for (const ObjectIndex exit : plant.recording_exits) {
    const AreaIndex area = plant.objects[exit].area;
    const bool is_affected = change != kAdd
                                 ? plant.area_profiles[area].loop ==
                                       plant.area_profiles[own_area].loop
                                 : area == own_area;
    // An inventory may withdraw thousands of parts in one instant.
    if (!is_affected || step.get_send_count() >= kMaxSendsPerInstant / 2)
      continue;
    step.send_message(
        exit, 0,
        {.kind = MessageKind::kFormerExit, .link = change, .part = {.id = id}});
  }
}

// If a repeated exit made up for a withdrawn job, the area's total would fall.
void defer_withdrawn_jobs(Step& step, ObjectIndex receiver) {
  const Links& outputs = step.get_object().outputs;
  const std::size_t output =
      std::ranges::find(outputs, receiver, &Link::peer) - outputs.begin();
  const StateView state = step.get_view();
  if (const auto* const jobs = state.find_record<WithdrawnJobsRecord>(output)) {
    const std::int64_t departure_count = count_departures(state, output) + 1;
    step.modify_record(jobs).departure_count = departure_count;
  }
}

}  // namespace

bool is_repeated_exit(const Step& step, const Slot& slot) {
  const PlantDefinition& plant = step.get_plant();
  const ObjectDefinition& object = step.get_object();
  const AreaProfile& area = plant.area_profiles[object.area];
  return (area.records_exits
              ? step.get_view().find_record_by_id<FormerExitRecord>(
                    slot.part.id) != nullptr
              : area.has_exit_mark(slot.get_exit_marks())) &&
         plant.counts_in_area(object);
}

void count_repeated_exit(Step& step, const Slot& slot) {
  if (is_repeated_exit(step, slot))
    ++step.upsert_record<RepeatedExitRecord>().count;
}

void erase_former_exits(Step& step, const PartId& id) {
  send_former_exit(step, id, kErase);
}

void rename_former_exits(Step& step, const PartId& former_id,
                         const PartId& id) {
  send_former_exit(step, former_id, kClearId);
  send_former_exit(step, id, kSetId);
}

void update_former_exit(Step& step, const Message& message) {
  const PartId& id = message.part.id;
  const StateView state = step.get_view();
  if (const auto* const record = state.find_record_by_id<FormerExitRecord>(
          message.link == kSetId ? PartId{} : id)) {
    if (message.link == kErase) return step.erase_record(record);
    step.modify_record(record).id = message.link == kClearId ? PartId{} : id;
  } else if (message.link == kAdd) {
    if (state.count_records<FormerExitRecord>() == kMaxFormerExitCount)
      step.erase_record(state.find_record<FormerExitRecord>());
    step.append_record(FormerExitRecord{id});
  }
}

void record_area_exit(Step& step, std::uint32_t position,
                      ObjectIndex receiver) {
  const Slot slot = step.get_slot(position);
  ExitMarks marks = slot.get_exit_marks();
  count_repeated_exit(step, slot);
  if (is_repeated_exit(step, slot)) defer_withdrawn_jobs(step, receiver);
  const PlantDefinition& plant = step.get_plant();
  const AreaProfile& area = plant.area_profiles[step.get_object().area];
  if (area.loop != plant.area_profiles[plant.objects[receiver].area].loop) {
    marks = 0;
    erase_former_exits(step, slot.part.id);
  } else if (plant.counts_in_area(step.get_object())) {
    marks = area.add_exit_mark(marks);
    if (area.records_exits) send_former_exit(step, slot.part.id, kAdd);
  }
  step.modify_slot(position).set_exit_marks(marks);
}

ExitMarks add_dominator_marks(const PlantDefinition& plant, AreaIndex area,
                              ExitMarks marks) {
  const std::vector<AreaProfile>& profiles = plant.area_profiles;
  for (auto index = profiles[area].dominator; index;
       index = profiles[*index].dominator)
    marks = profiles[*index].add_exit_mark(marks);
  return marks;
}

void withdraw_area_jobs(Step& step, std::int64_t count) {
  const std::int64_t job_count =
      count_first_exits(step.get_object(), step.get_view()) -
      count_withdrawn_area_jobs(step.get_object(), step.get_view());
  step.set_tracking_flag(kHasWithdrawnJobs, true);
  auto& record = step.upsert_record<AreaJobsRecord>();
  record = {record.count + count, job_count};
}

std::int64_t count_withdrawn_area_jobs(const ObjectDefinition& object,
                                       const StateView& state) {
  if (!state.get_core().has_tracking_flag(kHasWithdrawnJobs)) return 0;
  const auto* const record = state.find_record<AreaJobsRecord>();
  if (record == nullptr) return 0;
  return std::min(record->count,
                  count_first_exits(object, state) - record->job_count);
}

}  // namespace twinwarp::plant
