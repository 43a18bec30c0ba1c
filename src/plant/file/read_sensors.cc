#include <fmt/format.h>

#include <limits>

#include "plant/definition/names.h"
#include "plant/definition/sensors.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

constexpr Duration kDefaultDebounceTime = 2 * kSecond;

// Returns what `kind` requires of its object, or nothing if `object` suits it.
std::string_view find_unmet_requirement(SensorKind kind,
                                        const ObjectDefinition& object) {
  switch (kind) {
    case SensorKind::kCycleComplete:
    case SensorKind::kCounter:
      return is_station(object.type) && !object.is_device()
                 ? ""
                 : "a station, robot, assembly or inspection that holds parts";
    case SensorKind::kPresence:
    case SensorKind::kCount:
      return object.can_hold_parts() && object.type > ObjectType::kSink
                 ? ""
                 : "an object that holds parts";
    case SensorKind::kBodyId:
      return object.can_hold_parts() ? "" : "an object that parts pass";
    case SensorKind::kVerdict:
      return object.type == ObjectType::kInspection ? "" : "an inspection";
    case SensorKind::kAgvPosition:
      return object.type == ObjectType::kAgvFleet ? "" : "an agv_fleet";
    default:
      return "";
  }
}

void read_analog_fields(FieldReader& reader, SensorDefinition& sensor,
                        const ObjectDefinition& object) {
  constexpr double kMax = std::numeric_limits<double>::max();
  sensor.min = reader.read_number("min", -kMax, kMax);
  sensor.max = reader.read_number("max", -kMax, kMax);
  if (sensor.min && sensor.max && *sensor.min > *sensor.max) {
    reader.add_error("min", fmt::format("exceeds max={}", *sensor.max));
  }
  // An object that takes no time cannot be slowed.
  const bool takes_time = object.parameters.process_time.mean > 0 ||
                          object.type == ObjectType::kAgv;
  const auto effect = reader.read_choice("effect", kAlarmEffectNames);
  sensor.effect = effect
                      ? static_cast<AlarmEffect>(*effect)
                      : (takes_time ? AlarmEffect::kSlow : AlarmEffect::kStop);
}

void read_kind_fields(FieldReader& reader, SensorDefinition& sensor,
                      ObjectDefinition& object) {
  switch (sensor.kind) {
    case SensorKind::kAnalog:
      return read_analog_fields(reader, sensor, object);
    case SensorKind::kFault:
    case SensorKind::kRunning:
      sensor.effect = AlarmEffect::kStop;
      object.has_fault_sensor = true;
      return;
    case SensorKind::kCounter:
      sensor.max = reader.read_number("max", 1, 0x1p53);
      [[fallthrough]];
    case SensorKind::kCycleComplete:
      if (std::exchange(object.has_completion_sensor, true)) {
        reader.add_error("kind",
                         "the object already has a cycle_complete or "
                         "counter sensor, so each job would end twice");
      }
      return;
    case SensorKind::kPresence:
    case SensorKind::kCount:
      sensor.debounce_time =
          reader.read_duration("debounce").value_or(kDefaultDebounceTime);
      return;
    case SensorKind::kBodyId:
      object.has_body_id_sensor = true;
      return;
    case SensorKind::kAgvPosition:
      reader.require_field("vehicle");
      sensor.vehicle =
          reader.read_integer("vehicle", 1, kMaxVehicleCount).value_or(1) - 1;
      return;
    case SensorKind::kVerdict:
      return;
  }
}

void read_sensor(FieldReader& reader, SensorIndex index,
                 PlantDefinition& plant) {
  SensorDefinition& sensor = plant.sensors[index];
  const auto declared_name = reader.read_name();
  // See kShadowedSuffix.
  if (const auto other = find_sensor(plant, declared_name);
      !declared_name.empty() && other && !is_shadowable_sensor(*other)) {
    reader.add_error("name", "is already the name of a sensor or a parameter");
  }
  plant.sensor_names.append_name(declared_name);
  sensor.name = plant.sensor_names.get_last_name();
  if (const auto name = reader.read_string("renamed_from")) {
    plant.sensor_history.declared_renames[index] = *name;
  }
  reader.require_field("object");
  reader.require_field("kind");
  const auto object_index = read_object_name(reader, "object", plant);
  const auto kind = reader.read_choice("kind", kSensorKindNames);
  if (!object_index || !kind) return;

  sensor.object = *object_index;
  sensor.kind = static_cast<SensorKind>(*kind);
  ObjectDefinition& object = plant.objects[sensor.object];
  object.sensors.push_back(index);
  const std::string_view requirement =
      find_unmet_requirement(sensor.kind, object);
  if (!requirement.empty()) {
    reader.add_error(
        "kind", fmt::format("requires {}, but \"{}\" has type {}", requirement,
                            object.name, get_type_name(object.type)));
  }
  read_kind_fields(reader, sensor, object);
  if (is_gate(sensor.kind)) sensor.timeout = reader.read_duration("timeout");
  if (sensor.kind == SensorKind::kCycleComplete ||
      sensor.kind == SensorKind::kBodyId ||
      sensor.kind == SensorKind::kVerdict) {
    const auto mode = reader.read_choice("mode", kSignalModeNames);
    if (mode) sensor.mode = static_cast<SignalMode>(*mode);
  }
  plant.has_body_id_sensors |= object.has_body_id_sensor;
  sensor.unit = reader.read_string("unit").value_or("");
  reader.reject_unread_fields();
}

}  // namespace

void read_sensors(FieldReader& file, PlantDraft& draft) {
  // Checks the type of the field.
  file.read_array("sensors");
  FileSection& section = draft.sensor_section;
  draft.plant.sensors.resize(section.entries.size());
  for (std::size_t index = 0; index < section.entries.size(); ++index) {
    if (auto& sensor = draft.plant.sensors[index]; sensor.is_removed) {
      draft.plant.sensor_names.append_hidden_name(sensor.name);
      sensor.name = draft.plant.sensor_names.get_last_name();
      continue;
    }
    FieldReader reader(section.parse_entry(index), {"sensors", index},
                       draft.errors);
    read_sensor(reader, index, draft.plant);
  }
}

}  // namespace twinwarp::plant
