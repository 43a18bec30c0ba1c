#include "plant/model/failure_times.h"

namespace twinwarp::plant {

Duration get_exposure_clock(const ObjectDefinition& object, const Core& core) {
  return object.is_device() ? core.work_clock
                            : core.activity_times[static_cast<std::size_t>(
                                  Activity::kWorking)];
}

std::optional<Time> find_reported_failure(const Step& step) {
  if (!step.has_condition(kHasActiveSensor)) return std::nullopt;
  const StateView state = step.get_view();
  const auto* const record = state.search_records<ActiveSensorRecord>(
      [&](SensorIndex index, const ActiveSensorRecord&) {
        const SensorDefinition* const sensor = step.find_sensor(index);
        // `running` is also 0 while the object waits.
        return sensor != nullptr &&
               (sensor->kind == SensorKind::kFault ||
                (sensor->kind == SensorKind::kRunning &&
                 state.get_core().activity == Activity::kDown));
      });
  return record != nullptr ? std::optional(record->since) : std::nullopt;
}

void reset_failure_age(Step& step) {
  const Duration clock = get_exposure_clock(step.get_object(), step.get_core());
  step.upsert_record<FailureAgeRecord>().exposure_clock = clock;
}

Duration draw_time_to_failure(const Step& step) {
  const StateView state = step.get_view();
  const Distribution& mtbf = step.get_parameters().mtbf;
  const Duration remaining_time = state.get_core().work_until_failure;
  const Duration clock =
      get_exposure_clock(step.get_object(), state.get_core());
  const auto* const record = state.find_record<FailureAgeRecord>();
  const Duration age =
      find_reported_failure(step)
          ? 0
          : clock - (record != nullptr ? record->exposure_clock : 0);
  const std::uint32_t failure_count =
      state.copy_record<StoppageRecord>().failure_count;
  const Duration interval =
      step.draw_duration(mtbf, Purpose::kFailure, failure_count);
  // The plant starts, or a sampled failure begins.
  if (clock == 0 || (age == 0 && remaining_time <= 0)) return interval;
  // With the same seed and distribution, the current interval continues.
  if (interval - age == remaining_time) return remaining_time;

  // That the object has survived says something about `interval`, so this draw
  // must be independent of it.
  const std::uint64_t bits = step.draw_bits(Purpose::kResidualFailure, clock);
  // A counter does not tell which object of its line has failed. Model version
  // 3 wrote no FailureAgeRecord.
  const bool is_age_known = remaining_time != kMaxTime
                                ? record != nullptr || failure_count == 0
                                : step.get_object().has_fault_sensor;
  if (is_age_known) {
    if (const auto residual = mtbf.draw_residual(age, bits)) return *residual;
  }
  return mtbf.draw_renewal_residual(age, bits);
}

Duration draw_repair_time(Step& step, Time start_time) {
  const std::uint32_t failure_count =
      step.upsert_record<StoppageRecord>().failure_count++;
  const Distribution& modeled = step.get_parameters().mttr;
  const Distribution& mttr = modeled.mean > 0 ? modeled : kDefaultRepairTime;
  if (start_time >= step.get_time())
    return step.draw_duration(mttr, Purpose::kRepair, failure_count);
  const std::uint64_t bits =
      step.draw_bits(Purpose::kResidualRepair, start_time);
  // A repair that has outlasted its distribution begins again.
  return mttr.draw_residual(step.get_time() - start_time, bits)
      .value_or(mttr.draw_sample(bits));
}

}  // namespace twinwarp::plant
