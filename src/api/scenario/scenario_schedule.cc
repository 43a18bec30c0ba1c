#include "api/scenario/scenario_schedule.h"

#include <map>
#include <nlohmann/json.hpp>

#include "plant/changes/changes.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensors.h"
#include "plant/state/records.h"
#include "scenario/request.h"
#include "scenario/window.h"

namespace twinwarp {
namespace {

// As in the migration to a revision, an override stays unless the edit changes
// the same parameter.
void merge_schedule_override(const plant::PlantDefinition& plant,
                             const plant::PlantDefinition& simulated,
                             const ScheduleOverride& entry,
                             plant::ObjectSchedule& schedule) {
  const auto map_calendar =
      [&](std::uint16_t calendar) -> std::optional<std::uint16_t> {
    if (calendar == plant::kNoIndex) return calendar;
    return simulated.find_calendar(plant.calendars[calendar].name);
  };
  const plant::Parameters& former = plant.objects[entry.object].parameters;
  if (map_calendar(former.calendar) == schedule.calendar)
    schedule.calendar =
        map_calendar(entry.calendar).value_or(schedule.calendar);
  if (former.overtime == schedule.overtime) schedule.overtime = entry.overtime;
}

void apply_schedule_changes(const plant::PlantDefinition& plant,
                            const nlohmann::json& changes,
                            std::vector<plant::ObjectSchedule>& schedules) {
  nlohmann::json selected = nlohmann::json::array();
  for (const nlohmann::json& change : changes) {
    if (change.contains("set") && !change.contains("at") &&
        (change["set"].contains("calendar") ||
         change["set"].contains("overtime")))
      selected.push_back(change);
  }
  if (selected.empty()) return;
  const auto readings =
      plant::convert_changes(plant, selected, /*fork_time=*/0);
  if (!readings.ok()) return;
  for (const Reading& reading : *readings) {
    const plant::Parameter parameter = plant::get_parameter(reading.sensor);
    if (reading.time > 1 || (parameter != plant::Parameter::kCalendar &&
                             parameter != plant::Parameter::kOvertime))
      continue;
    const ObjectIndex object = plant::get_sensor_object(plant, reading.sensor);
    plant::Parameters parameters;
    parameters.calendar = schedules[object].calendar;
    parameters.overtime = schedules[object].overtime;
    parameters = std::get<plant::Parameters>(
        plant::interpret_change(plant, plant.objects[object], parameters,
                                parameter, reading.value)
            .value_or(parameters));
    schedules[object] = {parameters.calendar, parameters.overtime};
  }
}

std::vector<plant::ObjectSchedule> list_live_schedules(
    const plant::PlantDefinition& plant,
    const std::vector<ScheduleOverride>& overrides,
    const plant::PlantDefinition& simulated) {
  std::vector<plant::ObjectSchedule> schedules =
      plant::list_object_schedules(simulated);
  for (const ScheduleOverride& entry : overrides)
    merge_schedule_override(plant, simulated, entry, schedules[entry.object]);
  return schedules;
}

// Returns the main schedule after `changes`, and for each calendar the longest
// overtime that they set.
std::vector<plant::Schedule> list_changed_schedules(
    const plant::PlantDefinition& simulated,
    const std::vector<plant::ObjectSchedule>& live,
    const nlohmann::json& changes) {
  std::vector<plant::ObjectSchedule> changed = live;
  apply_schedule_changes(simulated, changes, changed);
  std::map<std::uint16_t, Duration> overtimes;
  for (std::size_t object = 0; object < live.size(); ++object) {
    const auto [calendar, overtime] = changed[object];
    if (calendar != plant::kNoIndex && overtime != live[object].overtime)
      overtimes[calendar] = std::max(overtimes[calendar], overtime);
  }
  std::vector<plant::Schedule> schedules = {
      plant::find_main_schedule(simulated, changed)};
  for (const auto& [calendar, overtime] : overtimes)
    schedules.push_back({simulated.calendars[calendar], overtime});
  return schedules;
}

}  // namespace

std::vector<ScheduleOverride> list_schedule_overrides(
    const PlantVersion& version, const Snapshot& snapshot) {
  std::vector<ScheduleOverride> overrides;
  // The states of model version 1 have another layout.
  if (!version.has_gates()) return overrides;
  for (const ObjectState& state : snapshot.objects) {
    const plant::ObjectDefinition& object =
        version.get_definition().objects[state.object];
    const plant::Parameters& current =
        plant::get_current_parameters(object, plant::StateView(state.bytes));
    if (current.calendar != object.parameters.calendar ||
        current.overtime != object.parameters.overtime)
      overrides.push_back({state.object, current.calendar, current.overtime});
  }
  return overrides;
}

plant::Schedule resolve_main_schedule(
    const plant::PlantDefinition& plant,
    const std::vector<ScheduleOverride>& overrides,
    const plant::PlantDefinition& simulated, const nlohmann::json& changes) {
  std::vector<plant::ObjectSchedule> schedules =
      list_live_schedules(plant, overrides, simulated);
  apply_schedule_changes(simulated, changes, schedules);
  return plant::find_main_schedule(simulated, schedules);
}

void extend_shift_window(const plant::PlantDefinition& plant,
                         const std::vector<ScheduleOverride>& overrides,
                         const plant::PlantDefinition& simulated,
                         std::string_view shift_name,
                         pb::ScenarioRequest& request) {
  if (request.alternatives().empty()) return;
  const Time fork_time = request.fork_time();
  const plant::Interval original = get_window(request);
  plant::Interval window = original;
  const auto live = list_live_schedules(plant, overrides, simulated);
  for (const pb::ScenarioRequest& alternative : list_alternatives(request)) {
    const auto changes = nlohmann::json::parse(alternative.changes(), nullptr,
                                               /*allow_exceptions=*/false);
    for (const plant::Schedule& schedule :
         list_changed_schedules(simulated, live, changes)) {
      const auto shift = plant::find_shift(schedule.calendar, shift_name,
                                           fork_time, schedule.overtime);
      if (!shift.ok() || shift->end <= original.begin ||
          shift->begin >= original.end)
        continue;
      // An alternative has no effect before fork_time.
      window.begin = std::min(window.begin, std::max(shift->begin, fork_time));
      window.end = std::max(window.end, shift->end);
    }
  }
  request.set_window_start(window.begin);
  request.set_horizon(window.end - fork_time);
}

}  // namespace twinwarp
