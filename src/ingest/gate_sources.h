#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "kernel/reading.h"

namespace twinwarp {

// The sequence of the bad-quality readings that record a source's lost hold.
inline constexpr std::uint32_t kLostHoldSequence = 0xffffffff;

inline bool is_outage_reading(const Reading& reading) {
  return reading.sequence == kLostHoldSequence &&
         reading.value == Value::from_bad_quality();
}

// Remembers which source feeds each sensor whose silence means no production,
// so that the silence of the source itself can be logged as bad quality.
class GateSources {
 public:
  // `source` is empty for an anonymous writer.
  void record_reading(const std::string& source, const Reading& reading);

  // Returns a bad-quality reading for each sensor of `lost_sources`, after
  // `closed_time` and after the sensor's last reading. Returns it once in each
  // `epoch`, because an epoch may end before the reading is durable.
  std::vector<Reading> create_outage_readings(
      const std::set<std::string>& lost_sources, Time closed_time,
      std::uint64_t epoch);

  template <typename Predicate>
  void erase_sensors(Predicate is_erased) {
    std::erase_if(sensors_,
                  [&](const auto& entry) { return is_erased(entry.first); });
  }

 private:
  struct LastReading {
    std::string source;
    Time time = kMinTime;
    // The epoch that has logged an outage since, or 0.
    std::uint64_t outage_epoch = 0;
  };

  std::map<SensorIndex, LastReading> sensors_;
};

}  // namespace twinwarp
