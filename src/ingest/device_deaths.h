#pragma once

#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "history/segment.h"

namespace twinwarp {

// Whether a writer's `reading` reports the death of a device: bad quality whose
// original time is that of the device's last reading. An exported resend also
// has an original time.
inline bool is_device_death(const Reading& reading) {
  return reading.value.get_type() == Value::Type::kBadQuality &&
         reading.value.is_resent() && reading.sequence < kFirstResendSequence;
}

// Converts each death in `readings` to plain bad quality. Returns, for each
// reading, whether it is a death that must not be stored: its sensor has a
// value between the device's last reading and the death, so another device
// supplies it. `is_own_sensor`: the sensor's last value is known to be from the
// source of `readings`, which may have forgotten it in a power loss.
std::vector<bool> resolve_device_deaths(
    std::span<Reading> readings,
    absl::FunctionRef<const Segment&(SensorIndex)> get_tail,
    absl::FunctionRef<bool(SensorIndex)> is_own_sensor);

}  // namespace twinwarp
