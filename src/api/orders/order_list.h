#pragma once

#include <vector>

#include "model/plant_version.h"
#include "plant/orders/orders.h"

namespace twinwarp {

struct SourceOrder {
  std::uint64_t source = 0;
  plant::Order order;
  // 0 if it has none.
  Time due_time = 0;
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
    plant::visit_orders_with_due_times(
        plant::StateView(state.bytes),
        [&](const plant::Order& order, Time due_time) {
          orders.push_back({state.object, order, due_time});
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
