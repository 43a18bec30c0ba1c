#include "plant/tracking/signals.h"

#include <algorithm>
#include <cmath>

namespace twinwarp::plant {
namespace {

// Bounds the work of one reading, also on a station that takes no time.
constexpr double kMaxIncrease = 1e6;
// The modeled cycles over which the speed of a counter is averaged.
constexpr double kSpeedCycleCount = 100;

double count_cycles(Duration elapsed, Duration cycle_time) {
  return static_cast<double>(elapsed) /
         static_cast<double>(std::max<Duration>(cycle_time, 1));
}

constexpr CounterChange kJump = {.is_discontinuous = true, .is_jump = true};

// The two samples are `cycle_count` modeled cycles apart.
CounterChange interpret_increase(double increase, double cycle_count,
                                 double speed_factor) {
  // Only a short burst can be far faster than both the model and the counter's
  // recent speed.
  const double possible_count =
      std::min({kMaxSpeedFactor * cycle_count + 100,
                2 * speed_factor * cycle_count + 1000, kMaxIncrease});
  return increase <= possible_count
             ? CounterChange{static_cast<std::int64_t>(increase)}
             : kJump;
}

// Returns the jobs between `previous` and the lower `value` if the counter's
// range allows a wrap between them.
std::optional<double> compute_wrap_increase(const SensorDefinition& sensor,
                                            double previous, double value) {
  const double fall = previous - value;
  if (sensor.max) {
    if (fall <= *sensor.max / 2) return std::nullopt;
    const double range = *sensor.max + 1;
    return std::fmod(range - std::fmod(fall, range), range);
  }
  // The integer types of a PLC, signed or not. A fall to 0 is more often the
  // reset of a shift counter, unless it is from the type's largest value.
  for (const double range : {0x1p8, 0x1p16, 0x1p32}) {
    if ((value != 0 || previous == range - 1) && previous < range &&
        fall > range / 2 && fall < range)
      return range - fall;
  }
  return std::nullopt;
}

// The station has worked for at most `cycle_count` modeled cycles between the
// samples.
CounterChange interpret_fall(const SensorDefinition& sensor, double previous,
                             double value, double cycle_count,
                             double speed_factor) {
  const double likely_count =
      std::min(2 * speed_factor * cycle_count + 3, kMaxIncrease);
  if (const auto increase = compute_wrap_increase(sensor, previous, value);
      increase && *increase <= likely_count) {
    return {static_cast<std::int64_t>(*increase)};
  }
  // After a reset, the value is what has been counted since. One that is nearer
  // to `previous` than to 0 is a step back, as to a saved value.
  if (value < 0 || value > std::min(likely_count, previous - value))
    return kJump;
  return {.increase = static_cast<std::int64_t>(value),
          .is_discontinuous = true};
}

CounterChange compare_samples(const SensorDefinition& sensor,
                              const GateRecord& gate,
                              const CounterSample& sample, Duration cycle_time,
                              double speed_factor) {
  if (sample.value < gate.value) {
    const auto interpret_within = [&](Duration working_time) {
      return interpret_fall(sensor, gate.value, sample.value,
                            count_cycles(working_time, cycle_time),
                            speed_factor);
    };
    const CounterChange change = interpret_within(sample.working_time);
    if (!change.is_jump || !sensor.max) return change;
    // A counter with a declared range may have wrapped while it was frozen.
    const CounterChange wrap = interpret_within(sample.frozen_working_time);
    return wrap.is_discontinuous ? change : wrap;
  }
  return interpret_increase(
      sample.value - gate.value,
      count_cycles(sample.time - gate.reading_time, cycle_time), speed_factor);
}

}  // namespace

CounterChange interpret_counter(const SensorDefinition& sensor,
                                const GateRecord& gate,
                                const FormerCountRecord* former,
                                const CounterSample& sample,
                                Duration cycle_time, double speed_factor) {
  if (!gate.has_value) return {.is_discontinuous = true};
  const double value = sample.value;
  const double cycle_count =
      count_cycles(sample.time - gate.reading_time, cycle_time);
  const CounterChange change =
      compare_samples(sensor, gate, sample, cycle_time, speed_factor);
  if (former == nullptr || value == gate.value || value < former->value)
    return change;
  // A counter that was reset from a small value also reaches it by production.
  const double increase = value - gate.value;
  if (!change.is_discontinuous && increase <= cycle_count + 1 &&
      (value > former->value || value == 1)) {
    return change;
  }
  const CounterChange restored = interpret_increase(
      value - former->value,
      count_cycles(sample.time - former->time, cycle_time), speed_factor);
  if (restored.is_discontinuous ||
      (!change.is_discontinuous && change.increase < restored.increase)) {
    return change;
  }
  return {.increase = restored.increase, .is_restored = true};
}

double compute_counter_speed(const SensorDefinition& sensor,
                             const GateRecord& gate,
                             const CounterSample& sample, Duration cycle_time,
                             double speed_factor) {
  if (!gate.has_value || sample.value == gate.value) return speed_factor;
  const double cycle_count =
      count_cycles(sample.time - gate.reading_time, cycle_time);
  // An increase that only `speed_factor` rejects counts here, so that a lasting
  // speed is accepted from its second sample on.
  const CounterChange change =
      compare_samples(sensor, gate, sample, cycle_time, kMaxSpeedFactor);
  if (change.is_discontinuous) return speed_factor;
  return std::max(
      (speed_factor * kSpeedCycleCount + static_cast<double>(change.increase)) /
          (kSpeedCycleCount + cycle_count),
      1.0);
}

bool is_new_completion(const SensorDefinition& sensor, const GateRecord& gate,
                       const Reading& reading, Duration cycle_time) {
  if (sensor.mode == SignalMode::kEvent || gate.value == 0) return true;
  return sensor.mode == SignalMode::kAutomatic && !gate.is_level &&
         !is_repeated_sample(reading, gate.reading_time, cycle_time);
}

}  // namespace twinwarp::plant
