#pragma once

#include "formats/mqtt_state.pb.h"
#include "kernel/reading.h"

namespace twinwarp {

// Omits the sensor.
inline pb::MqttReading encode_mqtt_reading(const Reading& reading) {
  pb::MqttReading stored;
  stored.set_time(reading.time);
  stored.set_sequence(reading.sequence);
  const Value& value = reading.value;
  if (value.get_type() == Value::Type::kNumber) {
    stored.set_number(value.get_number());
  } else if (value.get_type() == Value::Type::kBoolean) {
    stored.set_boolean(value.get_number() != 0);
  } else if (value.get_type() == Value::Type::kString) {
    stored.set_text(std::string(value.get_string()));
  }
  if (const auto time = value.get_original_time())
    stored.set_original_time(*time);
  return stored;
}

inline Reading decode_mqtt_reading(const pb::MqttReading& stored,
                                   SensorIndex sensor) {
  Value value = Value::from_bad_quality();
  if (stored.has_number()) value = Value::from_number(stored.number());
  if (stored.has_boolean()) value = Value::from_boolean(stored.boolean());
  if (stored.has_text()) value = Value::from_string(stored.text());
  if (stored.has_original_time())
    value =
        Value::from_bad_quality().with_original_time(stored.original_time());
  return {stored.time(), sensor, stored.sequence(), value};
}

}  // namespace twinwarp
