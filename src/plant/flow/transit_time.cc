#include "plant/flow/transit_time.h"

#include <algorithm>

#include "plant/flow/transfer_pauses.h"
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
  return part.unit_count << 2 | part.needs_rework << 1 | part.is_overdue;
}

Slot decode_transit_record(std::uint32_t key, const InTransitRecord& record) {
  Slot slot = {.part = {.unit_count = key >> 2,
                        .needs_rework = key >> 1 & 1,
                        .is_overdue = key & 1}};
  assign_identity(slot, record.identity);
  return slot;
}

void record_transit_time(Step& step, Time send_time) {
  const StateView state = step.get_view();
  const Time now = step.get_time();
  const Duration starved_time =
      state.get_core()
          .activity_times[static_cast<std::size_t>(Activity::kStarved)];
  const Duration working_time =
      compute_transit_working_time(state, starved_time);
  const Duration running_time =
      now - send_time - sum_transfer_pauses(state, send_time, now);
  if (const auto* const expected = state.find_record<ExpectedArrivalRecord>();
      expected != nullptr && expected->part_count > 0)
    --step.modify_record(expected).part_count;
  auto& record = step.upsert_record<TransitTimeRecord>();
  record.transit_time +=
      std::min(running_time, starved_time - record.starved_time);
  record.starved_time = starved_time;
  record.working_time = working_time;
}

Duration compute_transit_working_time(const StateView& state,
                                      Duration starved_time) {
  const auto record = state.copy_record<TransitTimeRecord>();
  return std::min(record.transit_time,
                  record.working_time + starved_time - record.starved_time);
}

}  // namespace twinwarp::plant
