#include "simulator/history_functions.h"

namespace twinwarp::simulator {

LpSummary summarize_lp(const LpState& state, const TestModel& model) {
  LpSummary summary{.digest = compute_digest(state.snapshot),
                    .part_balance = model.compute_part_balance(state.snapshot)};
  for (const Reading& reading : state.last_readings) {
    summary.last_readings_digest += hash_reading(reading);
  }
  return summary;
}

void register_history_functions(TwinService& service, const TestModel& model) {
  service.register_history_function(
      kSummaryFunction,
      [&model](const Segment& segment, Time, Time to, std::string_view) {
        return encode_record(summarize_lp(restore_lp(segment, to), model));
      });
  service.register_history_function(
      kReadingsFunction,
      [](const Segment& segment, Time from, Time to, std::string_view) {
        std::string bytes;
        for (auto reading = find_reading_after(segment.readings, from);
             reading != segment.readings.end() && reading->time <= to;
             ++reading) {
          bytes += encode_record(*reading);
        }
        return bytes;
      });
}

}  // namespace twinwarp::simulator
