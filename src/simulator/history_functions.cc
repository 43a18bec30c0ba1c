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
  const auto summarize = [&model](const LpState& state, const MapArguments&) {
    return encode_record(summarize_lp(state, model));
  };
  service.register_history_function(
      kSummaryFunction,
      {std::bind_front(
          create_state_mapper,
          StateSelection{.has_reading_digest = true, .has_last_readings = true},
          summarize)});
  const auto encode = [](const ReadingSet& readings) {
    std::string bytes;
    for (const Reading& reading : readings) append_record(bytes, reading);
    return bytes;
  };
  service.register_history_function(
      kReadingsFunction, {std::bind_front(create_readings_mapper, encode)});
}

}  // namespace twinwarp::simulator
