#include "scenario/change_effects.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "plant/definition/parameters.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using plant::Parameters;

// Returns the end of the first interval in which only one of the two schedules
// is on shift, or `time` if a week has none.
Time find_schedule_effect(const plant::PlantDefinition& plant,
                          const Parameters& former, const Parameters& next,
                          Time time) {
  const auto get_status = [&](const Parameters& parameters, Time instant) {
    return parameters.calendar == plant::kNoIndex
               ? plant::ShiftStatus()
               : plant.calendars[parameters.calendar].get_shift_status(
                     instant, parameters.overtime);
  };
  for (Time instant = time; instant < time + plant::kWeek;) {
    const plant::ShiftStatus left = get_status(former, instant);
    const plant::ShiftStatus right = get_status(next, instant);
    instant =
        std::min({left.valid_until, right.valid_until, time + plant::kWeek});
    if (left.is_on_shift != right.is_on_shift) return instant;
  }
  return time;
}

}  // namespace

bool ChangeEffects::add_changes(const plant::PlantDefinition& plant,
                                const std::vector<Reading>& changes) {
  std::map<ObjectIndex, Parameters> changed_parameters;
  std::map<SensorIndex, Time> first_times;
  // Only the runs tell whether a second value restores that of the live twin.
  std::set<SensorIndex> lasting_sensors;
  // By crew, if a single member does the repairs.
  std::map<ObjectIndex, Time> repair_end_times;
  std::set<std::tuple<int, Duration, int, Duration, Time>> schedule_changes;
  for (const Reading& change : changes) {
    const plant::Parameter parameter = plant::get_parameter(change.sensor);
    if (parameter == plant::Parameter::kWatch) continue;
    const ObjectIndex index = plant::get_sensor_object(plant, change.sensor);
    const plant::ObjectDefinition& object = plant.objects[index];
    const auto known = changed_parameters.find(index);
    const Parameters former =
        known != changed_parameters.end() ? known->second : object.parameters;
    const plant::ParameterChange effect =
        plant::interpret_change(plant, object, former, parameter, change.value)
            .value_or(former);
    Time time = change.time;
    bool is_temporary = true;
    if (const auto* const stop = std::get_if<plant::StopChange>(&effect)) {
      time += stop->duration;
    } else if (const auto* const repair =
                   std::get_if<plant::RepairTimeChange>(&effect)) {
      Time& crew_time = repair_end_times[object.repair_crew != plant::kNoObject
                                             ? object.repair_crew
                                             : index];
      // Prevents overflow.
      time = crew_time =
          std::min(std::max(crew_time, time) + repair->remaining_time,
                   time + plant::kMaxDuration);
    } else {
      is_temporary =
          first_times.try_emplace(change.sensor, time).first->second < time;
      lasting_sensors.insert(change.sensor);
    }
    if (const auto* const transfer =
            std::get_if<plant::TransferTimeChange>(&effect)) {
      longest_times[index] =
          std::max(longest_times[index], transfer->travel_time);
    } else if (const auto* const next = std::get_if<Parameters>(&effect)) {
      changed_parameters[index] = *next;
      longest_times[index] =
          std::max(longest_times[index], next->process_time.mean);
      if (is_temporary) lasting_sensors.erase(change.sensor);
      if ((next->calendar != former.calendar ||
           next->overtime != former.overtime) &&
          schedule_changes
              .emplace(former.calendar, former.overtime, next->calendar,
                       next->overtime, time)
              .second) {
        schedule_effect_time =
            std::max(schedule_effect_time,
                     find_schedule_effect(plant, former, *next, time));
      }
    }
    end_time = std::max(end_time, time);
    if (is_temporary) temporary_end_time = std::max(temporary_end_time, time);
  }
  return lasting_sensors.empty();
}

}  // namespace twinwarp
