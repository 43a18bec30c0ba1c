#include "plant/model/sensors.h"

#include <fmt/format.h>

#include "plant/model/names.h"
#include "plant/model/parameters.h"
#include "plant/model/sensor_values.h"

namespace twinwarp::plant {
namespace {

constexpr std::array<std::string_view, kSensorSlotCount> kSlotNames = {
    "sensor1", "sensor2", "sensor3", "sensor4"};

std::string format_value(const Value& value) {
  switch (value.get_type()) {
    case Value::Type::kNumber:
      return fmt::format("{}", value.get_number());
    case Value::Type::kBoolean:
      return value.get_number() != 0 ? "true" : "false";
    case Value::Type::kString:
      return fmt::format("\"{}\"", value.get_string());
    default:
      return "null";
  }
}

}  // namespace

std::optional<SensorIndex> find_sensor(const PlantDefinition& definition,
                                       std::string_view name) {
  if (const auto sensor = definition.sensor_names.find_index(name)) {
    return sensor;
  }
  const std::size_t separator = name.rfind(':');
  if (separator == std::string_view::npos) return std::nullopt;
  const auto object = definition.find_object(name.substr(0, separator));
  if (!object) return std::nullopt;
  name.remove_prefix(separator + 1);
  if (const auto slot = find_name<std::uint32_t>(kSlotNames, name)) {
    return get_slot_sensor(*object, *slot);
  }
  const auto parameter = find_name<Parameter>(kParameterNames, name);
  if (!parameter || !has_parameter(definition.objects[*object], *parameter)) {
    return std::nullopt;
  }
  return get_parameter_sensor(*object, *parameter);
}

bool has_sensor(const PlantDefinition& definition, SensorIndex sensor) {
  if (sensor < kFirstSlotSensor) return sensor < definition.sensors.size();
  const ObjectIndex object = get_sensor_object(definition, sensor);
  return object < definition.objects.size() &&
         (!is_parameter_sensor(sensor) ||
          has_parameter(definition.objects[object], get_parameter(sensor)));
}

std::string get_sensor_name(const PlantDefinition& definition,
                            SensorIndex sensor) {
  if (sensor < kFirstSlotSensor) {
    return std::string(definition.sensor_names.get_name(sensor));
  }
  return fmt::format(
      "{}:{}", definition.objects[get_sensor_object(definition, sensor)].name,
      is_parameter_sensor(sensor)
          ? kParameterNames[static_cast<std::size_t>(get_parameter(sensor))]
          : kSlotNames[sensor % kSensorSlotCount]);
}

ObjectIndex get_sensor_object(const PlantDefinition& definition,
                              SensorIndex sensor) {
  if (sensor < kFirstSlotSensor) return definition.sensors[sensor].object;
  return is_parameter_sensor(sensor)
             ? get_parameter_object(sensor)
             : (sensor - kFirstSlotSensor) / kSensorSlotCount;
}

SensorDefinition copy_sensor(const PlantDefinition& definition,
                             SensorIndex sensor) {
  if (sensor < kFirstSlotSensor) return definition.sensors[sensor];
  return {.object = get_sensor_object(definition, sensor),
          .name = get_sensor_name(definition, sensor)};
}

absl::Status validate_value(const PlantDefinition& definition,
                            SensorIndex sensor, const Value& value) {
  std::string reason;
  if (is_parameter_sensor(sensor)) {
    const ObjectDefinition& object =
        definition.objects[get_parameter_object(sensor)];
    const auto change = interpret_change(definition, object, object.parameters,
                                         get_parameter(sensor), value);
    if (change.ok()) return absl::OkStatus();
    reason = std::string(change.status().message());
  } else {
    const SensorKind kind = sensor < kFirstSlotSensor
                                ? definition.sensors[sensor].kind
                                : SensorKind::kAnalog;
    if (is_valid_value(kind, value)) return absl::OkStatus();
    reason = fmt::format("kind {} requires {}", get_kind_name(kind),
                         describe_valid_values(kind));
  }
  return absl::InvalidArgumentError(fmt::format(
      "sensor \"{}\": value={}: {}", get_sensor_name(definition, sensor),
      format_value(value), reason));
}

}  // namespace twinwarp::plant
