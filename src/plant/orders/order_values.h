#pragma once

// An order is logged as a reading of SOURCE:order, with the order's sequence
// number as Reading::sequence. Its value is "ID VARIANT COLOR", with an index
// or "-" for each attribute, or only "ID" for a cancellation. A letter after
// COLOR is the RequestExtent: the index of `limit` in kWrappingSequences from
// "a", from "A" if `wraps`, or from "E" if also `is_limit_isolated`; "S" is
// `has_stated_cycle`. Its due
// time is a reading of SOURCE:due with the same time and sequence number, and
// the value "ID SECONDS", with the Unix time in hexadecimal.

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "kernel/reading.h"
#include "plant/state/records.h"

namespace twinwarp::plant {

inline constexpr std::size_t kMaxOrdersPerRequest = 10000;

// A sequence whose highest value is one of these continues with low values.
inline constexpr std::array<std::uint32_t, 4> kWrappingSequences = {
    9999, 32767, 65535, 99999};
// A high value is isolated if no other one is within this distance. It then
// only puts its order last, and neither starts nor ends the wrapping.
inline constexpr std::uint32_t kMaxSequenceStep = 100;

// With a stated cycle, Reading::sequence is the cycle times this, plus the
// order's sequence.
inline constexpr std::uint32_t kStatedCycleStride = 100000;
inline constexpr std::uint32_t kMaxStatedCycle = 40000;

constexpr bool are_sequences_adjacent(std::uint32_t left, std::uint32_t right) {
  return left != right &&
         (left < right ? right - left : left - right) <= kMaxSequenceStep;
}

// Tells an order in the lower half of `limit` that its request, whose higher
// sequences follow it, reaches `limit`.
struct RequestExtent {
  // One of kWrappingSequences, or 0.
  std::uint32_t limit = 0;
  // The request ends at `limit` and has a gap of over half of that after this
  // order. Otherwise it is a plan that has not wrapped.
  bool wraps = false;
  // Only an earlier request can have approached `limit`; see kMaxSequenceStep.
  bool is_limit_isolated = false;
  // The request says in which cycle each order is; the fields above are unset.
  bool has_stated_cycle = false;
};

struct OrderChange {
  PartId id;
  bool is_cancelled = false;
  std::uint32_t sequence = 0;
  std::uint8_t variant = kNoAttribute;
  std::uint8_t color = kNoAttribute;
  RequestExtent extent;
  // Set by unwrap_sequence.
  std::uint32_t cycle_index = 0;
};

struct DueChange {
  PartId id;
  // 0 removes it.
  Time due_time = 0;
  // As in RequestExtent.
  bool has_stated_cycle = false;
  // Of its reading.
  std::uint32_t sequence = 0;
};

absl::StatusOr<DueChange> parse_due_value(std::string_view text);

// Leaves OrderChange::sequence at 0.
absl::StatusOr<OrderChange> parse_order_value(const PlantDefinition& plant,
                                              std::string_view text);

// Converts an array of {"id", "sequence", "variant"?, "color"?, "source"?,
// "due"?, "sequence_cycle"?} and {"id", "cancel": true, "source"?} to readings
// at `time`. An error names the order, the field and the value. `indexes`
// receives the index in `orders` of each reading.
absl::StatusOr<std::vector<Reading>> convert_orders(
    const PlantDefinition& plant, const nlohmann::json& orders, Time time,
    std::vector<std::uint32_t>* indexes = nullptr);

}  // namespace twinwarp::plant
