#include "plant/flow/area_exits.h"

#include <algorithm>

#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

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

bool is_repeated_exit(const Step& step, ExitMarks marks) {
  const PlantDefinition& plant = step.get_plant();
  const ObjectDefinition& object = step.get_object();
  return plant.area_profiles[object.area].has_exit_mark(marks) &&
         plant.counts_in_area(object);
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

void count_repeated_exit(Step& step, ExitMarks marks) {
  if (is_repeated_exit(step, marks))
    ++step.upsert_record<RepeatedExitRecord>().count;
}

void record_area_exit(Step& step, std::uint32_t position,
                      ObjectIndex receiver) {
  ExitMarks marks = step.get_slot(position).get_exit_marks();
  count_repeated_exit(step, marks);
  if (is_repeated_exit(step, marks)) defer_withdrawn_jobs(step, receiver);
  const PlantDefinition& plant = step.get_plant();
  const AreaProfile& area = plant.area_profiles[step.get_object().area];
  if (plant.counts_in_area(step.get_object()))
    marks = area.add_exit_mark(marks);
  if (area.loop != plant.area_profiles[plant.objects[receiver].area].loop)
    marks = 0;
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
