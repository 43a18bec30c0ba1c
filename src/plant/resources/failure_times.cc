#include "plant/resources/failure_times.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "plant/resources/availability.h"

namespace twinwarp::plant {
namespace {

void mark_failure(const Step& step, FailureAgeRecord& record) {
  record.exposure_clock =
      get_exposure_clock(step.get_object(), step.get_view().get_core());
  record.is_uncertain = 0;
}

FailureAgeRecord get_last_failure(const Step& step) {
  const StateView state = step.get_view();
  auto record = state.copy_record<FailureAgeRecord>();
  if (find_reported_failure(step)) {
    mark_failure(step, record);
  } else if (state.get_core().work_until_failure == kMaxTime) {
    // A counter does not tell which object of its line has failed.
    record.is_uncertain |= !has_good_fault_signal(state);
  } else if (state.find_record<FailureAgeRecord>() == nullptr) {
    // Model version 3 wrote no FailureAgeRecord.
    record.is_uncertain = state.copy_record<StoppageRecord>().failure_count > 0;
  }
  return record;
}

FailureAgeRecord& store_last_failure(Step& step) {
  const FailureAgeRecord record = get_last_failure(step);
  return step.upsert_record<FailureAgeRecord>() = record;
}

Distribution scale_mean(Distribution distribution, double factor) {
  if (factor != 1) {
    distribution.mean = static_cast<Duration>(
        std::clamp(static_cast<double>(distribution.mean) * factor, 1.0,
                   double{kMaxDuration}));
  }
  return distribution;
}

}  // namespace

bool has_good_fault_signal(const StateView& state) {
  return state.search_records<FaultSignalRecord>(
             [](SensorIndex, const FaultSignalRecord& signal) {
               return signal.is_good != 0;
             }) != nullptr;
}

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
  mark_failure(step, step.upsert_record<FailureAgeRecord>());
}

Duration draw_time_to_failure(Step& step) {
  const Distribution mtbf = scale_mean(
      step.get_parameters().mtbf,
      step.get_view().copy_record<FailureFactorsRecord>().mtbf_factor);
  const Duration clock = get_exposure_clock(step.get_object(), step.get_core());
  const FailureAgeRecord last_failure = get_last_failure(step);
  const Duration age = clock - last_failure.exposure_clock;
  const std::uint32_t failure_count =
      step.get_view().copy_record<StoppageRecord>().failure_count;
  const bool needs_renewals = last_failure.is_uncertain != 0 && age > 0 &&
                              mtbf.kind != Distribution::Kind::kExponential;
  // The first sample of the rejection method. With the seed of the live plant,
  // it is the interval in progress.
  const Duration interval =
      step.draw_duration(mtbf, Purpose::kFailure, failure_count);
  if (!needs_renewals && interval >= age) return interval - age;

  const std::uint64_t bits = derive_random_bits(
      step.is_live() ? step.draw_bits(Purpose::kResidualFailure, clock)
                     : step.draw_bits(Purpose::kForecastFailure, clock / kHour),
      failure_count);
  if (!needs_renewals) {
    if (const auto residual = mtbf.draw_residual(age, bits)) return *residual;
  }
  step.upsert_record<FailureAgeRecord>().is_uncertain = 1;
  return mtbf.draw_renewal_residual(age, bits);
}

void cancel_failure(Step& step) {
  if (step.get_core().work_until_failure == kMaxTime) return;
  ++store_last_failure(step).abandoned_count;
  step.get_core().work_until_failure = kMaxTime;
}

void revise_failure_time(Step& step, const Distribution& former_mtbf) {
  Distribution mtbf = step.get_parameters().mtbf;
  if (mtbf == former_mtbf) return;
  if (step.get_core().work_until_failure == kMaxTime || mtbf.mean == 0)
    return schedule_failure(step);
  FailureAgeRecord& record = store_last_failure(step);
  const double factor =
      static_cast<double>(std::exchange(mtbf.mean, former_mtbf.mean)) /
      static_cast<double>(former_mtbf.mean);
  if (mtbf != former_mtbf) {
    ++record.abandoned_count;
    return schedule_failure(step);
  }
  const auto scale_time = [&](Duration time) {
    return std::llround(
        std::min(static_cast<double>(time) * factor, double{kMaxDuration}));
  };
  Core& core = step.get_core();
  const Duration clock = get_exposure_clock(step.get_object(), core);
  record.exposure_clock = clock - scale_time(clock - record.exposure_clock);
  core.work_until_failure = scale_time(core.work_until_failure);
}

Duration draw_repair_time(Step& step, Time start_time) {
  const std::uint32_t failure_count =
      step.upsert_record<StoppageRecord>().failure_count++;
  const auto factors = step.get_view().copy_record<FailureFactorsRecord>();
  const Distribution mttr = scale_mean(
      get_repair_distribution(step.get_parameters()), factors.mttr_factor);
  if (start_time >= step.get_time()) {
    return step.draw_duration(mttr, Purpose::kRepair,
                              factors.repair_stream << 32 | failure_count);
  }
  const std::uint64_t bits =
      step.draw_bits(Purpose::kResidualRepair, start_time);
  // A repair that has outlasted its distribution begins again.
  return mttr.draw_residual(step.get_time() - start_time, bits)
      .value_or(mttr.draw_sample(bits));
}

}  // namespace twinwarp::plant
