#include "api/query/object_json.h"

#include <nlohmann/json.hpp>

#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using nlohmann::json;

json convert_value(const Value& value) {
  switch (value.get_type()) {
    case Value::Type::kNumber:
      return value.get_number();
    case Value::Type::kBoolean:
      return value.get_number() != 0;
    case Value::Type::kString:
      return value.get_string();
    case Value::Type::kBadQuality:
      break;
  }
  return nullptr;
}

}  // namespace

json describe_object(const PlantVersion& version, ObjectIndex object,
                     std::string_view state,
                     const std::vector<Reading>& last_readings) {
  const plant::PlantDefinition& plant = version.get_definition();
  json description = version.describe_state(object, state);
  json& sensors = description["sensors"] = json::object();
  for (const Reading& reading : last_readings) {
    if (plant::get_sensor_object(plant, reading.sensor) != object ||
        (plant.revision > 0 && !plant::has_sensor(plant, reading.sensor))) {
      continue;
    }
    json& sensor = sensors[plant::get_sensor_name(plant, reading.sensor)];
    if (sensor.is_null()) {
      sensor = {{"time", format_time(reading.time)},
                {"value", convert_value(reading.value)}};
    }
    if (reading.value.get_type() == Value::Type::kBadQuality) {
      sensor["bad_quality_at"] = format_time(reading.time);
    }
  }
  return description;
}

}  // namespace twinwarp
