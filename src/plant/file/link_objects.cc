#include <fmt/format.h>

#include <algorithm>

#include "plant/definition/flow_graph.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

bool contains_object(const std::vector<ObjectIndex>& objects,
                     ObjectIndex object) {
  return std::find(objects.begin(), objects.end(), object) != objects.end();
}

// Returns the predecessors of each object, in file order.
std::vector<std::vector<ObjectIndex>> list_predecessors(PlantDraft& draft) {
  std::vector<std::vector<ObjectIndex>> predecessors(draft.objects.size());
  for (ObjectIndex index = 0; index < draft.objects.size(); ++index) {
    for (const ObjectIndex successor : draft.objects[index].successors) {
      const ObjectDefinition& target = draft.plant.objects[successor];
      if (successor == index) {
        draft.add_object_error(index, "next", "links the object to itself");
      } else if (!target.can_hold_parts() ||
                 target.type == ObjectType::kSource) {
        draft.add_object_error(
            index, "next",
            fmt::format("the {} \"{}\" cannot receive parts",
                        get_type_name(target.type), target.name));
      } else if (predecessors[successor].size() == kMaxLinkCount) {
        draft.add_object_error(
            index, "next",
            fmt::format("\"{}\" has more than {} predecessors", target.name,
                        kMaxLinkCount));
      } else {
        predecessors[successor].push_back(index);
      }
    }
  }
  return predecessors;
}

void check_predecessors(PlantDraft& draft, ObjectIndex index,
                        const std::vector<ObjectIndex>& predecessors) {
  const ObjectDraft& fields = draft.objects[index];
  const auto check_subset = [&](std::string_view field,
                                const std::vector<ObjectIndex>& objects) {
    for (const ObjectIndex object : objects) {
      if (contains_object(predecessors, object)) continue;
      draft.add_object_error(
          index, field,
          fmt::format("\"{}\" does not list this object in next",
                      draft.plant.objects[object].name));
    }
  };
  check_subset("components", fields.components);
  check_subset("merge_priority", fields.merge_priority);
  if (!fields.components.empty() &&
      std::all_of(predecessors.begin(), predecessors.end(),
                  [&](ObjectIndex object) {
                    return contains_object(fields.components, object);
                  })) {
    draft.add_object_error(
        index, "components",
        "must leave out the predecessor that supplies the body");
  }
  if (draft.plant.objects[index].type == ObjectType::kTransfer &&
      predecessors.size() != 1) {
    draft.add_object_error(
        index, "type",
        fmt::format("requires exactly one predecessor, not {}",
                    predecessors.size()));
  }
}

CreditMode select_credit_mode(const ObjectDefinition& object,
                              std::size_t shared_input_count) {
  if (object.type == ObjectType::kSink) return CreditMode::kBatched;
  if (object.type == ObjectType::kTransfer) return CreditMode::kImmediate;
  return shared_input_count > 1 || object.parameters.capacity == 0
             ? CreditMode::kOnRequest
             : CreditMode::kBatched;
}

void create_links(PlantDraft& draft, ObjectIndex index,
                  std::vector<ObjectIndex> predecessors) {
  ObjectDefinition& object = draft.plant.objects[index];
  const ObjectDraft& fields = draft.objects[index];
  const std::vector<ObjectIndex>& priority = fields.merge_priority;
  object.has_merge_priority = !priority.empty();
  object.priority_input_count = priority.size();
  std::stable_sort(predecessors.begin(), predecessors.end(),
                   [&](ObjectIndex left, ObjectIndex right) {
                     return std::find(priority.begin(), priority.end(), left) <
                            std::find(priority.begin(), priority.end(), right);
                   });
  const CreditMode shared_mode = select_credit_mode(
      object, predecessors.size() - fields.components.size());
  for (const ObjectIndex sender : predecessors) {
    const std::vector<ObjectIndex>& successors =
        draft.objects[sender].successors;
    CreditMode mode = shared_mode;
    if (contains_object(fields.components, sender)) {
      mode = CreditMode::kComponent;
    } else if (mode == CreditMode::kBatched &&
               object.type == ObjectType::kConveyor && successors.size() > 1) {
      // Such a link often joins two LPs. A batched grant would answer the
      // sender's last part without delay, and so roll the sender back.
      mode = CreditMode::kImmediate;
    }
    Link link = {
        .peer = sender,
        .peer_link = static_cast<std::uint16_t>(
            std::find(successors.begin(), successors.end(), index) -
            successors.begin()),
        .credit_mode = mode,
        .crosses_areas = draft.plant.objects[sender].area != object.area,
        .delay = fields.link_delay};
    object.inputs.push_back(link);
    Links& outputs = draft.plant.objects[sender].outputs;
    outputs.resize(successors.size());
    Link& output = outputs[link.peer_link] = link;
    output.peer = index;
    output.peer_link = object.inputs.size() - 1;
  }
}

void mark_request_routers(ObjectDefinitions& objects) {
  const auto is_buffer = [&](ObjectIndex index) {
    return objects[index].type == ObjectType::kBuffer;
  };
  const auto is_split = [&](ObjectIndex index) {
    return is_buffer(index) && (objects[index].routing == Routing::kVariant ||
                                objects[index].routing == Routing::kColor);
  };
  for (const ObjectIndex index : collect_reachable_objects(
           objects, filter_object_indexes(objects, is_split),
           &ObjectDefinition::inputs,
           [&](const ObjectDefinition&, const Link& link) {
             return is_buffer(link.peer);
           })) {
    objects[index].may_route_requests = true;
    for (const Link& link : objects[index].inputs) {
      ObjectDefinition& sender = objects[link.peer];
      sender.may_abandon_requests = sender.outputs.size() > 1;
    }
  }
}

// By default an oven reserves its exit if its successor can take a full load.
void configure_oven(PlantDraft& draft, ObjectIndex index) {
  ObjectDefinition& oven = draft.plant.objects[index];
  Link& exit = oven.outputs[0];
  ObjectDefinition& successor = draft.plant.objects[exit.peer];
  const bool is_only_link =
      oven.outputs.size() == 1 && successor.inputs.size() == 1;
  const bool can_reserve =
      is_only_link && exit.credit_mode <= CreditMode::kImmediate;
  const std::optional<bool> declared = draft.objects[index].reserves_exit;
  oven.has_default_reservation =
      !declared && is_only_link && successor.type == ObjectType::kBuffer;
  oven.reserves_exit = declared.value_or(oven.has_default_reservation &&
                                         successor.parameters.capacity >=
                                             oven.parameters.capacity);
  if (!oven.reserves_exit && !(oven.has_default_reservation && can_reserve))
    return;
  if (!can_reserve) {
    return draft.add_object_error(
        index, "reserve_exit",
        "requires a single successor that has slots and no other predecessor");
  }
  exit.credit_mode = successor.inputs[0].credit_mode = CreditMode::kImmediate;
}

void link_pool(PlantDraft& draft, ObjectIndex index) {
  ObjectDefinition& object = draft.plant.objects[index];
  const bool is_route = object.type == ObjectType::kAgv;
  const ObjectType expected =
      is_route ? ObjectType::kAgvFleet : ObjectType::kCarrierPool;
  if (draft.plant.objects[object.pool].type != expected) {
    draft.add_object_error(
        index, is_route ? "fleet" : "load_carrier",
        fmt::format("must name an object of type {}", get_type_name(expected)));
  } else if (is_route) {
    object.parameters.process_time.mean = static_cast<Duration>(
        object.length / draft.objects[object.pool].speed * kSecond);
  }
}

void link_device(PlantDraft& draft, ObjectIndex index) {
  const ObjectDefinition& station =
      draft.plant.objects[draft.plant.objects[index].station];
  if (!is_station(station.type) || station.is_device()) {
    draft.add_object_error(index, "station",
                           "must name a station, assembly or inspection");
  }
}

}  // namespace

void link_objects(PlantDraft& draft) {
  PlantDefinition& plant = draft.plant;
  std::vector<std::vector<ObjectIndex>> predecessors = list_predecessors(draft);
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    ObjectDefinition& object = plant.objects[index];
    check_predecessors(draft, index, predecessors[index]);
    if (object.pool != kNoObject) link_pool(draft, index);
    if (object.repair_crew != kNoObject &&
        plant.objects[object.repair_crew].type != ObjectType::kCrew)
      draft.add_object_error(index, "repair_crew",
                             "must name an object of type crew");
    if (object.is_device()) link_device(draft, index);
    if (object.type != ObjectType::kCarrierPool) continue;
    if (plant.pools.size() == kNoIndex) {
      draft.add_object_error(index, "type", "exceeds 65535 carrier pools");
    }
    object.pool_index = plant.pools.size();
    plant.pools.push_back(index);
  }
  if (!draft.errors.empty()) return;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    create_links(draft, index, std::move(predecessors[index]));
  }
  mark_request_routers(plant.objects);
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (plant.objects[index].type == ObjectType::kOven)
      configure_oven(draft, index);
  }
}

}  // namespace twinwarp::plant
