#include "loadgen/excursion_schedule.h"

#include <algorithm>
#include <cmath>
#include <random>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinwarp {
namespace {

constexpr Duration kMaxMeanDuration = 200 * kMillisecond;

double get_range_width(const plant::SensorDefinition& sensor) {
  if (sensor.min && sensor.max) return *sensor.max - *sensor.min;
  return std::max(1.0, std::abs(sensor.min.value_or(sensor.max.value_or(0))));
}

}  // namespace

double get_normal_value(const plant::SensorDefinition& sensor, double noise) {
  const double width = get_range_width(sensor);
  const double minimum = sensor.min.value_or(sensor.max.value_or(1) - width);
  return minimum + width * (0.5 + 0.25 * noise);
}

double get_plc_value(const plant::SensorDefinition& sensor, double noise) {
  const double value = get_normal_value(sensor, noise / 10);
  // The range has 100 to 1,000 steps, unless those would be above 1.
  const double scale = std::pow(
      10, std::max(0.0, std::ceil(2 - std::log10(get_range_width(sensor)))));
  const double rounded = std::round(value * scale) / scale;
  return std::isfinite(rounded) ? rounded : value;
}

double get_alarm_value(const plant::SensorDefinition& sensor, double noise) {
  const double excess =
      std::max(1.0, get_range_width(sensor)) * (0.1 + 0.05 * noise);
  return sensor.max ? *sensor.max + excess : sensor.min.value_or(0) - excess;
}

ExcursionSchedule::ExcursionSchedule(const plant::PlantDefinition& definition,
                                     double transition_rate, std::uint64_t seed,
                                     Time start_time)
    : definition_(definition),
      seed_(seed),
      start_time_(start_time),
      positions_(definition.sensors.size(), -1) {
  constexpr double kMinTransitionRate = 1e-3;
  if (transition_rate < kMinTransitionRate) return;
  for (SensorIndex index = 0; index < definition.sensors.size(); ++index) {
    const plant::SensorDefinition& sensor = definition.sensors[index];
    // Even the shortest rework alarm marks a part, so that frequent ones would
    // send every part to repair.
    if (sensor.kind == plant::SensorKind::kAnalog &&
        (sensor.min || sensor.max) &&
        sensor.effect != plant::AlarmEffect::kRework) {
      sensors_.push_back(index);
    }
  }
  std::shuffle(sensors_.begin(), sensors_.end(), std::mt19937_64(seed));
  for (std::size_t index = 0; index < sensors_.size(); ++index) {
    positions_[sensors_[index]] = static_cast<std::int32_t>(index);
  }
  const double spacing = 2 * kSecond / transition_rate;
  spacing_ = std::max(kMicrosecond, static_cast<Duration>(spacing));
  mean_duration_ = static_cast<Duration>(std::clamp<double>(
      kMaxTimeShare * spacing * static_cast<double>(sensors_.size()), 2,
      kMaxMeanDuration));
}

ExcursionSchedule::Excursion ExcursionSchedule::get_excursion(
    std::int64_t index) const {
  const XXH128_hash_t bits =
      XXH3_128bits_withSeed(&index, sizeof(index), seed_);
  const Time begin = start_time_ + index * spacing_ + 1 +
                     static_cast<Duration>(bits.low64 % (spacing_ / 2));
  const Duration duration =
      mean_duration_ / 2 + static_cast<Duration>(bits.high64 % mean_duration_);
  return {begin, begin + duration,
          std::ldexp(static_cast<double>(bits.low64), -63) - 1};
}

void ExcursionSchedule::generate_transitions(Time end_time,
                                             std::vector<Reading>& readings) {
  while (!sensors_.empty()) {
    const Excursion excursion = get_excursion(next_index_);
    if (excursion.begin > end_time) break;
    const SensorIndex index = sensors_[next_index_++ % sensors_.size()];
    const plant::SensorDefinition& sensor = definition_.sensors[index];
    readings.push_back(
        {excursion.begin, index, kTransitionSequence,
         Value::from_number(get_alarm_value(sensor, excursion.noise))});
    pending_.push_back(
        {excursion.end, index, kTransitionSequence,
         Value::from_number(get_normal_value(sensor, excursion.noise))});
  }
  std::erase_if(pending_, [&](const Reading& reading) {
    if (reading.time <= end_time) readings.push_back(reading);
    return reading.time <= end_time;
  });
}

bool ExcursionSchedule::is_out_of_range(SensorIndex sensor, Time time) const {
  const std::int32_t position = positions_[sensor];
  if (position < 0) return false;
  const std::int64_t offset = (time - start_time_) / spacing_ - position;
  if (offset < 0) return false;
  const auto sensor_count = static_cast<std::int64_t>(sensors_.size());
  const Excursion excursion =
      get_excursion(position + offset - offset % sensor_count);
  return excursion.begin <= time && time < excursion.end;
}

}  // namespace twinwarp
