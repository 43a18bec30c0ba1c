#pragma once

// Fingerprints of the orders that a source has evicted from its OrderTable, by
// which it recognizes them in a repeated plan. A fingerprint covers the ID and
// the sequence number, so a reused ID and a rush order are new orders.
// See journal/bugs/resent_plan_rebuilds_old_orders.md.

#include <optional>

#include "plant/orders/order_history.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// A source keeps at least this many of the latest fingerprints.
inline constexpr std::size_t kEvictedOrderCount = 100000;

// Returns the ID and the sequence, and the attributes if the fingerprint has
// them.
std::optional<Order> find_evicted_order(const StateView& state,
                                        const PartId& id,
                                        std::uint32_t sequence);
inline bool has_order_fingerprint(const StateView& state, const PartId& id,
                                  std::uint32_t sequence) {
  return find_evicted_order(state, id, sequence).has_value();
}

// Whether an order with `sequence` may be one whose fingerprint is deleted.
bool is_sequence_forgotten(const StateView& state, std::uint32_t sequence);

// May add records.
void add_order_fingerprint(Step& step, Order order);

}  // namespace twinwarp::plant
