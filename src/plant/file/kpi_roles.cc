// Derives from the links which parts and hand-offs the KPIs count.

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

using ObjectIndexSet = absl::flat_hash_set<ObjectIndex>;

// Returns `queue` and the objects that it reaches over those of `links` for
// which is_followed(object, link) holds.
ObjectIndexSet collect_reachable_objects(
    const ObjectDefinitions& objects, std::vector<ObjectIndex> queue,
    Links ObjectDefinition::*links,
    absl::FunctionRef<bool(const ObjectDefinition&, const Link&)> is_followed) {
  ObjectIndexSet reached(queue.begin(), queue.end());
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ObjectDefinition& object = objects[queue[next]];
    for (const Link& link : object.*links) {
      if (is_followed(object, link) && reached.insert(link.peer).second)
        queue.push_back(link.peer);
    }
  }
  return reached;
}

std::vector<ObjectIndex> filter_object_indexes(
    const ObjectDefinitions& objects,
    absl::FunctionRef<bool(ObjectIndex)> is_match) {
  std::vector<ObjectIndex> indexes;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (is_match(index)) indexes.push_back(index);
  }
  return indexes;
}

bool is_body_link(const ObjectDefinition&, const Link& link) {
  return link.credit_mode != CreditMode::kComponent;
}

bool is_regular_body_link(const ObjectDefinition& object, const Link& output) {
  return is_body_link(object, output) &&
         !(object.has_rework_output && &output == &object.outputs.back());
}

// Whether `input` is neither the rework link nor a minor share of its sender.
bool is_main_input(const ObjectDefinitions& objects, const Link& input) {
  const ObjectDefinition& sender = objects[input.peer];
  return input.peer_link < sender.count_regular_outputs() &&
         (sender.routing != Routing::kPercentage ||
          sender.output_weights[input.peer_link] ==
              std::ranges::max(sender.output_weights));
}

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

// Returns the number of each object's strongly connected component. No
// included link leads to a higher number.
std::vector<ObjectIndex> number_loops(const ObjectDefinitions& objects,
                                      bool includes_rework) {
  std::vector<std::pair<std::size_t, std::size_t>> edges;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    const ObjectDefinition& object = objects[index];
    const std::size_t output_count = includes_rework
                                         ? object.outputs.size()
                                         : object.count_regular_outputs();
    for (std::size_t output = 0; output < output_count; ++output)
      edges.emplace_back(index, object.outputs[output].peer);
  }
  const boost::adjacency_list<> graph(edges.begin(), edges.end(),
                                      objects.size());
  std::vector<ObjectIndex> loop_numbers(objects.size());
  boost::strong_components(graph, loop_numbers.data());
  return loop_numbers;
}

// Whether most bodies that enter `repair` return to the area of `inspection`
// without failing another inspection. `flow_numbers` are those of number_loops
// with includes_rework=false.
bool returns_to_area(const ObjectDefinitions& objects, ObjectIndex inspection,
                     ObjectIndex repair, const ObjectIndexSet& main_flow,
                     const std::vector<ObjectIndex>& flow_numbers) {
  bool has_returned = false;
  collect_reachable_objects(
      objects, {repair}, &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link& link) {
        const Link& input = objects[link.peer].inputs[link.peer_link];
        const bool is_in_branch = !main_flow.contains(input.peer);
        if (input.peer_link >= object.count_regular_outputs() ||
            (is_in_branch && !is_main_input(objects, input))) {
          return false;
        }
        has_returned |= link.peer == inspection ||
                        (is_in_branch &&
                         objects[link.peer].area == objects[inspection].area);
        return !has_returned &&
               (!main_flow.contains(link.peer) ||
                flow_numbers[link.peer] >= flow_numbers[inspection]);
      });
  return has_returned;
}

// `main_flow` has the objects that bodies reach without rework. `is_loop` is
// whether the rework link of `inspection` leads back to it.
void mark_repair_branch(ObjectDefinitions& objects, ObjectIndex inspection,
                        const ObjectIndexSet& main_flow,
                        const std::vector<ObjectIndex>& flow_numbers,
                        bool is_loop) {
  const AreaIndex area = objects[inspection].area;
  const auto is_in_branch = [&](const ObjectDefinition& object,
                                const Link& link) {
    return &object != &objects[inspection] || &link == &object.outputs.back();
  };
  std::vector<ObjectIndex> reentries;
  const ObjectIndexSet branch = collect_reachable_objects(
      objects, {inspection}, &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link& link) {
        if (!is_in_branch(object, link)) return false;
        if (link.crosses_areas && objects[link.peer].area == area)
          reentries.push_back(link.peer);
        return !main_flow.contains(link.peer);
      });
  const auto is_within_area = [](const ObjectDefinition&, const Link& link) {
    return !link.crosses_areas;
  };
  objects[inspection].has_reinspection =
      is_loop ||
      std::ranges::any_of(
          collect_reachable_objects(objects, reentries,
                                    &ObjectDefinition::outputs, is_within_area),
          [&](ObjectIndex index) {
            return objects[index].type == ObjectType::kInspection;
          });
  if (!is_loop && reentries.empty()) return;
  for (const ObjectIndex index : branch) {
    ObjectDefinition& object = objects[index];
    if (object.area != area) continue;
    for (std::size_t output = 0; output < object.outputs.size(); ++output) {
      const Link& link = object.outputs[output];
      if (link.crosses_areas && is_in_branch(object, link) &&
          returns_to_area(objects, inspection, link.peer, main_flow,
                          flow_numbers)) {
        object.repair_trip_outputs.push_back(output);
      }
    }
  }
}

// Marks the area borders between the end of the repair branch of `inspection`
// and that inspection. An area without `has_main_flow` counts each repair.
// Returns the objects on that way.
ObjectIndexSet mark_repeated_exits(ObjectDefinitions& objects,
                                   ObjectIndex inspection,
                                   const ObjectIndexSet& main_flow,
                                   const std::vector<ObjectIndex>& flow_numbers,
                                   const std::vector<bool>& has_main_flow) {
  const ObjectIndex repair = objects[inspection].outputs.back().peer;
  const ObjectIndexSet branch = collect_reachable_objects(
      objects, {repair}, &ObjectDefinition::outputs,
      [&](const ObjectDefinition&, const Link& link) {
        return !main_flow.contains(repair) && !main_flow.contains(link.peer);
      });
  const ObjectIndexSet after_repair = collect_reachable_objects(
      objects, {repair}, &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link& link) {
        return link.peer != inspection && is_body_link(object, link) &&
               (!main_flow.contains(link.peer) ||
                flow_numbers[link.peer] >= flow_numbers[inspection]);
      });
  collect_reachable_objects(
      objects, {inspection}, &ObjectDefinition::inputs,
      [&](const ObjectDefinition& object, const Link& input) {
        if (!after_repair.contains(input.peer) ||
            !is_body_link(object, input) ||
            (branch.contains(input.peer) && !main_flow.contains(input.peer))) {
          return false;
        }
        ObjectDefinition& sender = objects[input.peer];
        if (input.crosses_areas && has_main_flow[sender.area] &&
            std::ranges::count(sender.repair_trip_outputs, input.peer_link) ==
                0) {
          sender.repeated_exit_outputs.push_back(input.peer_link);
          objects[inspection].loop_depth = 1;
        }
        return true;
      });
  return collect_reachable_objects(
      objects, {inspection}, &ObjectDefinition::inputs,
      [&](const ObjectDefinition&, const Link& input) {
        return after_repair.contains(input.peer) &&
               input.peer_link < objects[input.peer].count_regular_outputs();
      });
}

void mark_repair_branches(ObjectDefinitions& objects, std::size_t area_count) {
  std::vector<ObjectIndex> inspections = filter_object_indexes(
      objects,
      [&](ObjectIndex index) { return objects[index].has_rework_output; });
  if (inspections.empty()) return;
  const auto is_origin = [&](ObjectIndex index) {
    return objects[index].inputs.empty();
  };
  const ObjectIndexSet main_flow = collect_reachable_objects(
      objects, filter_object_indexes(objects, is_origin),
      &ObjectDefinition::outputs, is_regular_body_link);
  const std::vector<ObjectIndex> loop_numbers = number_loops(objects, true);
  const std::vector<ObjectIndex> flow_numbers = number_loops(objects, false);
  for (const ObjectIndex index : inspections) {
    const ObjectIndex repair = objects[index].outputs.back().peer;
    mark_repair_branch(objects, index, main_flow, flow_numbers,
                       loop_numbers[index] == loop_numbers[repair]);
  }
  std::vector<bool> has_main_flow(area_count);
  for (const ObjectIndex index : main_flow)
    has_main_flow[objects[index].area] = true;
  // An outer loop has its inspection further downstream, and so comes first.
  std::ranges::stable_sort(
      inspections, {}, [&](ObjectIndex index) { return flow_numbers[index]; });
  std::vector<int> outer_depths(objects.size());
  for (const ObjectIndex index : inspections) {
    const ObjectIndexSet loop = mark_repeated_exits(
        objects, index, main_flow, flow_numbers, has_main_flow);
    if (objects[index].loop_depth == 0) continue;
    const int depth = std::min(outer_depths[index] + 1, kMaxLoopDepth);
    objects[index].loop_depth = depth;
    for (const ObjectIndex member : loop)
      outer_depths[member] = std::max(outer_depths[member], depth);
  }
}

}  // namespace

void assign_kpi_roles(PlantDefinition& plant) {
  mark_component_holders(plant);
  mark_repair_branches(plant.objects, plant.areas.size());
}

}  // namespace twinwarp::plant
