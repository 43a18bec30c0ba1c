#include "plant/definition/instant_supply.h"

#include <limits>

namespace twinwarp::plant {

// Visits the objects that take no time against the flow.
std::vector<std::optional<double>> bound_instant_supplies(
    const PlantDefinition& plant,
    absl::FunctionRef<const Parameters&(ObjectIndex)> get_parameters) {
  const ObjectDefinitions& objects = plant.objects;
  const auto is_instantaneous = [&](ObjectIndex index) {
    const ObjectDefinition& object = objects[index];
    return object.can_hold_parts() &&
           get_parameters(index).process_time.mean == 0 &&
           (object.inputs.empty() || object.inputs[0].delay == 0);
  };
  std::vector<std::optional<double>> supplies(objects.size(), 0);
  std::vector<std::size_t> unvisited_counts(objects.size());
  std::vector<ObjectIndex> order;
  for (ObjectIndex index = 0; index < objects.size(); ++index) {
    if (!is_instantaneous(index)) continue;
    supplies[index].reset();
    for (const Link& link : objects[index].outputs) {
      if (is_instantaneous(link.peer)) ++unvisited_counts[index];
    }
    if (unvisited_counts[index] == 0) order.push_back(index);
  }
  for (std::size_t next = 0; next < order.size(); ++next) {
    const ObjectDefinition& object = objects[order[next]];
    // A change or an alarm can make an inspection scrap every part.
    double supply = object.type == ObjectType::kInspection
                        ? std::numeric_limits<double>::infinity()
                        : 0;
    for (const Link& link : object.outputs) {
      if (link.credit_mode == CreditMode::kComponent) continue;
      supply +=
          get_parameters(link.peer).capacity + supplies[link.peer].value_or(0);
    }
    supplies[order[next]] = supply;
    for (const Link& link : object.inputs) {
      if (is_instantaneous(link.peer) && --unvisited_counts[link.peer] == 0) {
        order.push_back(link.peer);
      }
    }
  }
  return supplies;
}

}  // namespace twinwarp::plant
