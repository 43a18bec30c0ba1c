#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "plant/definition/flow_graph.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

constexpr double kMaxSideBranchShare = 0.25;
// Bounds the time to load a large plant.
constexpr std::size_t kMaxSectionSize = 500;
// Prevents an overflow.
constexpr Duration kMaxTravelTime = 365 * kDay;

// Returns whether every part that leaves `split` by `output` returns to it.
bool is_loop_output(const ObjectDefinitions& objects, ObjectIndex split,
                    std::size_t output) {
  std::vector<ObjectIndex> queue = {objects[split].outputs[output].peer};
  absl::flat_hash_set<ObjectIndex> visited = {split, queue[0]};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const Links& outputs = objects[queue[next]].outputs;
    if (outputs.empty() || queue.size() > kMaxSectionSize) return false;
    for (const Link& link : outputs) {
      if (visited.insert(link.peer).second) queue.push_back(link.peer);
    }
  }
  return true;
}

bool is_side_output(const ObjectDefinitions& objects, ObjectIndex index,
                    std::size_t output) {
  const ObjectDefinition& object = objects[index];
  if (output >= object.count_regular_outputs()) return true;
  if (object.routing != Routing::kPercentage) return false;
  const std::vector<double>& weights = object.output_weights;
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  return weights[output] < std::ranges::max(weights) &&
         (weights[output] < kMaxSideBranchShare * total ||
          is_loop_output(objects, index, output));
}

void mark_side_branches(ObjectDefinitions& objects) {
  std::vector<ObjectIndex> queue;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    objects[index].is_in_side_branch = !objects[index].inputs.empty();
    if (!objects[index].is_in_side_branch) queue.push_back(index);
  }
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ObjectDefinition& object = objects[queue[next]];
    for (std::size_t output = 0; output < object.outputs.size(); ++output) {
      const ObjectIndex peer = object.outputs[output].peer;
      if (objects[peer].is_in_side_branch &&
          !is_side_output(objects, queue[next], output)) {
        objects[peer].is_in_side_branch = false;
        queue.push_back(peer);
      }
    }
  }
}

// Adds the outputs by which parts leave the main flow on their way to `gate`.
void add_branch_starts(ObjectDefinitions& objects, ObjectIndex gate) {
  std::vector<ObjectIndex> queue = {gate};
  absl::flat_hash_set<ObjectIndex> visited = {gate};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const Link& link : objects[queue[next]].inputs) {
      if (link.credit_mode == CreditMode::kComponent) continue;
      if (!objects[link.peer].is_in_side_branch) {
        objects[gate].gate_dependents.push_back({link.peer, link.peer_link});
      } else if (visited.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
}

// Adds the objects of the line that ends in `gate`, and their robots.
void add_line(ObjectDefinitions& objects, ObjectIndex gate) {
  std::vector<GateDependent>& dependents = objects[gate].gate_dependents;
  ObjectIndex index = gate;
  for (std::size_t length = 0; length < kMaxLineLength; ++length) {
    for (const ObjectIndex robot : objects[index].devices) {
      dependents.push_back({robot});
    }
    const Link* const input = find_only_input(objects[index]);
    if (input == nullptr) return;
    index = input->peer;
    const ObjectDefinition& object = objects[index];
    const bool is_unlimited = object.type == ObjectType::kSource &&
                              object.parameters.process_time.mean == 0;
    if (is_station(objects[object.outputs[input->peer_link].peer].type))
      objects[gate].section.supplier = is_unlimited ? kNoObject : index;
    if (!is_in_line(object, object.parameters) || object.has_completion_sensor)
      return;
    if (can_fail(object.type)) dependents.push_back({index});
  }
}

// Returns whether a station between `gate` and the next completion sensor can
// set the pace of `gate`.
bool has_slow_neighbor(const ObjectDefinitions& objects, ObjectIndex gate,
                       bool is_upstream) {
  ObjectIndex index = gate;
  for (std::size_t length = 0; length < kMaxLineLength; ++length) {
    index = find_main_neighbor(objects, objects[index], is_upstream);
    if (index == kNoObject || objects[index].has_completion_sensor) break;
    if (is_station(objects[index].type) &&
        can_set_pace(objects[index].parameters.process_time.mean,
                     objects[gate].parameters.process_time.mean)) {
      return true;
    }
  }
  return false;
}

// Returns whether no link leaves the objects between `reader` and the readers
// or sources before it.
bool is_unavoidable(const ObjectDefinitions& objects, ObjectIndex reader,
                    bool ignores_rework) {
  std::vector<ObjectIndex> queue = {reader};
  absl::flat_hash_set<ObjectIndex> section = {reader};
  const auto is_repair_link = [&](ObjectIndex peer) {
    return ignores_rework && objects[peer].is_in_side_branch &&
           !objects[reader].is_in_side_branch;
  };
  for (std::size_t next = 0; next < queue.size(); ++next) {
    if (queue.size() > kMaxSectionSize) return false;
    if (next > 0 && objects[queue[next]].has_body_id_sensor) continue;
    for (const Link& link : objects[queue[next]].inputs) {
      if (link.credit_mode != CreditMode::kComponent &&
          !is_repair_link(link.peer) && section.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
  return std::all_of(queue.begin() + 1, queue.end(), [&](ObjectIndex index) {
    return std::ranges::all_of(objects[index].outputs, [&](const Link& link) {
      return section.contains(link.peer) ||
             (objects[index].has_rework_output && is_repair_link(link.peer));
    });
  });
}

bool has_gate(const ObjectDefinition& object) {
  return object.has_completion_sensor || object.has_body_id_sensor;
}

// Returns whether every path from `start` to a sink passes a gate.
bool precedes_gates(const ObjectDefinitions& objects, ObjectIndex start,
                    bool needs_reader) {
  std::vector<ObjectIndex> queue = {start};
  absl::flat_hash_set<ObjectIndex> visited = {start};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const Links& outputs = objects[queue[next]].outputs;
    if (outputs.empty() || queue.size() > kMaxSectionSize) return false;
    for (const Link& link : outputs) {
      const ObjectDefinition& peer = objects[link.peer];
      if (!(needs_reader ? peer.has_body_id_sensor : has_gate(peer)) &&
          visited.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
  return true;
}

// Whether branches of the main flow join at `object`.
bool is_main_merge(const ObjectDefinitions& objects,
                   const ObjectDefinition& object) {
  return std::ranges::count_if(object.inputs, [&](const Link& link) {
           return link.credit_mode != CreditMode::kComponent &&
                  !objects[link.peer].is_in_side_branch;
         }) > 1;
}

// Returns whether the main flow leads from `split` to a merge or a sink without
// passing a gate.
bool has_ungated_branch(const ObjectDefinitions& objects, ObjectIndex split) {
  std::vector<ObjectIndex> queue = {split};
  for (std::size_t next = 0; next < std::min(queue.size(), kMaxSectionSize);
       ++next) {
    const ObjectDefinition& object = objects[queue[next]];
    for (std::size_t output = 0; output < object.count_regular_outputs();
         ++output) {
      const ObjectDefinition& peer = objects[object.outputs[output].peer];
      if (peer.is_in_side_branch) continue;
      if (is_main_merge(objects, peer)) return true;
      if (has_gate(peer)) continue;
      if (peer.outputs.empty()) return true;
      queue.push_back(object.outputs[output].peer);
    }
  }
  return false;
}

// Sets Section::precedes_ungated_branch of the gates before `split`. Returns
// whether they count all its parts.
bool mark_gates_before_split(ObjectDefinitions& objects, ObjectIndex split) {
  bool is_counted = true;
  std::vector<ObjectIndex> queue = {split};
  absl::flat_hash_set<ObjectIndex> visited = {split};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    if (next > kMaxSectionSize) return false;
    ObjectDefinition& object = objects[queue[next]];
    if (has_gate(object)) {
      object.section.precedes_ungated_branch = true;
      continue;
    }
    is_counted &= object.type != ObjectType::kSource;
    for (const Link& link : object.inputs) {
      if (link.credit_mode != CreditMode::kComponent &&
          visited.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
  return is_counted;
}

// Sets Section::split of `gate`.
void find_partly_gated_split(ObjectDefinitions& objects, ObjectIndex gate) {
  ObjectIndex index = gate;
  for (std::size_t length = 0; length < kMaxSectionSize; ++length) {
    const ObjectDefinition& object = objects[index];
    index = find_main_neighbor(objects, object, true);
    if (index == kNoObject || is_main_merge(objects, object)) return;
    if (objects[index].outputs.size() > 1 &&
        has_ungated_branch(objects, index)) {
      Section& section = objects[gate].section;
      section.split = index;
      section.split_output =
          std::ranges::find(object.inputs, index, &Link::peer)->peer_link;
      section.is_split_counted = mark_gates_before_split(objects, index);
      return;
    }
    if (has_gate(objects[index])) return;
  }
}

bool has_sensor_kind(const PlantDefinition& plant,
                     const ObjectDefinition& object, SensorKind kind) {
  return std::ranges::any_of(object.sensors, [&](SensorIndex sensor) {
    return plant.sensors[sensor].kind == kind;
  });
}

// Whether a sensor reports the parts that `inspection` sends to repair.
bool is_rework_reported(const PlantDefinition& plant, ObjectIndex inspection) {
  const ObjectDefinitions& objects = plant.objects;
  const auto is_branch_gate = [&](ObjectIndex index) {
    return objects[index].is_in_side_branch && has_gate(objects[index]);
  };
  return has_sensor_kind(plant, objects[inspection], SensorKind::kVerdict) ||
         std::ranges::any_of(
             collect_reachable_objects(
                 objects, {objects[inspection].outputs.back().peer},
                 &ObjectDefinition::outputs,
                 [](const ObjectDefinition& object, const Link&) {
                   return object.is_in_side_branch;
                 }),
             is_branch_gate);
}

// Adds the rework output of an inspection if nothing else can change the order
// of the bodies between `reader` and the previous one.
void add_rework_exit(PlantDefinition& plant, ObjectIndex reader) {
  ObjectDefinitions& objects = plant.objects;
  std::optional<GateDependent> exit;
  ObjectIndex index = reader;
  for (std::size_t length = 0; length < kMaxSectionSize; ++length) {
    const Link* const input = find_only_input(objects[index]);
    if (input == nullptr) return;
    index = input->peer;
    const ObjectDefinition& object = objects[index];
    if (object.count_regular_outputs() > 1 || object.parameters.batch_size > 1)
      return;
    if (object.has_rework_output) {
      if (exit || is_rework_reported(plant, index)) return;
      exit = {index,
              static_cast<std::uint16_t>(object.count_regular_outputs())};
    }
    if (!object.has_body_id_sensor) continue;
    if (exit) objects[reader].gate_dependents.push_back(*exit);
    return;
  }
}

// Returns the slots from behind `gate` up to the next readers.
std::int64_t count_slots_to_readers(const ObjectDefinitions& objects,
                                    ObjectIndex gate) {
  std::int64_t count = 0;
  std::size_t link_count = 0;
  const auto is_followed = [&](const ObjectDefinition&, const Link& link) {
    return !objects[link.peer].has_body_id_sensor &&
           ++link_count <= kMaxSectionSize;
  };
  for (const ObjectIndex index : collect_reachable_objects(
           objects, {gate}, &ObjectDefinition::outputs, is_followed)) {
    if (index != gate) count += objects[index].parameters.capacity;
  }
  return count;
}

Section measure_section(const PlantDefinition& plant, ObjectIndex end) {
  const ObjectDefinitions& objects = plant.objects;
  Section section = {.precedes_gates = precedes_gates(objects, end, false),
                     .precedes_readers = precedes_gates(objects, end, true)};
  bool has_split = false;
  // Each object with the travel time from its entry to `end`.
  std::vector<std::pair<ObjectIndex, Duration>> queue = {{end, 0}};
  absl::flat_hash_set<ObjectIndex> visited = {end};
  for (std::size_t next = 0; next < std::min(queue.size(), kMaxSectionSize);
       ++next) {
    const auto [index, time] = queue[next];
    for (const Link& link : objects[index].inputs) {
      const ObjectDefinition& object = objects[link.peer];
      if (link.credit_mode == CreditMode::kComponent ||
          object.is_in_side_branch || !visited.insert(link.peer).second) {
        continue;
      }
      const Duration travel_time =
          std::min(time + link.delay + object.parameters.process_time.mean,
                   kMaxTravelTime);
      section.travel_time = std::max(section.travel_time, travel_time);
      has_split |= object.outputs.size() > 1;
      section.has_unreported_scrap |=
          object.parameters.scrap_rate > 0 &&
          !has_sensor_kind(plant, object, SensorKind::kVerdict);
      section.follows_counter |= object.has_completion_sensor;
      if (object.type == ObjectType::kSource) {
        section.follows_source_reader |= has_gate(object);
        section.is_counted &= has_gate(object);
      } else if (!has_gate(object)) {
        section.capacity += object.parameters.capacity;
        section.can_reveal_queue &= object.initial_part_count == 0 &&
                                    !object.has_rework_output &&
                                    object.type != ObjectType::kAssembly;
        if (has_sensor_kind(plant, object, SensorKind::kCount)) {
          section.has_level_sensor = true;
        } else {
          section.max_skipped_count += object.parameters.capacity;
        }
        queue.emplace_back(link.peer, travel_time);
      }
    }
  }
  if (objects[end].has_completion_sensor && section.precedes_readers) {
    section.max_skipped_count = std::min(section.max_skipped_count,
                                         count_slots_to_readers(objects, end));
  }
  section.is_between_gates = section.precedes_gates && section.is_counted;
  section.is_counted &= !has_split;
  section.follows_source_reader &= !has_split;
  return section;
}

// Returns the links by which bodies change between the main flow and a side
// branch, or nothing if the flow itself has several.
std::optional<int> count_side_links(const ObjectDefinitions& objects,
                                    const Links& links, bool is_side_flow) {
  int side_count = 0;
  int count = 0;
  for (const Link& link : links) {
    if (link.credit_mode == CreditMode::kComponent) continue;
    ++(objects[link.peer].is_in_side_branch == is_side_flow ? count
                                                            : side_count);
  }
  return count == 1 ? std::optional(side_count) : std::nullopt;
}

// Follows the flow from `reader` up to a split or a merge.
void find_reference_counter(PlantDefinition& plant, ObjectIndex reader,
                            bool is_upstream) {
  const ObjectDefinitions& objects = plant.objects;
  Section& section = plant.objects[reader].section;
  const bool is_side_flow = objects[reader].is_in_side_branch;
  std::uint32_t slack = 0;
  bool has_levels = false;
  // Within a repair loop, a counter counts some bodies twice.
  int loop_depth = 0;
  ObjectIndex index = reader;
  for (std::size_t length = 0; length < kMaxSectionSize; ++length) {
    const ObjectDefinition& object = objects[index];
    if (section.reference_counter != kNoObject &&
        slack >= section.reference_slack)
      return;
    if (loop_depth == 0 &&
        has_sensor_kind(plant, object, SensorKind::kCounter)) {
      section.reference_counter = index;
      section.reference_slack = slack;
      section.is_reference_upstream = is_upstream;
      section.has_reference_levels = has_levels;
      return;
    }
    if (index != reader) {
      const bool has_level = has_sensor_kind(plant, object, SensorKind::kCount);
      has_levels |= has_level;
      slack += has_level ? 0 : object.parameters.capacity;
    }
    const ObjectIndex previous =
        std::exchange(index, find_main_neighbor(objects, object, is_upstream));
    if (index == kNoObject ||
        find_main_neighbor(objects, objects[index], !is_upstream) != previous)
      return;
    const auto exit_count = count_side_links(
        objects, (is_upstream ? objects[index] : object).outputs, is_side_flow);
    const auto entry_count = count_side_links(
        objects, (is_upstream ? object : objects[index]).inputs, is_side_flow);
    if (!exit_count || !entry_count) return;
    loop_depth += *entry_count - *exit_count;
  }
}

// Sets Section::loop_sink around the loop from `inspection`, or from a split,
// through its successor `repair`.
void mark_final_loop(PlantDefinition& plant, ObjectIndex inspection,
                     ObjectIndex repair) {
  ObjectDefinitions& objects = plant.objects;
  std::vector<ObjectIndex> queue = {inspection};
  absl::flat_hash_set<ObjectIndex> visited = {inspection};
  while (objects[queue.back()].type != ObjectType::kSink) {
    const ObjectIndex next =
        find_main_neighbor(objects, objects[queue.back()], false);
    if (next == kNoObject || has_gate(objects[next]) ||
        queue.size() > kMaxSectionSize || !visited.insert(next).second)
      return;
    queue.push_back(next);
  }
  const ObjectIndex sink = queue.back();
  if (!visited.insert(repair).second) return;
  queue.push_back(repair);
  bool is_loop = false;
  bool is_reported =
      has_sensor_kind(plant, objects[inspection], SensorKind::kVerdict);
  for (std::size_t next = queue.size() - 1; next < queue.size(); ++next) {
    if (next > kMaxSectionSize) return;
    const ObjectDefinition& object = objects[queue[next]];
    is_reported |= object.is_in_side_branch && has_gate(object);
    for (const Link& link : object.outputs) {
      is_loop |= link.peer == inspection;
      if (visited.insert(link.peer).second) queue.push_back(link.peer);
    }
  }
  if (!is_loop) return;
  constexpr std::uint64_t kMaxCount = std::numeric_limits<std::uint32_t>::max();
  std::uint64_t start_count = 0;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    if (next > 2 * kMaxSectionSize) return;
    const ObjectDefinition& object = objects[queue[next]];
    if (!object.is_in_side_branch && object.type != ObjectType::kSink)
      start_count += object.parameters.capacity;
    // No gate counts what enters.
    if (object.type == ObjectType::kSource) start_count = kMaxCount;
    for (const Link& link : object.inputs) {
      if (link.credit_mode != CreditMode::kComponent &&
          !has_gate(objects[link.peer]) && visited.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
  for (const ObjectIndex index : queue) {
    objects[index].section.loop_sink = sink;
    objects[index].section.is_rework_sampled = !is_reported;
    objects[index].section.is_sampled_by_split |=
        !is_reported && objects[inspection].routing == Routing::kPercentage;
    objects[index].section.loop_start_count =
        std::min(2 * start_count, kMaxCount);
  }
}

// Returns the objects that a part can reach after it has left `start`, or over
// kMaxSectionSize of them.
ObjectIndexSet collect_successors(const ObjectDefinitions& objects,
                                  ObjectIndex start) {
  std::vector<ObjectIndex> peers;
  for (const Link& link : objects[start].outputs) peers.push_back(link.peer);
  ObjectIndexSet successors(peers.begin(), peers.end());
  collect_reachable_objects(objects, peers, &ObjectDefinition::outputs,
                            [&](const ObjectDefinition&, const Link& link) {
                              successors.insert(link.peer);
                              return successors.size() <= kMaxSectionSize;
                            });
  return successors;
}

// Sets Section::supplied_sink of the last gates outside loops before `sink`.
void find_sink_suppliers(ObjectDefinitions& objects, ObjectIndex sink) {
  std::map<ObjectIndex, ObjectIndexSet> gate_successors;
  std::size_t link_count = 0;
  collect_reachable_objects(
      objects, {sink}, &ObjectDefinition::inputs,
      [&](const ObjectDefinition& object, const Link& link) {
        if (!is_body_link(object, link) || ++link_count > kMaxSectionSize)
          return false;
        if (!has_gate(objects[link.peer])) return true;
        ObjectIndexSet successors = collect_successors(objects, link.peer);
        if (!successors.insert(link.peer).second) return true;
        gate_successors[link.peer] = std::move(successors);
        return false;
      });
  ObjectIndexSet supplied;
  for (const auto& entry : gate_successors) {
    const auto retains_parts = [&](ObjectIndex index) {
      const ObjectDefinition& object = objects[index];
      const Parameters& model = object.parameters;
      return (index == entry.first || !gate_successors.contains(index)) &&
             (index == sink || !object.outputs.empty()) &&
             !object.holds_components && model.scrap_rate == 0 &&
             (object.type != ObjectType::kInspection ||
              object.has_rework_output);
    };
    if (entry.second.size() > kMaxSectionSize ||
        !std::ranges::all_of(entry.second, retains_parts))
      continue;
    objects[entry.first].section.supplied_sink = sink;
    supplied.insert(entry.second.begin(), entry.second.end());
  }
  supplied.erase(sink);
  for (const ObjectIndex index : supplied)
    objects[sink].section.supply_capacity += objects[index].parameters.capacity;
}

void mark_looped_gates(PlantDefinition& plant) {
  ObjectDefinitions& objects = plant.objects;
  const std::vector<ObjectIndex> numbers = number_loops(objects, true);
  std::vector<bool> is_reported(objects.size());
  for (const SensorDefinition& sensor : plant.sensors) {
    const ObjectDefinition& object = objects[sensor.object];
    if (sensor.kind == SensorKind::kVerdict
            ? object.has_rework_output
            : is_gate(sensor.kind) && object.is_in_side_branch)
      is_reported[numbers[sensor.object]] = true;
  }
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    ObjectDefinition& object = objects[index];
    if (!has_gate(object)) continue;
    object.section.is_in_loop = std::ranges::any_of(
        object.outputs,
        [&](const Link& link) { return numbers[link.peer] == numbers[index]; });
    object.section.is_in_reported_loop =
        object.section.is_in_loop && is_reported[numbers[index]];
  }
}

}  // namespace

void find_gate_dependents(PlantDefinition& plant) {
  ObjectDefinitions& objects = plant.objects;
  mark_side_branches(objects);
  assign_flow_ranks(objects);
  assign_reachable_sinks(objects);
  for (const SensorDefinition& sensor : plant.sensors) {
    if (is_gate(sensor.kind) || sensor.kind == SensorKind::kCount) {
      objects[sensor.object].section = measure_section(plant, sensor.object);
    }
  }
  mark_looped_gates(plant);
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (!objects[index].is_device()) continue;
    ObjectDefinition& station = objects[objects[index].station];
    station.has_devices = true;
    station.devices.push_back(index);
  }
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    ObjectDefinition& object = objects[index];
    if (object.type == ObjectType::kSink && plant.has_body_id_sensors) {
      object.section = measure_section(plant, index);
    }
    if (object.has_completion_sensor) {
      add_line(objects, index);
      object.follows_slow_station = has_slow_neighbor(objects, index, true);
      object.precedes_slow_station = has_slow_neighbor(objects, index, false);
    }
    if (object.has_body_id_sensor) {
      find_reference_counter(plant, index, true);
      find_reference_counter(plant, index, false);
      if (object.section.reference_counter != kNoObject) {
        objects[object.section.reference_counter].gate_dependents.push_back(
            {.object = index, .is_reader = true});
      }
    }
    objects[index].is_unavoidable_reader =
        object.has_body_id_sensor && is_unavoidable(objects, index, false);
    objects[index].is_main_flow_reader =
        object.has_body_id_sensor && is_unavoidable(objects, index, true);
    if (!has_gate(object)) continue;
    if (object.is_in_side_branch) {
      add_branch_starts(objects, index);
    } else {
      find_partly_gated_split(objects, index);
      if (object.has_body_id_sensor) add_rework_exit(plant, index);
    }
  }
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (objects[index].type == ObjectType::kSink &&
        objects[index].has_body_id_sensor)
      find_sink_suppliers(objects, index);
    const Links& outputs = objects[index].outputs;
    for (std::size_t output = 0; output < outputs.size(); ++output) {
      if (is_side_output(objects, index, output))
        mark_final_loop(plant, index, outputs[output].peer);
    }
  }
}

}  // namespace twinwarp::plant
