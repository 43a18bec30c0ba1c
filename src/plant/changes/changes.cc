#include "plant/changes/changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/status.h"
#include "plant/changes/thresholds.h"
#include "plant/definition/field_error.h"
#include "plant/definition/names.h"
#include "plant/definition/parameters.h"
#include "plant/inventory/inventory_request.h"
#include "plant/state/records.h"

namespace twinwarp::plant {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxReadingCount = 2000000;
constexpr std::array<std::string_view, 12> kChangeFields = {
    "object", "area",  "type",   "sensor", "after", "stop_for",
    "set",    "watch", "remove", "orders", "part",  "move_to"};

struct Targets {
  std::vector<ObjectIndex> objects;
  // For a change by area or type.
  std::optional<Selection> selection;
};

absl::StatusOr<Targets> select_objects(const PlantDefinition& plant,
                                       const Json& change) {
  Selection selection;
  std::optional<AreaIndex>& area = selection.area;
  std::optional<ObjectType>& type = selection.type;
  if (change.contains("object")) {
    const Json& name = change["object"];
    if (change.contains("area") || change.contains("type")) {
      return create_field_error("object", name, "excludes area and type");
    }
    if (const auto object = plant.find_object(get_text(name))) {
      return Targets{{*object}};
    }
    area = plant.find_area(get_text(name));
    if (!area)
      return create_field_error("object", name,
                                "no object or area has this name");
  } else if (change.contains("area")) {
    area = plant.find_area(get_text(change["area"]));
    if (!area)
      return create_field_error("area", change["area"],
                                "no area has this name");
  }
  if (change.contains("type")) {
    type = find_name<ObjectType>(kTypeNames, get_text(change["type"]));
    if (!type) {
      return create_field_error(
          "type", change["type"],
          fmt::format("must be one of {}", fmt::join(kTypeNames, ", ")));
    }
  }
  if (!area && !type && !change.contains("watch")) {
    return absl::InvalidArgumentError(
        "object: is required, unless area or type is given");
  }
  Targets targets = {.selection = selection};
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (selection.matches(plant.objects[index]))
      targets.objects.push_back(index);
  }
  return targets;
}

// Converts {"distribution": NAME, ARGUMENT: VALUE} to "NAME VALUE".
absl::StatusOr<std::string> format_distribution(const Json& json) {
  std::string text = get_text(json.value("distribution", Json()));
  TWINWARP_ASSIGN_OR_RETURN(const auto names,
                            list_distribution_arguments(text));
  for (const std::string_view name : names) {
    const Json argument = json.value(std::string(name), Json());
    if (json.size() != names.size() + 1 ||
        !(argument.is_string() || argument.is_number())) {
      return absl::InvalidArgumentError(fmt::format(
          "requires exactly the arguments {}", fmt::join(names, ", ")));
    }
    text += " " + (argument.is_string() ? get_text(argument) : argument.dump());
  }
  return text;
}

// Converts {NAME: WEIGHT} to one "NAME=WEIGHT" for every name.
absl::StatusOr<std::vector<std::string>> format_mix(
    const std::vector<std::string>& names, const Json& json) {
  double total = 0;
  for (const auto& item : json.items()) {
    if (!find_name<std::size_t>(names, item.key()) ||
        !item.value().is_number()) {
      return absl::InvalidArgumentError(fmt::format(
          "must map some of {} to weights", fmt::join(names, ", ")));
    }
    total += item.value().get<double>();
  }
  if (total <= 0)
    return absl::InvalidArgumentError("must have a positive weight");
  std::vector<std::string> texts;
  texts.reserve(names.size());
  for (const std::string& name : names) {
    texts.push_back(fmt::format("{}={:.4g}", name, json.value(name, 0.0)));
  }
  return texts;
}

absl::StatusOr<std::vector<Value>> convert_values(const PlantDefinition& plant,
                                                  Parameter parameter,
                                                  const Json& json) {
  std::vector<std::string> texts = {get_text(json)};
  if (json.is_number()) {
    return std::vector{Value::from_number(json.get<double>())};
  } else if (json.is_object() && parameter == Parameter::kVariantMix) {
    TWINWARP_ASSIGN_OR_RETURN(texts, format_mix(plant.variants, json));
  } else if (json.is_object() && parameter == Parameter::kColorMix) {
    TWINWARP_ASSIGN_OR_RETURN(texts, format_mix(plant.colors, json));
  } else if (json.is_object()) {
    TWINWARP_ASSIGN_OR_RETURN(texts[0], format_distribution(json));
  }
  std::vector<Value> values;
  for (const std::string& text : texts) {
    if (text.size() > Value::kMaxStringSize) {
      return absl::InvalidArgumentError(fmt::format(
          "its text \"{:.80}\" exceeds {} bytes", text, Value::kMaxStringSize));
    }
    values.push_back(Value::from_string(text));
  }
  return values;
}

bool is_settable(const ObjectDefinition& object, Parameter parameter) {
  return (parameter < Parameter::kOrder ||
          parameter >= Parameter::kRepairPriority) &&
         has_parameter(object, parameter);
}

std::string describe_parameters(const PlantDefinition& plant,
                                const std::vector<ObjectIndex>& objects) {
  std::set<std::string_view> names;
  for (const ObjectIndex object : objects) {
    for (std::size_t index = 0; index < kParameterNames.size(); ++index) {
      const auto parameter = static_cast<Parameter>(index);
      if (is_settable(plant.objects[object], parameter)) {
        names.insert(kParameterNames[index]);
      }
    }
  }
  return fmt::format(
      "is not a parameter of the selected objects; expected one of {}",
      fmt::join(names, ", "));
}

// Adds the devices that follow a change of `parameter` of one of `objects`.
std::vector<ObjectIndex> add_following_devices(
    const PlantDefinition& plant, const std::vector<ObjectIndex>& objects,
    Parameter parameter) {
  if (parameter != Parameter::kCalendar && parameter != Parameter::kOvertime)
    return objects;
  std::set<ObjectIndex> result(objects.begin(), objects.end());
  for (const ObjectIndex index : objects) {
    for (const ObjectIndex device : plant.objects[index].devices) {
      if (plant.objects[device].has_station_calendar) result.insert(device);
    }
  }
  return {result.begin(), result.end()};
}

// Sets the parameter `name` on those of `targets` that have it.
absl::Status append_readings(const PlantDefinition& plant,
                             const Targets& targets, std::string_view name,
                             const Json& json, Time time,
                             std::vector<Reading>& readings) {
  const Parameter parameter =
      find_name<Parameter>(kParameterNames, name).value_or(Parameter::kFork);
  const auto& [objects, selection] = targets;
  if (objects.empty()) {
    return absl::InvalidArgumentError(
        "the change selects no object of the plant file");
  }
  const auto values = convert_values(plant, parameter, json);
  const std::size_t initial_size = readings.size();
  for (const ObjectIndex index :
       add_following_devices(plant, objects, parameter)) {
    const ObjectDefinition& object = plant.objects[index];
    if (!is_settable(object, parameter) ||
        (selection && !selection->type && objects.size() > 1 &&
         !is_area_parameter(object.type, parameter))) {
      continue;
    }
    TWINWARP_RETURN_IF_ERROR(values.status());
    for (const Value& value : *values) {
      TWINWARP_RETURN_IF_ERROR(
          interpret_change(plant, object, object.parameters, parameter, value)
              .status());
      readings.push_back({time, get_parameter_sensor(index, parameter),
                          static_cast<std::uint32_t>(readings.size()), value});
    }
    if (readings.size() > kMaxReadingCount) break;
  }
  if (readings.size() > kMaxReadingCount) {
    return absl::InvalidArgumentError(
        fmt::format("the changes exceed {} single values", kMaxReadingCount));
  }
  return readings.size() > initial_size
             ? absl::OkStatus()
             : absl::InvalidArgumentError(describe_parameters(plant, objects));
}

// Converts {"sensor": NAME, "remove": BOOLEAN} to a change of its object.
absl::StatusOr<Json> rewrite_sensor_change(const PlantDefinition& plant,
                                           Json change) {
  const Json name = change["sensor"];
  const std::optional<SensorIndex> sensor = find_sensor(plant, get_text(name));
  if (!sensor || is_parameter_sensor(*sensor)) {
    return create_field_error("sensor", name, "no sensor has this name");
  }
  if (!change["remove"].is_boolean() ||
      change.size() != 2 + change.count("after")) {
    return create_field_error(
        "sensor", name, "requires remove=true or false, and allows only after");
  }
  change["object"] = plant.objects[get_sensor_object(plant, *sensor)].name;
  change["set"]["remove_sensor"] =
      fmt::format("{} {}", *sensor, get_text(change["remove"]));
  change.erase("sensor");
  change.erase("remove");
  return change;
}

absl::Status append_orders(const PlantDefinition& plant, const Json& change,
                           Time time, std::vector<Reading>& readings) {
  if (change.size() != 1 + change.count("after")) {
    return absl::InvalidArgumentError("orders: allows only after beside it");
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<Reading> orders,
                            convert_orders(plant, change["orders"], time));
  // Their readings could have equal identities.
  if (std::ranges::any_of(readings, [&](const Reading& reading) {
        return reading.time == time &&
               get_parameter(reading.sensor) == Parameter::kOrder;
      })) {
    return absl::InvalidArgumentError(
        "orders: an earlier change has orders for the same time; list them "
        "together");
  }
  readings.insert(readings.end(), orders.begin(), orders.end());
  return absl::OkStatus();
}

absl::Status append_part_change(const PlantDefinition& plant,
                                const Json& change, Time time, Mode mode,
                                std::vector<Reading>& readings) {
  if (!change.contains("part")) {
    return create_field_error("move_to", change["move_to"], "requires part");
  }
  if (mode != Mode::kLive) {
    return create_field_error(
        "part", change["part"],
        "only the live plant takes corrections; use `twinwarp change`");
  }
  TWINWARP_ASSIGN_OR_RETURN(
      const Reading reading,
      convert_part_change(plant, change, time, readings.size()));
  readings.push_back(reading);
  return absl::OkStatus();
}

absl::Status convert_change(const PlantDefinition& plant, const Json& change,
                            Time time, Mode mode,
                            std::vector<Reading>& readings) {
  for (const auto& item : change.items()) {
    if (find_name<std::size_t>(kChangeFields, item.key())) continue;
    if (item.key() == "insert" || item.key() == "add_sensor") {
      return create_field_error(
          item.key(), item.value(),
          "is no longer a change; edit the plant file, and give it to "
          "`twinwarp plant apply` or `twinwarp what-if --plant`");
    }
    return create_unknown_field_error(item.key(), item.value(), kChangeFields);
  }
  if (change.contains("sensor")) {
    TWINWARP_ASSIGN_OR_RETURN(const Json rewritten,
                              rewrite_sensor_change(plant, change));
    return convert_change(plant, rewritten, time, mode, readings);
  }
  if (change.contains("after")) {
    const auto delay = parse_duration(get_text(change["after"]));
    if (!delay.ok()) {
      return create_field_error("after", change["after"],
                                "must be a non-negative duration such as 30m");
    }
    time += *delay;
  }
  if (change.contains("part") || change.contains("move_to")) {
    return append_part_change(plant, change, time, mode, readings);
  }
  if (change.contains("orders")) {
    return append_orders(plant, change, time, readings);
  }
  if (change.contains("watch") && change.size() != 1 + change.count("after")) {
    return absl::InvalidArgumentError(
        "watch: allows only after beside it; give it a change of its own");
  }
  TWINWARP_ASSIGN_OR_RETURN(const Targets targets,
                            select_objects(plant, change));
  const auto set_parameter = [&](const std::string& prefix,
                                 const std::string& name, const Json& json) {
    const absl::Status status =
        append_readings(plant, targets, name, json, time, readings);
    return status.ok() ? status
                       : create_field_error(prefix + name, json,
                                            std::string(status.message()));
  };
  const std::size_t initial_size = readings.size();
  for (const char* const field : {"stop_for", "watch", "remove"}) {
    if (change.contains(field))
      TWINWARP_RETURN_IF_ERROR(set_parameter("", field, change[field]));
  }
  const Json settings = change.value("set", Json::object());
  if (!settings.is_object()) {
    return create_field_error("set", settings, "must map parameters to values");
  }
  for (const auto& item : settings.items()) {
    TWINWARP_RETURN_IF_ERROR(set_parameter("set.", item.key(), item.value()));
  }
  return readings.size() > initial_size ? absl::OkStatus()
                                        : absl::InvalidArgumentError(
                                              "stop_for: is required, unless "
                                              "set, watch or remove is given");
}

}  // namespace

absl::StatusOr<std::vector<Reading>> convert_changes(
    const PlantDefinition& definition, const Json& changes, Time fork_time,
    std::vector<std::uint32_t>* indexes, Mode mode) {
  if (!changes.is_array())
    return create_field_error("changes", changes, "must be an array");
  std::vector<Reading> readings;
  std::vector<std::pair<Reading, std::uint32_t>> indexed_readings;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const std::string field = fmt::format("changes[{}]", index);
    if (!changes[index].is_object()) {
      return create_field_error(field, changes[index], "must be an object");
    }
    const absl::Status status = convert_change(definition, changes[index],
                                               fork_time + 1, mode, readings);
    if (!status.ok()) {
      return absl::InvalidArgumentError(field + "." +
                                        std::string(status.message()));
    }
    while (indexes != nullptr && indexed_readings.size() < readings.size())
      indexed_readings.emplace_back(readings[indexed_readings.size()], index);
  }
  std::sort(readings.begin(), readings.end(), ReadingOrder());
  std::ranges::sort(indexed_readings, ReadingOrder(),
                    &std::pair<Reading, std::uint32_t>::first);
  for (const auto& entry : indexed_readings) indexes->push_back(entry.second);
  return readings;
}

std::size_t count_change_values(const PlantDefinition& definition,
                                const Json& changes, Mode mode) {
  if (!changes.is_array()) return 0;
  std::size_t count = 0;
  std::vector<Reading> readings;
  for (Json change : changes) {
    if (!change.is_object() || count > kMaxReadingCount) break;
    change.erase("at");
    readings.clear();
    // convert_changes reports the error.
    convert_change(definition, change, 0, mode, readings).IgnoreError();
    count += readings.size();
  }
  return count;
}

std::vector<Reading> create_fork_readings(const PlantDefinition& definition,
                                          const Snapshot& snapshot,
                                          bool uses_estimates) {
  std::vector<Reading> readings;
  for (const ObjectState& state : snapshot.objects) {
    const ObjectDefinition& object = definition.objects[state.object];
    const StateView view(state.bytes);
    if (object.parameters.mtbf.mean > 0 || object.has_body_id_sensor ||
        object.has_fault_sensor ||
        view.get_core().has_tracking_flag(kIsTracked) ||
        view.get_core().has_tracking_flag(kIsInLine) ||
        view.get_core().has_tracking_flag(kHasOrders) ||
        view.get_core().has_condition(kHasActiveSensor | kHasOverrides |
                                      kIsRevised)) {
      readings.push_back({snapshot.time + 1,
                          get_parameter_sensor(state.object, Parameter::kFork),
                          0, Value::from_number(uses_estimates ? 0 : 1)});
    }
  }
  for (const Reading& reading :
       create_threshold_readings(definition.thresholds, 0, snapshot.time)) {
    if (std::ranges::binary_search(snapshot.objects,
                                   get_parameter_object(reading.sensor), {},
                                   &ObjectState::object))
      readings.insert(
          std::ranges::upper_bound(readings, reading, ReadingOrder()), reading);
  }
  return readings;
}

}  // namespace twinwarp::plant
