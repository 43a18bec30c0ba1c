#pragma once

// A transfer learns of a part at its arrival, so its Activity is kStarved while
// all of its parts are in transit. Totals only rise, so in the KPIs as much of
// its later starved time counts as working.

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

// Called when a part that has entered a transfer at `send_time` arrives.
void record_transit_time(Step& step, Time send_time);

// Returns how much of `starved_time`, the object's total, counts as working.
Duration compute_transit_working_time(const StateView& state,
                                      Duration starved_time);

}  // namespace twinwarp::plant
