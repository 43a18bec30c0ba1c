#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Besides its declared sensors, a plant has an implicit sensor named
// OBJECT:PARAMETER for each parameter that can change, such as
// "weld:cycle_time" or "weld:stop_for". Their indexes are sparse and start
// here. The functions below accept all kinds.
inline constexpr SensorIndex kFirstParameterSensor = 1U << 30;

// See model/version2/spares.h.
inline constexpr SensorIndex kFirstSlotSensor = 1U << 29;
inline constexpr std::uint32_t kSensorSlotCount = 4;

constexpr bool is_parameter_sensor(SensorIndex sensor) {
  return sensor >= kFirstParameterSensor;
}

std::optional<SensorIndex> find_sensor(const PlantDefinition& definition,
                                       std::string_view name);
// Uses the names of `revision`, which is at most definition.revision.
std::optional<SensorIndex> find_sensor(const PlantDefinition& definition,
                                       std::string_view name,
                                       std::uint32_t revision);

// Whether find_sensor can return `sensor`. The functions below require that of
// any revision through definition.revision.
bool has_sensor(const PlantDefinition& definition, SensorIndex sensor);

// Returns the name at `time`.
std::string get_sensor_name(const PlantDefinition& definition,
                            SensorIndex sensor, Time time = kMaxTime);
ObjectIndex get_sensor_object(const PlantDefinition& definition,
                              SensorIndex sensor);

// Returns an error that names the sensor and the value unless the sensor's kind
// accepts `value`. The model ignores a reading that fails this check.
absl::Status validate_value(const PlantDefinition& definition,
                            SensorIndex sensor, const Value& value);

// Whether a declared sensor may have the name of this implicit one.
bool is_shadowable_sensor(SensorIndex sensor);

}  // namespace twinwarp::plant
