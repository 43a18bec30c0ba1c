// Derives from the links which parts and hand-offs the KPIs count.

#include <algorithm>

#include "plant/definition/flow_graph.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

// Returns the feeders, and the objects whose main outputs lead to a component
// input and that supply no final assembly with bodies.
ObjectIndexSet find_component_suppliers(const ObjectDefinitions& objects) {
  std::vector<ObjectIndex> last_suppliers;
  for (const ObjectDefinition& object : objects) {
    for (const Link& link : object.inputs) {
      if (!is_body_link(object, link) && is_main_input(objects, link))
        last_suppliers.push_back(link.peer);
    }
  }
  ObjectIndexSet suppliers = collect_reachable_objects(
      objects, std::move(last_suppliers), &ObjectDefinition::inputs,
      [&](const ObjectDefinition& object, const Link& link) {
        return is_body_link(object, link) && is_main_input(objects, link);
      });
  const auto is_final_assembly = [&](ObjectIndex index) {
    return objects[index].type == ObjectType::kAssembly &&
           !objects[index].is_feeder && !suppliers.contains(index);
  };
  for (const ObjectIndex index : collect_reachable_objects(
           objects, filter_object_indexes(objects, is_final_assembly),
           &ObjectDefinition::inputs, is_body_link)) {
    suppliers.erase(index);
  }
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (objects[index].is_feeder) suppliers.insert(index);
  }
  return suppliers;
}

void mark_component_holders(PlantDefinition& plant) {
  ObjectDefinitions& objects = plant.objects;
  const ObjectIndexSet suppliers = find_component_suppliers(objects);
  const auto is_body_origin = [&](ObjectIndex index) {
    return objects[index].inputs.empty() && !suppliers.contains(index);
  };
  const ObjectIndexSet body_holders = collect_reachable_objects(
      objects, filter_object_indexes(objects, is_body_origin),
      &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link& link) {
        return is_body_link(object, link) && !suppliers.contains(link.peer);
      });
  for (const ObjectIndex index :
       collect_reachable_objects(objects, {suppliers.begin(), suppliers.end()},
                                 &ObjectDefinition::outputs, is_body_link)) {
    objects[index].holds_components = !body_holders.contains(index);
  }
  for (const ObjectDefinition& object : objects) {
    plant.area_profiles[object.area].has_bodies |=
        object.can_hold_parts() && !object.holds_components;
  }
}

void mark_reinspections(ObjectDefinitions& objects) {
  const std::vector<ObjectIndex> inspections = list_rework_senders(objects);
  if (inspections.empty()) return;
  const std::vector<ObjectIndex> loop_numbers = number_loops(objects, true);
  const ObjectIndexSet main_flow = collect_main_flow(objects);
  const auto is_within_area = [](const ObjectDefinition&, const Link& link) {
    return !link.crosses_areas;
  };
  const auto is_inspection = [&](ObjectIndex index) {
    return objects[index].type == ObjectType::kInspection;
  };
  for (const ObjectIndex index : inspections) {
    objects[index].has_reinspection =
        loop_numbers[index] ==
            loop_numbers[objects[index].outputs.back().peer] ||
        std::ranges::any_of(
            collect_reachable_objects(
                objects,
                collect_repair_branch(objects, index, main_flow).reentries,
                &ObjectDefinition::outputs, is_within_area),
            is_inspection);
  }
}

void append_lane_stations(PlantDefinition& plant, ObjectIndex split) {
  const ObjectDefinitions& objects = plant.objects;
  std::vector<LaneStation> stations;
  ObjectIndexSet ends;
  for (std::size_t output = 0; output < objects[split].count_regular_outputs();
       ++output) {
    ObjectIndex index = objects[split].outputs[output].peer;
    for (; objects[index].count_regular_outputs() == 1 &&
           find_only_input(objects[index]) != nullptr;
         index = objects[index].outputs[0].peer) {
      if (is_station(objects[index].type))
        stations.push_back({index, split, static_cast<std::uint16_t>(output)});
      if (!is_body_link(objects[index], objects[index].outputs[0])) return;
    }
    ends.insert(objects[index].outputs.empty() ? kNoObject : index);
  }
  if (ends.size() == 1)
    std::ranges::copy(stations, std::back_inserter(plant.lane_stations));
}

void find_lane_stations(PlantDefinition& plant) {
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (plant.objects[index].routing == Routing::kFirstFree &&
        plant.objects[index].count_regular_outputs() > 1)
      append_lane_stations(plant, index);
  }
  std::ranges::sort(plant.lane_stations, {}, &LaneStation::station);
}

}  // namespace

void assign_kpi_roles(PlantDefinition& plant) {
  mark_component_holders(plant);
  mark_reinspections(plant.objects);
  assign_exit_marks(plant);
  find_calendar_couplings(plant);
  find_lane_stations(plant);
}

}  // namespace twinwarp::plant
