#pragma once

// Tells whether a request that names ended orders repeats them, or reuses their
// job numbers for the next cycle. See journal/order-sequences.md.

#include <span>
#include <string_view>

#include "plant/model/plant_model.h"
#include "plant/orders/order_values.h"

namespace twinwarp::plant {

// Trivially copyable.
struct RepetitionVerdict {
  enum Doubt : std::uint32_t {
    kNone,
    // They would be built again, but may repeat the ended orders.
    kLooksRepeated,
    // They would be ignored, but may be the next cycle.
    kLooksNew,
  };

  // The orders that the source would ignore, because they have ended.
  std::uint32_t repeated_count = 0;
  Doubt doubt = kNone;
  // The orders in doubt: their number, the first, and its cycle so far.
  std::uint32_t doubtful_count = 0;
  std::uint32_t cycle_index = 0;
  PartId first_id;
};

// Whether `change` is an order that this check applies to.
bool may_be_repetition(const OrderChange& change);

// Applies `changes`, which are sorted by sequence, to a copy of `state`.
RepetitionVerdict check_repetitions(const PlantModel& model, ObjectIndex source,
                                    std::string_view state, Time time,
                                    std::span<const OrderChange> changes);

}  // namespace twinwarp::plant
