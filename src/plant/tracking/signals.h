#pragma once

// How many parts a reading of a counter or a completion bit reports.

#include <optional>

#include "kernel/queued_sequence.h"
#include "kernel/reading.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// A plant may be this many times faster than its model.
inline constexpr int kMaxSpeedFactor = 10;

struct CounterChange {
  std::int64_t increase = 0;
  // Whether the counter was reset or jumped, so that parts may be missing from
  // `increase`.
  bool is_discontinuous = false;
  // Whether it continues from its FormerCountRecord.
  bool is_restored = false;
  // Whether neither production nor a reset explains the value.
  bool is_jump = false;
};

struct CounterSample {
  double value = 0;
  Time time = 0;
  // Only for a fall: how much of the time since the previous sample the station
  // can have worked.
  Duration working_time = 0;
  // Likewise since the last increase.
  Duration frozen_working_time = 0;
};

// `gate` and `former`, which may be null, are the state before `sample`.
// `cycle_time` and `speed_factor` only tell a wrap from a reset, and production
// from a corrupt or a restored value.
CounterChange interpret_counter(const SensorDefinition& sensor,
                                const GateRecord& gate,
                                const FormerCountRecord* former,
                                const CounterSample& sample,
                                Duration cycle_time, double speed_factor);

// Returns the CounterSpeedRecord::speed_factor after that sample.
double compute_counter_speed(const SensorDefinition& sensor,
                             const GateRecord& gate,
                             const CounterSample& sample, Duration cycle_time,
                             double speed_factor);

// Returns whether `reading` is too close to an equal one at `last_time` to
// belong to another job.
inline bool is_repeated_sample(const Reading& reading, Time last_time,
                               Duration cycle_time) {
  return reading.sequence != kQueuedEventSequence &&
         reading.time - last_time < cycle_time / 4;
}

// Returns whether `reading`, a completion bit of 1, reports a new job. `gate`
// is the state before that reading.
bool is_new_completion(const SensorDefinition& sensor, const GateRecord& gate,
                       const Reading& reading, Duration cycle_time);

}  // namespace twinwarp::plant
