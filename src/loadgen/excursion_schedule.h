#pragma once

#include <cstdint>
#include <vector>

#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// Returns a value within the range of `sensor`. `noise` is in [-1, 1].
double get_normal_value(const plant::SensorDefinition& sensor, double noise);
// Likewise, but with few decimal digits, and within 3% of the range's width
// of its middle.
double get_plc_value(const plant::SensorDefinition& sensor, double noise);

// Returns a value outside the range of `sensor`, which has a min or a max.
double get_alarm_value(const plant::SensorDefinition& sensor, double noise);

// The intervals in which analog sensors are out of range, which slows or stops
// their objects. They are so short that a sensor is out of range for at most
// kMaxTimeShare of the time, whatever the size of the plant. The schedule is a
// function of its arguments alone, so all shards of a feed agree on it.
class ExcursionSchedule {
 public:
  static constexpr double kMaxTimeShare = 0.002;
  // Keeps a transition's identity distinct from that of a periodic reading.
  static constexpr std::uint32_t kTransitionSequence = 1;

  // `transition_rate` counts starts and ends, per second for the whole plant.
  // `definition` must outlive this object.
  ExcursionSchedule(const plant::PlantDefinition& definition,
                    double transition_rate, std::uint64_t seed,
                    Time start_time);

  // Appends the readings with which excursions start and end, for times after
  // the previous `end_time` and at or before this one.
  void generate_transitions(Time end_time, std::vector<Reading>& readings);

  // Returns the readings after the last `end_time` that end the excursions in
  // progress.
  const std::vector<Reading>& get_pending_transitions() const {
    return pending_;
  }

  bool is_out_of_range(SensorIndex sensor, Time time) const;
  // Loads what is_out_of_range and the sensor's value depend on.
  [[gnu::always_inline]] void prefetch_sensor(SensorIndex sensor) const {
    __builtin_prefetch(&positions_[sensor]);
    __builtin_prefetch(&definition_.sensors[sensor].min);
    __builtin_prefetch(&definition_.sensors[sensor].max + 1);
  }

 private:
  struct Excursion {
    Time begin = 0;
    Time end = 0;
    double noise = 0;
  };

  Excursion get_excursion(std::int64_t index) const;

  const plant::PlantDefinition& definition_;
  std::uint64_t seed_;
  Time start_time_;
  // Excursion i is on sensors_[i % size] and begins in the i-th interval of
  // this length after start_time_.
  Duration spacing_ = 0;
  Duration mean_duration_ = 0;
  std::vector<SensorIndex> sensors_;
  // The index in `sensors_` of each sensor of the plant, or -1.
  std::vector<std::int32_t> positions_;
  std::int64_t next_index_ = 0;
  std::vector<Reading> pending_;
};

}  // namespace twinwarp
