#include "plant/model/transit_time.h"

#include <algorithm>

#include "plant/model/transfer_pauses.h"

namespace twinwarp::plant {

void record_expected_arrival(Step& step, Time arrival_time) {
  Time& time = step.upsert_record<ExpectedArrivalRecord>().time;
  time = std::max(time, arrival_time);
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
