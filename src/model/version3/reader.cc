#include "model/version3/reader.h"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "plant/state/records.h"

namespace twinwarp::version3 {

nlohmann::json Reader::describe_state(ObjectIndex object,
                                      std::string_view state) const {
  nlohmann::json description = version4::Reader::describe_state(object, state);
  if (description.contains("target_capacity")) {
    description["parameters"]["capacity"] = description["target_capacity"];
    description.erase("target_capacity");
  }
  const plant::PlantDefinition& plant = get_definition();
  if (plant.objects[object].type == plant::ObjectType::kTransfer &&
      description.contains("parameters"))
    description["parameters"].erase("travel_time");
  // A device had the default calendar.
  if (plant.objects[object].has_station_calendar &&
      description.contains("/parameters/calendar"_json_pointer) &&
      !plant::StateView(std::string(state))
           .get_core()
           .has_condition(plant::kHasOverrides | plant::kIsRemoved)) {
    description["parameters"]["calendar"] =
        plant.default_calendar == plant::kNoIndex
            ? "none"
            : plant.calendars[plant.default_calendar].name;
  }
  return description;
}

// An object that was stopped or off shift waited for nothing.
std::vector<plant::Wait> Reader::list_waits(const Snapshot& snapshot) const {
  std::set<ObjectIndex> paused_objects;
  for (const ObjectState& state : snapshot.objects) {
    const plant::Activity activity =
        plant::StateView(state.bytes).get_core().activity;
    if (activity == plant::Activity::kDown ||
        activity == plant::Activity::kOffShift)
      paused_objects.insert(state.object);
  }
  std::vector<plant::Wait> waits = version4::Reader::list_waits(snapshot);
  for (plant::Wait& wait : waits) {
    if (wait.reason == plant::Wait::Reason::kClosedOutput)
      wait.reason = plant::Wait::Reason::kSlot;
  }
  std::erase_if(waits, [&](const plant::Wait& wait) {
    return wait.reason != plant::Wait::Reason::kNone &&
           wait.reason != plant::Wait::Reason::kReturn &&
           paused_objects.contains(wait.object);
  });
  return waits;
}

plant::KpiTotals Reader::count_kpis(const Snapshot& snapshot) const {
  return plant::count_kpis(get_definition(), snapshot,
                           plant::FlowRules::kVersion3);
}

// The whole active time of a station counted in its last area.
nlohmann::json Reader::describe_kpis(const plant::KpiTotals& from,
                                     const plant::KpiTotals& to) const {
  std::map<ObjectIndex, plant::AreaIndex> last_areas;
  for (const plant::ActiveTime& entry : to.stations)
    last_areas[entry.object] = entry.area;
  const auto assign_last_areas = [&](plant::KpiTotals totals) {
    for (plant::ActiveTime& entry : totals.stations)
      entry.area = last_areas[entry.object];
    return totals;
  };
  return version4::Reader::describe_kpis(assign_last_areas(from),
                                         assign_last_areas(to));
}

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version3
