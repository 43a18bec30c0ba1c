#include "ingest/device_deaths.h"

#include <map>

namespace twinwarp {
namespace {

struct Death {
  std::size_t position = 0;
  Time last_reading_time = 0;
  Time time = 0;
};
using DeathsBySensor = std::multimap<SensorIndex, Death>;

void mark_superseded_deaths(const Segment& tail, DeathsBySensor& deaths,
                            std::vector<bool>& is_superseded) {
  // The sensor's last value before a death decides it.
  const auto visit_reading = [&](const Reading& stored) {
    if (stored.value.get_type() == Value::Type::kBadQuality) return true;
    for (auto [entry, end] = deaths.equal_range(stored.sensor); entry != end;) {
      const Death& death = entry->second;
      if (stored.time > death.time) {
        ++entry;
        continue;
      }
      is_superseded[death.position] =
          stored.get_original_time() > death.last_reading_time;
      entry = deaths.erase(entry);
    }
    return !deaths.empty();
  };
  tail.readings.search_backward(
      kMaxTime, [&](SensorIndex sensor) { return deaths.contains(sensor); },
      visit_reading);
  for (const Reading& stored : tail.checkpoint.last_readings)
    visit_reading(stored);
}

}  // namespace

std::vector<bool> resolve_device_deaths(
    std::span<Reading> readings,
    absl::FunctionRef<const Segment&(SensorIndex)> get_tail,
    absl::FunctionRef<bool(SensorIndex)> is_own_sensor) {
  std::map<const Segment*, DeathsBySensor> deaths_by_tail;
  for (std::size_t position = 0; position < readings.size(); ++position) {
    Reading& reading = readings[position];
    if (!is_device_death(reading)) continue;
    if (!is_own_sensor(reading.sensor)) {
      deaths_by_tail[&get_tail(reading.sensor)].emplace(
          reading.sensor,
          Death{position, reading.get_original_time(), reading.time});
    }
    reading.value = Value::from_bad_quality();
  }
  std::vector<bool> is_superseded(readings.size());
  for (auto& [tail, deaths] : deaths_by_tail)
    mark_superseded_deaths(*tail, deaths, is_superseded);
  return is_superseded;
}

}  // namespace twinwarp
