#include "plant/definition/sensors.h"

#include <fmt/format.h>

#include "plant/definition/names.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensor_values.h"

namespace twinwarp::plant {
namespace {

// A plant that is older than a parameter may declare a sensor with its name,
// such as SOURCE:order. The name of the parameter then gets this suffix.
constexpr std::string_view kShadowedSuffix = ":parameter";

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

bool has_slots(const PlantDefinition& definition, std::uint32_t revision) {
  return definition.has_spares && revision == 0;
}

std::optional<SensorIndex> find_implicit_sensor(
    const PlantDefinition& definition, std::string_view name,
    std::uint32_t revision) {
  const std::size_t separator = name.rfind(':');
  if (separator == std::string_view::npos) return std::nullopt;
  const auto object =
      definition.find_object(name.substr(0, separator), revision);
  if (!object) return std::nullopt;
  name.remove_prefix(separator + 1);
  if (const auto slot = find_name<std::uint32_t>(kSlotNames, name);
      slot && has_slots(definition, revision)) {
    return kFirstSlotSensor + *object * kSensorSlotCount + *slot;
  }
  const auto parameter = find_name<Parameter>(kParameterNames, name);
  if (!parameter) return std::nullopt;
  // The object may have had another type in an earlier revision.
  const bool is_known =
      has_parameter(definition.objects[*object], *parameter) ||
      revision < definition.revision ||
      (has_slots(definition, revision) && is_retired(*parameter));
  if (!is_known) return std::nullopt;
  return get_parameter_sensor(*object, *parameter);
}

}  // namespace

std::optional<SensorIndex> find_sensor(const PlantDefinition& definition,
                                       std::string_view name) {
  return find_sensor(definition, name, definition.revision);
}

std::optional<SensorIndex> find_sensor(const PlantDefinition& definition,
                                       std::string_view name,
                                       std::uint32_t revision) {
  const NameTable& names = definition.sensor_names;
  const auto sensor =
      revision == definition.revision
          ? names.find_index(name)
          : definition.sensor_history.find_index(names, name, revision);
  if (sensor) return sensor;
  if (!name.ends_with(kShadowedSuffix)) {
    return find_implicit_sensor(definition, name, revision);
  }
  name.remove_suffix(kShadowedSuffix.size());
  const auto shadowed = find_implicit_sensor(definition, name, revision);
  return shadowed && shadowed != find_sensor(definition, name, revision)
             ? shadowed
             : std::nullopt;
}

bool is_shadowable_sensor(SensorIndex sensor) {
  return is_parameter_sensor(sensor) &&
         get_parameter(sensor) >= Parameter::kOrder;
}

bool has_sensor(const PlantDefinition& definition, SensorIndex sensor) {
  if (sensor < kFirstSlotSensor) {
    return sensor < definition.sensors.size() &&
           !definition.sensors[sensor].is_removed;
  }
  const ObjectIndex object = get_sensor_object(definition, sensor);
  return object < definition.objects.size() &&
         (is_parameter_sensor(sensor)
              ? has_parameter(definition.objects[object], get_parameter(sensor))
              : has_slots(definition, definition.revision));
}

std::string get_sensor_name(const PlantDefinition& definition,
                            SensorIndex sensor, Time time) {
  const std::uint32_t revision = definition.find_revision(time);
  if (sensor < kFirstSlotSensor) {
    return std::string(definition.sensor_history.get_name(
        definition.sensor_names, sensor, revision));
  }
  std::string name = fmt::format(
      "{}:{}",
      definition.get_object_name(get_sensor_object(definition, sensor),
                                 revision),
      is_parameter_sensor(sensor)
          ? kParameterNames[static_cast<std::size_t>(get_parameter(sensor))]
          : kSlotNames[sensor % kSensorSlotCount]);
  if (is_shadowable_sensor(sensor) &&
      find_sensor(definition, name, revision).value_or(sensor) <
          kFirstSlotSensor)
    name += kShadowedSuffix;
  return name;
}

ObjectIndex get_sensor_object(const PlantDefinition& definition,
                              SensorIndex sensor) {
  if (sensor < definition.sensors.size())
    return definition.sensors[sensor].object;
  if (sensor < kFirstSlotSensor) return kNoObject;
  return is_parameter_sensor(sensor)
             ? get_parameter_object(sensor)
             : (sensor - kFirstSlotSensor) / kSensorSlotCount;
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
