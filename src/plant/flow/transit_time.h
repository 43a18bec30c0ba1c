#pragma once

// A transfer learns of a part at its arrival, so its Activity is kStarved while
// all of its parts are in transit. Totals only rise, so in the KPIs as much of
// its later starved time counts as working.

#include <algorithm>

#include "plant/flow/transfer_pauses.h"
#include "plant/state/step.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// To a transfer of a live plant, without delay: a part has entered it. This
// only sets the status and `part_count` that queries show.
struct TransitMessage {
  MessageKind kind = MessageKind::kTransit;
  std::array<std::uint8_t, 7> reserved{};
  Time arrival_time = 0;
};

// Bounds the InTransitRecords of a transfer, unless the directory needs them.
// Each arrival moves them, and so saves them for a rollback.
inline constexpr std::size_t kMaxListedTransitCount = 100;

// Called once for each part in transit.
void record_expected_arrival(Step& step, Time arrival_time);

// Returns the record of the part that `arrival` is as its sender knew it.
InTransitRecord create_transit_record(const Slot& arrival);
// Returns the fields of `part` that queries show and that an Identity lacks.
std::uint32_t encode_transit_key(const Part& part);
Slot decode_transit_record(std::uint32_t key, const InTransitRecord& record);

// Returns how much of `starved_time`, the object's total, counts as working.
inline Duration compute_transit_working_time(const TransitTimeRecord& record,
                                             Duration starved_time) {
  return std::min(record.transit_time,
                  record.working_time + starved_time - record.starved_time);
}

inline Duration compute_transit_working_time(const StateView& state,
                                             Duration starved_time) {
  return compute_transit_working_time(state.copy_record<TransitTimeRecord>(),
                                      starved_time);
}

// Called when a part that has entered a transfer at `send_time` arrives.
void record_transit_time(AnyStep auto& step, Time send_time) {
  const Time now = step.get_time();
  const Duration running_time =
      now - send_time - sum_transfer_pauses(step.get_view(), send_time, now);
  const Duration starved_time =
      step.get_core()
          .activity_times[static_cast<std::size_t>(Activity::kStarved)];
  if (const auto* const expected =
          step.get_view().template find_record<ExpectedArrivalRecord>();
      expected != nullptr && expected->part_count > 0)
    --step.modify_record(expected).part_count;
  auto& record = step.template upsert_record<TransitTimeRecord>();
  record.working_time = compute_transit_working_time(record, starved_time);
  record.transit_time +=
      std::min(running_time, starved_time - record.starved_time);
  record.starved_time = starved_time;
}

}  // namespace twinwarp::plant
