#include "plant/flow/area_exits.h"

namespace twinwarp::plant {

void count_repeated_exit(Step& step, ExitMarks marks) {
  const PlantDefinition& plant = step.get_plant();
  const ObjectDefinition& object = step.get_object();
  if (plant.area_profiles[object.area].has_exit_mark(marks) &&
      plant.counts_in_area(object)) {
    ++step.upsert_record<RepeatedExitRecord>().count;
  }
}

void record_area_exit(Step& step, std::uint32_t position,
                      ObjectIndex receiver) {
  ExitMarks marks = step.get_slot(position).get_exit_marks();
  count_repeated_exit(step, marks);
  const PlantDefinition& plant = step.get_plant();
  const AreaProfile& area = plant.area_profiles[step.get_object().area];
  if (plant.counts_in_area(step.get_object()))
    marks = area.add_exit_mark(marks);
  if (area.loop != plant.area_profiles[plant.objects[receiver].area].loop)
    marks = 0;
  step.modify_slot(position).set_exit_marks(marks);
}

}  // namespace twinwarp::plant
