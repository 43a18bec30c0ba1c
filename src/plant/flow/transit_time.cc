#include "plant/flow/transit_time.h"

#include <algorithm>

#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

void record_expected_arrival(Step& step, Time arrival_time) {
  auto& record = step.upsert_record<ExpectedArrivalRecord>();
  record.time = std::max(record.time, arrival_time);
  ++record.part_count;
}

InTransitRecord create_transit_record(const Slot& arrival) {
  return {.sent_id = arrival.part.id,
          .send_time = arrival.arrival_time,
          .identity = {.id = arrival.part.id,
                       .arrival_time = arrival.arrival_time,
                       .previous_object = arrival.get_previous_object(),
                       .variant = arrival.part.variant,
                       .color = arrival.part.color,
                       .is_adopted = arrival.part.is_adopted != 0}};
}

std::uint32_t encode_transit_key(const Part& part) {
  return part.has_failed_inspection << 26 | part.unit_count << 2 |
         part.needs_rework << 1 | part.is_overdue;
}

Slot decode_transit_record(std::uint32_t key, const InTransitRecord& record) {
  Slot slot = {.part = {.unit_count = key >> 2 & kMaxUnitCount,
                        .needs_rework = key >> 1 & 1,
                        .is_overdue = key & 1,
                        .has_failed_inspection = key >> 26 & 1}};
  assign_identity(slot, record.identity);
  return slot;
}

}  // namespace twinwarp::plant
