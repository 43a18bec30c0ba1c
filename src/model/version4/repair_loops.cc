#include "model/version4/repair_loops.h"

#include <algorithm>

#include "plant/definition/flow_graph.h"

namespace twinwarp::version4 {
namespace {

using plant::Link;
using plant::ObjectDefinition;
using plant::ObjectDefinitions;
using plant::ObjectIndexSet;

constexpr int kMaxLoopDepth = 63;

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

// Returns the objects between the end of the repair branch of `inspection` and
// that inspection, or none if that path repeats no exit of an area with
// `has_main_flow`.
ObjectIndexSet collect_repeated_path(
    const ObjectDefinitions& objects, const OutputSet& trips,
    ObjectIndex inspection, const ObjectIndexSet& main_flow,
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
  bool repeats_exit = false;
  collect_reachable_objects(
      objects, {inspection}, &ObjectDefinition::inputs,
      [&](const ObjectDefinition& object, const Link& input) {
        if (!after_repair.contains(input.peer) ||
            !is_body_link(object, input) ||
            (branch.contains(input.peer) && !main_flow.contains(input.peer))) {
          return false;
        }
        repeats_exit |= input.crosses_areas &&
                        has_main_flow[objects[input.peer].area] &&
                        !trips.contains({input.peer, input.peer_link});
        return true;
      });
  if (!repeats_exit) return {};
  return collect_reachable_objects(
      objects, {inspection}, &ObjectDefinition::inputs,
      [&](const ObjectDefinition&, const Link& input) {
        return after_repair.contains(input.peer) &&
               input.peer_link < objects[input.peer].count_regular_outputs();
      });
}

}  // namespace

OutputSet find_repair_trips(const plant::PlantDefinition& definition) {
  const ObjectDefinitions& objects = definition.objects;
  const ObjectIndexSet main_flow = collect_main_flow(objects);
  const std::vector<ObjectIndex> loop_numbers = number_loops(objects, true);
  const std::vector<ObjectIndex> flow_numbers = number_loops(objects, false);
  OutputSet trips;
  for (const ObjectIndex inspection : list_rework_senders(objects)) {
    const plant::RepairBranch branch =
        collect_repair_branch(objects, inspection, main_flow);
    const ObjectIndex repair = objects[inspection].outputs.back().peer;
    if (loop_numbers[inspection] != loop_numbers[repair] &&
        branch.reentries.empty())
      continue;
    for (const ObjectIndex index : branch.objects) {
      const plant::Links& outputs = objects[index].outputs;
      if (objects[index].area != objects[inspection].area) continue;
      for (std::size_t output = index == inspection ? outputs.size() - 1 : 0;
           output < outputs.size(); ++output) {
        if (outputs[output].crosses_areas &&
            returns_to_area(objects, inspection, outputs[output].peer,
                            main_flow, flow_numbers)) {
          trips.emplace(index, output);
        }
      }
    }
  }
  return trips;
}

std::vector<std::uint8_t> compute_loop_depths(
    const plant::PlantDefinition& definition) {
  const ObjectDefinitions& objects = definition.objects;
  const OutputSet trips = find_repair_trips(definition);
  const ObjectIndexSet main_flow = collect_main_flow(objects);
  const std::vector<ObjectIndex> flow_numbers = number_loops(objects, false);
  std::vector<bool> has_main_flow(definition.areas.size());
  for (const ObjectIndex index : main_flow)
    has_main_flow[objects[index].area] = true;
  // An outer loop has its inspection further downstream, and so comes first.
  std::vector<ObjectIndex> inspections = list_rework_senders(objects);
  std::ranges::stable_sort(
      inspections, {}, [&](ObjectIndex index) { return flow_numbers[index]; });
  std::vector<std::uint8_t> depths(objects.size());
  std::vector<std::uint8_t> outer_depths(objects.size());
  for (const ObjectIndex index : inspections) {
    const ObjectIndexSet path = collect_repeated_path(
        objects, trips, index, main_flow, flow_numbers, has_main_flow);
    if (path.empty()) continue;
    depths[index] = std::min(outer_depths[index] + 1, kMaxLoopDepth);
    for (const ObjectIndex member : path)
      outer_depths[member] = std::max(outer_depths[member], depths[index]);
  }
  return depths;
}

}  // namespace twinwarp::version4
