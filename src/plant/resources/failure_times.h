#pragma once

// The random times of failures and repairs. A draw in the middle of one, as at
// a fork or after a change, is conditional on the time that has elapsed.

#include <optional>

#include "plant/state/record_kind.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Absent while it would have its default values.
struct FailureAgeRecord {
  static constexpr RecordKind kKind = RecordKind::kFailureAge;

  // The result of get_exposure_clock at the last failure.
  Duration exposure_clock = 0;
  // Whether there may have been later failures.
  std::uint32_t is_uncertain = 0;
  // The intervals that were abandoned before their failure. One in progress is
  // length-biased, so no later draw may repeat it.
  std::uint32_t abandoned_count = 0;
};

// In a forecast; see plant/estimation/failure_factors.h.
struct FailureFactorsRecord {
  static constexpr RecordKind kKind = RecordKind::kFailureFactors;

  // These multiply the means of `mtbf` and `mttr`.
  double mtbf_factor = 1;
  double mttr_factor = 1;
  // A live plant draws no time for a repair that sensors report. Without this,
  // all its forecasts would have the same repair times.
  std::uint64_t repair_stream = 0;
};

// From the first reading of a `fault` or `running` sensor, which is the key.
struct FaultSignalRecord {
  static constexpr RecordKind kKind = RecordKind::kFaultSignal;

  // Whether its last reading had good quality.
  std::uint32_t is_good = 0;
  // Whether that reading records the outage of its source.
  std::uint32_t is_outage = 0;
};

// Whether a sensor would report a failure now.
bool has_good_fault_signal(const StateView& state);

inline const Distribution& get_repair_distribution(const Parameters& model) {
  return model.mttr.mean > 0 ? model.mttr : kDefaultRepairTime;
}

// Returns the total time that has counted toward the object's failures.
Duration get_exposure_clock(const ObjectDefinition& object, const Core& core);

// Returns the start time of the failure that the object's sensors report now.
std::optional<Time> find_reported_failure(const Step& step);

// Called during a failure.
void reset_failure_age(Step& step);

// Returns a value for Core::work_until_failure. Requires: mtbf.mean > 0.
// Forks with one seed at nearby times mostly get the same failures.
Duration draw_time_to_failure(Step& step);

// Sets Core::work_until_failure to kMaxTime.
void cancel_failure(Step& step);

// Follows a change of parameters. If only the mean differs from `former_mtbf`,
// the current interval is scaled with it.
void revise_failure_time(Step& step, const Distribution& former_mtbf);

// Counts a failure that began at `start_time`, and returns its remaining time.
Duration draw_repair_time(Step& step, Time start_time);

}  // namespace twinwarp::plant
