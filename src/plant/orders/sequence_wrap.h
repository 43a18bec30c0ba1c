#pragma once

// Maps the sequence numbers of requests, which may wrap, to increasing ones.
// See journal/order-sequences.md.

#include "plant/orders/order_values.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Returns `change` with the values for Order::sequence and Order::cycle_index.
// Evicts the order that had its ID in an earlier cycle.
OrderChange unwrap_sequence(Step& step, OrderChange change);

}  // namespace twinwarp::plant
