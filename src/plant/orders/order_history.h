#pragma once

// What a source knows of its orders beyond its OrderTable. See
// journal/order-sequences.md.

#include <algorithm>
#include <array>
#include <limits>

#include "plant/orders/order_values.h"

namespace twinwarp::plant {

inline constexpr std::size_t kFingerprintPageCount = 33;

struct SequenceRange {
  bool operator==(const SequenceRange&) const = default;

  void add_range(const SequenceRange& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }

  std::uint32_t min = std::numeric_limits<std::uint32_t>::max();
  std::uint32_t max = 0;
};

// Like Order::sequence, its sequences keep increasing after a wrap.
struct OrderHistoryRecord {
  static constexpr RecordKind kKind = RecordKind::kOrderHistory;

  bool operator==(const OrderHistoryRecord&) const = default;

  // Returns 0 unless the sequence wraps.
  std::uint32_t get_modulus() const {
    if (has_stated_cycles())
      return kWrappingSequences[stated_limit_number - 1] + 1;
    return std::ranges::count(kWrappingSequences, max_received_sequence) > 0
               ? max_received_sequence + 1
               : 0;
  }

  bool has_stated_cycles() const { return stated_limit_number != 0; }

  bool has_wrapped() const {
    return get_modulus() != 0 && max_sequence > max_received_sequence;
  }

  // As the requests have it, without isolated values; see kMaxSequenceStep.
  std::uint32_t max_received_sequence = 0;
  std::uint32_t max_sequence = 0;
  std::uint32_t last_isolated_sequence = 0;
  // Once an order has stated its cycle: the position in kWrappingSequences,
  // from 1, that gives the modulus, and the highest stated cycle.
  std::uint16_t stated_limit_number = 0;
  std::uint16_t last_stated_cycle = 0;
  // The orders that were ignored because of their fingerprints.
  std::uint64_t suppressed_count = 0;
  // Of the orders whose fingerprints are deleted, and of each page.
  SequenceRange forgotten;
  std::array<SequenceRange, kFingerprintPageCount> pages;
};

}  // namespace twinwarp::plant
