#include "api/orders/started_order.h"

#include <limits>

namespace twinwarp {

std::optional<ProvisionalIdRange> find_provisional_id_range(
    std::span<const SourceOrder> orders, const SourceOrder& started) {
  if (!started.order.has_serial_number || started.order.is_sighted)
    return std::nullopt;
  const std::uint64_t serial_number = started.order.serial_number;
  std::optional<std::uint64_t> last_sighted;
  for (const auto& [source, order, due_time] : orders) {
    if (source == started.source && order.has_serial_number && order.is_sighted)
      last_sighted = std::max(last_sighted.value_or(0),
                              std::uint64_t{order.serial_number});
  }
  // Readers have not reached this order, so its body is still ahead of them,
  // even if the twin has scrapped its part or given it an earlier body's ID.
  const bool allows_later_part = last_sighted && *last_sighted < serial_number;
  return ProvisionalIdRange{started.source, serial_number,
                            allows_later_part
                                ? std::numeric_limits<std::uint64_t>::max()
                                : serial_number};
}

std::optional<plant::PartId> find_provisional_id(
    const ProvisionalIdRange& range, std::span<const plant::PartId> ids) {
  std::optional<plant::PartId> first;
  for (const plant::PartId& id : ids) {
    if (id.is_generated() && id.get_origin() == range.source &&
        id.get_serial_number() >= range.min_serial_number &&
        id.get_serial_number() <=
            (first ? first->get_serial_number() : range.max_serial_number))
      first = id;
  }
  return first;
}

}  // namespace twinwarp
