#pragma once

#include <vector>

#include "model/plant_version.h"
#include "plant/orders/orders.h"

namespace twinwarp {

struct SourceOrder {
  std::uint64_t source = 0;
  plant::Order order;
};

// Returns the orders of all sources in `snapshot`.
inline std::vector<SourceOrder> list_orders(const PlantVersion& version,
                                            const Snapshot& snapshot) {
  std::vector<SourceOrder> orders;
  // The states of model version 1 have another layout.
  if (!version.has_gates()) return orders;
  for (const ObjectState& state : snapshot.objects) {
    if (version.get_definition().objects[state.object].type !=
        plant::ObjectType::kSource)
      continue;
    plant::visit_orders(plant::StateView(state.bytes),
                        [&](const plant::Order& order) {
                          orders.push_back({state.object, order});
                        });
  }
  return orders;
}

// Leaves out the orders of components, which may repeat a body's ID, and
// rejected ones.
inline std::vector<SourceOrder> list_body_orders(const PlantVersion& version,
                                                 const Snapshot& snapshot) {
  std::vector<SourceOrder> orders = list_orders(version, snapshot);
  std::erase_if(orders, [&](const SourceOrder& entry) {
    return version.get_definition().objects[entry.source].is_feeder ||
           entry.order.status == plant::OrderStatus::kRejected;
  });
  return orders;
}

}  // namespace twinwarp
