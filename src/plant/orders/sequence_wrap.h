#pragma once

// Maps the sequence numbers of requests, which may wrap, to increasing ones.
// See journal/order-sequences.md.

#include <optional>

#include "plant/orders/order_values.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Whether `id` may wrap with the sequence, unlike a VIN.
bool is_job_number(const PartId& id);

// Whether an earlier cycle may have had the ID of `order`. A departure of that
// ID is then the earlier body's.
bool is_id_reused(const StateView& state, const Order& order);

// Returns `change` with the values for Order::sequence and Order::cycle_index.
// Evicts the order that had its ID in an earlier cycle. Returns nothing for the
// repetition of an order whose ID a later cycle has taken.
std::optional<OrderChange> unwrap_sequence(Step& step, OrderChange change);

}  // namespace twinwarp::plant
