#include <fmt/format.h>

#include <algorithm>

#include "plant/definition/event_rate.h"
#include "plant/definition/instant_supply.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

void check_zero_time_paths(PlantDraft& draft) {
  const ObjectDefinitions& objects = draft.plant.objects;
  const auto supplies = bound_instant_supplies(
      draft.plant, [&](ObjectIndex index) -> const Parameters& {
        return objects[index].parameters;
      });
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (!supplies[index]) {
      draft.add_object_error(index, "next",
                             "leads into a loop in which no object takes time");
    } else if (objects[index].type == ObjectType::kSource &&
               supplies[index] > kMaxInstantSupply) {
      draft.add_object_error(
          index, "interval",
          fmt::format(
              "must be positive: the successors take more than {} parts "
              "in zero time",
              kMaxInstantSupply));
    }
  }
}

void assign_line_intervals(PlantDefinition& plant) {
  std::vector<double> rates;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    ObjectDefinition& object = plant.objects[index];
    if ((!object.has_completion_sensor && !object.has_body_id_sensor &&
         object.type != ObjectType::kSource) ||
        object.parameters.process_time.mean >= kSecond) {
      continue;
    }
    if (rates.empty()) rates = bound_part_rates(plant, {});
    if (rates[index] == 0) continue;
    // Live changes may make the line faster, so this gate accepts at least as
    // many parts as one whose object takes a second.
    object.section.line_interval = static_cast<Duration>(
        std::min<double>(kSecond / rates[index], kSecond));
  }
}

// A feeder reaches a component input, and reaches no sink except through one.
void mark_feeders(PlantDefinition& plant) {
  const auto mark_upstream = [&](std::vector<ObjectIndex> queue,
                                 bool is_feeder) {
    std::vector<bool> is_visited(plant.objects.size());
    for (std::size_t next = 0; next < queue.size(); ++next) {
      if (is_visited[queue[next]]) continue;
      is_visited[queue[next]] = true;
      ObjectDefinition& object = plant.objects[queue[next]];
      object.is_feeder = is_feeder;
      for (const Link& link : object.inputs) {
        if (link.credit_mode != CreditMode::kComponent)
          queue.push_back(link.peer);
      }
    }
  };
  std::vector<ObjectIndex> suppliers;
  std::vector<ObjectIndex> sinks;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (plant.objects[index].type == ObjectType::kSink) sinks.push_back(index);
    for (const Link& link : plant.objects[index].inputs) {
      if (link.credit_mode == CreditMode::kComponent)
        suppliers.push_back(link.peer);
    }
  }
  mark_upstream(std::move(suppliers), true);
  mark_upstream(std::move(sinks), false);
}

// Initial parts between loading and unloading start on carriers, from the pool
// of the nearest loading station upstream.
void assign_initial_carriers(PlantDraft& draft) {
  ObjectDefinitions& objects = draft.plant.objects;
  std::vector<ObjectIndex> queue;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    ObjectDefinition& object = objects[index];
    if (object.pool == kNoObject || !is_station(object.type)) continue;
    object.initial_carrier_pool = objects[object.pool].pool_index;
    queue.push_back(index);
  }
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ObjectDefinition& object = objects[queue[next]];
    objects[draft.plant.pools[object.initial_carrier_pool]]
        .initial_loan_count += object.initial_part_count;
    if (object.unloads_carrier) continue;
    for (const Link& link : object.outputs) {
      std::uint16_t& pool = objects[link.peer].initial_carrier_pool;
      if (pool != kNoIndex || link.credit_mode == CreditMode::kComponent)
        continue;
      pool = object.initial_carrier_pool;
      queue.push_back(link.peer);
    }
  }
  for (const ObjectIndex index : draft.plant.pools) {
    const ObjectDefinition& pool = objects[index];
    if (pool.initial_loan_count <= pool.parameters.capacity) continue;
    draft.add_object_error(
        index, "count",
        fmt::format(
            "is less than the {} initial parts that are on its carriers",
            pool.initial_loan_count));
  }
}

void mark_avoidable_objects(PlantDefinition& plant) {
  for (ObjectDefinition& object : plant.objects) {
    const auto has_alternative = [&](const Link& input) {
      const std::size_t count =
          plant.objects[input.peer].count_regular_outputs();
      return input.credit_mode == CreditMode::kComponent ||
             (count > 1 && input.peer_link < count);
    };
    object.is_avoidable = object.type == ObjectType::kSink ||
                          (!is_pool(object.type) &&
                           std::all_of(object.inputs.begin(),
                                       object.inputs.end(), has_alternative));
  }
}

}  // namespace

void check_flow(PlantDraft& draft) {
  PlantDefinition& plant = draft.plant;
  check_zero_time_paths(draft);
  assign_initial_carriers(draft);
  mark_feeders(plant);
  mark_avoidable_objects(plant);
  find_gate_dependents(plant);
  assign_line_intervals(plant);
  plant.area_profiles.resize(plant.areas.size());
  for (const ObjectDefinition& object : plant.objects) {
    AreaProfile& profile = plant.area_profiles[object.area];
    profile.has_objects |= object.is_declared();
    if (!object.can_hold_parts()) continue;
    profile.has_station |= is_station(object.type);
  }
}

}  // namespace twinwarp::plant
