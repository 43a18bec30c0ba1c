#pragma once

#include <optional>
#include <span>

#include "api/orders/order_list.h"

// Until its first reader, the body of a started order is a part with a
// generated, *provisional* ID.
namespace twinwarp {

// The body is the part in the plant that has the lowest serial number in this
// range. Trivially copyable.
struct ProvisionalIdRange {
  std::uint64_t source = 0;
  std::uint64_t min_serial_number = 0;
  std::uint64_t max_serial_number = 0;
};

// Returns nothing if the source has not recorded the part of `started`, which
// is one of `orders`.
std::optional<ProvisionalIdRange> find_provisional_id_range(
    std::span<const SourceOrder> orders, const SourceOrder& started);

// Returns the first of `ids` in `range`, by serial number.
std::optional<plant::PartId> find_provisional_id(
    const ProvisionalIdRange& range, std::span<const plant::PartId> ids);

}  // namespace twinwarp
