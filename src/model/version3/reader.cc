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

// Every exit was a job of the area, and only feeders held components.
plant::KpiTotals Reader::count_kpis(const Snapshot& snapshot) const {
  std::call_once(main_flow_flag_, [&] {
    has_main_flow_.resize(get_definition().areas.size());
    for (const plant::ObjectDefinition& object : get_definition().objects) {
      if (object.can_hold_parts() && !object.is_feeder)
        has_main_flow_[object.area] = true;
    }
  });
  const auto add_flow =
      [&](const plant::PlantDefinition&, const plant::ObjectDefinition& object,
          const plant::ObjectCounters& own, plant::KpiShare& share) {
        const plant::KpiCounters parts = {
            .scrap_count = own.counters.scrap_count,
            .part_milliseconds = own.counters.part_milliseconds};
        const plant::YieldRecord& yield = own.yield;
        share.plant.job_count += own.counters.job_count;
        share.area.job_count += own.counters.job_count;
        if (!object.is_feeder) {
          share.plant += parts;
          share.plant.inspected_count += yield.plant_inspected_count;
          share.plant.passed_count +=
              yield.plant_inspected_count - yield.plant_failed_count;
        }
        if (!object.is_feeder || !has_main_flow_[object.area]) {
          share.area += parts;
          share.area.job_count += own.area_exit_count;
        }
        share.area.inspected_count += yield.area_inspected_count;
        share.area.passed_count +=
            yield.area_inspected_count - yield.area_failed_count;
      };
  return plant::count_kpis(get_definition(), snapshot, add_flow);
}

// `oee` could be negative.
plant::Kpis Reader::derive_kpis(const plant::KpiCounters& from,
                                const plant::KpiCounters& to,
                                Duration interval) const {
  const std::int64_t ideal_time =
      to.ideal_milliseconds - from.ideal_milliseconds;
  plant::KpiCounters positive = to;
  positive.ideal_milliseconds = from.ideal_milliseconds + std::abs(ideal_time);
  plant::Kpis kpis = version4::Reader::derive_kpis(from, positive, interval);
  if (kpis.oee && ideal_time < 0) kpis.oee = -*kpis.oee;
  return kpis;
}

// The whole active time of a station counted in its last area.
plant::KpiReport Reader::derive_kpi_report(const plant::KpiTotals& from,
                                           const plant::KpiTotals& to) const {
  std::map<ObjectIndex, plant::AreaIndex> last_areas;
  for (const plant::ActiveTime& entry : to.stations)
    last_areas[entry.object] = entry.area;
  const auto assign_last_areas = [&](plant::KpiTotals totals) {
    for (plant::ActiveTime& entry : totals.stations)
      entry.area = last_areas[entry.object];
    return totals;
  };
  plant::KpiReport report = version4::Reader::derive_kpi_report(
      assign_last_areas(from), assign_last_areas(to));
  const Duration interval = to.time - from.time;
  report.plant.oee = derive_kpis(from.plant, to.plant, interval).oee;
  auto earlier_areas = from.areas;
  for (const auto& [area, counters] : to.areas)
    report.areas[area].oee =
        derive_kpis(earlier_areas[area], counters, interval).oee;
  return report;
}

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version3
