#include "plant/changes/thresholds.h"

#include "plant/definition/parameters.h"

namespace twinwarp::plant {
namespace {

// The key is that of the threshold.
struct ThresholdRecord {
  static constexpr RecordKind kKind = RecordKind::kThreshold;

  // An upper bound n is stored as ~n.
  std::int64_t bound = 0;
  Time crossing_time = kMaxTime;
};

}  // namespace

std::vector<Reading> create_threshold_readings(
    std::span<const Threshold> thresholds, std::uint32_t first_key, Time time) {
  std::vector<Reading> readings;
  for (const Threshold& threshold : thresholds) {
    const std::int64_t count = threshold.part_count;
    readings.push_back(
        {time + 1,
         get_parameter_sensor(threshold.object, Parameter::kThreshold),
         first_key++,
         Value::from_number(
             static_cast<double>(threshold.is_upper_bound ? ~count : count))});
  }
  return readings;
}

void apply_threshold_reading(Step& step, const Reading& reading) {
  step.set_tracking_flag(kHasThresholds, true);
  step.upsert_record<ThresholdRecord>(reading.sequence) = {
      static_cast<std::int64_t>(reading.value.get_number())};
}

void check_thresholds(Step& step) {
  const std::int64_t count = step.get_core().part_count;
  step.get_view().visit_records<ThresholdRecord>(
      [&](std::uint32_t, const ThresholdRecord& record) {
        // Only the count at the end of an instant is a state of the plant.
        if (record.crossing_time < step.get_time()) return;
        const bool is_met =
            record.bound < 0 ? count <= ~record.bound : count >= record.bound;
        const Time time = is_met ? step.get_time() : kMaxTime;
        if (time != record.crossing_time)
          step.modify_record(&record).crossing_time = time;
      });
}

std::vector<ThresholdCrossing> list_threshold_crossings(
    const Snapshot& snapshot) {
  std::vector<ThresholdCrossing> crossings;
  for (const ObjectState& object : snapshot.objects) {
    const StateView state(object.bytes);
    if (!state.get_core().has_tracking_flag(kHasThresholds)) continue;
    state.visit_records<ThresholdRecord>(
        [&](std::uint32_t key, const ThresholdRecord& record) {
          if (record.crossing_time != kMaxTime)
            crossings.push_back({key, record.crossing_time});
        });
  }
  return crossings;
}

}  // namespace twinwarp::plant
