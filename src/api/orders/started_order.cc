#include "api/orders/started_order.h"

#include "plant/orders/provisional_range.h"

namespace twinwarp {

std::optional<ProvisionalIdRange> find_provisional_id_range(
    std::span<const SourceOrder> orders, const SourceOrder& started) {
  plant::ProvisionalRangeFinder finder;
  for (const SourceOrder& entry : orders) {
    if (entry.source == started.source) finder.add_order(entry.order);
  }
  const auto max_serial_number = finder.find_max_serial_number(started.order);
  if (!max_serial_number) return std::nullopt;
  return ProvisionalIdRange{started.source, started.order.serial_number,
                            *max_serial_number};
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
