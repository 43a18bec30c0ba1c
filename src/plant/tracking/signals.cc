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

// The two samples are `cycle_count` modeled cycles apart.
CounterChange compare_samples(const SensorDefinition& sensor, double previous,
                              double value, double cycle_count,
                              double speed_factor) {
  // Only a short burst can be far faster than both the model and the counter's
  // recent speed.
  const double possible_count =
      std::min({kMaxSpeedFactor * cycle_count + 100,
                2 * speed_factor * cycle_count + 1000, kMaxIncrease});
  const double likely_count = std::min(2 * cycle_count + 3, kMaxIncrease);
  const auto accept_increase = [&](double increase) {
    return increase <= possible_count
               ? CounterChange{static_cast<std::int64_t>(increase)}
               : CounterChange{.is_discontinuous = true};
  };
  if (value >= previous) return accept_increase(value - previous);

  const double fall = previous - value;
  if (sensor.max && fall > *sensor.max / 2) {
    const double range = *sensor.max + 1;
    return accept_increase(std::fmod(range - std::fmod(fall, range), range));
  }
  // The integer types of a PLC, signed or not. A fall to 0 is more often the
  // reset of a shift counter.
  for (const double range : {0x1p8, 0x1p16, 0x1p32}) {
    if (!sensor.max && value != 0 && fall > range / 2 && fall < range &&
        range - fall <= likely_count) {
      return accept_increase(range - fall);
    }
  }
  // After a reset, the value is what has been counted since.
  return {value >= 0 && value <= likely_count ? static_cast<std::int64_t>(value)
                                              : 0,
          true};
}

}  // namespace

CounterChange interpret_counter(const SensorDefinition& sensor,
                                const GateRecord& gate,
                                const FormerCountRecord* former, double value,
                                Time time, Duration cycle_time,
                                double speed_factor) {
  if (!gate.has_value) return {.is_discontinuous = true};
  const double cycle_count = count_cycles(time - gate.reading_time, cycle_time);
  const CounterChange change =
      compare_samples(sensor, gate.value, value, cycle_count, speed_factor);
  if (former == nullptr || value == gate.value || value < former->value)
    return change;
  // A counter that was reset from a small value also reaches it by production.
  const double increase = value - gate.value;
  if (!change.is_discontinuous && increase <= cycle_count + 1 &&
      (value > former->value || value == 1)) {
    return change;
  }
  const CounterChange restored = compare_samples(
      sensor, former->value, value,
      count_cycles(time - former->time, cycle_time), speed_factor);
  if (restored.is_discontinuous ||
      (!change.is_discontinuous && change.increase < restored.increase)) {
    return change;
  }
  return {.increase = restored.increase, .is_restored = true};
}

double compute_counter_speed(const SensorDefinition& sensor,
                             const GateRecord& gate, double value, Time time,
                             Duration cycle_time, double speed_factor) {
  if (!gate.has_value || value == gate.value) return speed_factor;
  const double cycle_count = count_cycles(time - gate.reading_time, cycle_time);
  // An increase that only `speed_factor` rejects counts here, so that a lasting
  // speed is accepted from its second sample on.
  const CounterChange change =
      compare_samples(sensor, gate.value, value, cycle_count, kMaxSpeedFactor);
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
