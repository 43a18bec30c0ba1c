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

ExitMarks record_area_exit(Step& step, ExitMarks marks, ObjectIndex receiver) {
  count_repeated_exit(step, marks);
  const PlantDefinition& plant = step.get_plant();
  const AreaProfile& area = plant.area_profiles[step.get_object().area];
  if (area.loop != plant.area_profiles[plant.objects[receiver].area].loop)
    return 0;
  return plant.counts_in_area(step.get_object()) ? area.add_exit_mark(marks)
                                                 : marks;
}

}  // namespace twinwarp::plant
