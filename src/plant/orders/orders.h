#pragma once

// The orders of a source: which bodies it starts next, and their attributes.
// See journal/orders.md.

#include "plant/orders/order_table.h"
#include "plant/orders/order_values.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// A source rejects further orders, and a fast one does so earlier.
inline constexpr std::size_t kMaxPlannedOrderCount = 100000;
// A source keeps this many started or skipped orders, and only fingerprints of
// earlier ones; see plant/orders/evicted_orders.h.
inline constexpr std::size_t kMaxEndedOrderCount = 5000;

void apply_order_change(Step& step, const OrderChange& change);
// Called when a request removes the due time of `id`. If it also moves the
// order here, the former source has yet to hand that time over.
void repeat_due_removal(Step& step, const PartId& id);

inline bool has_orders(const StateView& state) {
  return state.get_core().has_tracking_flag(kHasOrders);
}

// Adapts the source's next part, if it has one, to the first planned order.
void update_source_part(Step& step);

// Holds the next part for 1 ns, so that a what-if's orders apply to it.
void begin_order_forecast(Step& step);

// Likewise for the initial state of a source, whose first event precedes the
// orders of the same instant.
void hold_first_part(Step& step);

// Makes this source known to the home objects of all its orders.
void register_orders(Step& step);

// Starts the order of `part`, which enters the plant at this source. Returns
// the part with the order's attributes.
Part start_order(Step& step, Part part);

// Called on the home object of `id` when a part at `holder` gets that ID.
void report_new_id(Step& step, const PartId& id, ObjectIndex holder);
void handle_order_message(Step& step, ObjectIndex sender, Message message);

}  // namespace twinwarp::plant
