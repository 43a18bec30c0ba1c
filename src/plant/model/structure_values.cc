#include "plant/model/structure_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "plant/file/plant_draft.h"
#include "plant/model/names.h"
#include "plant/model/sensors.h"

namespace twinwarp::plant {
namespace {

constexpr std::array<std::string_view, 3> kAddableKinds = {"analog", "fault",
                                                           "running"};

// Calls format(reader) with a reader of `fields`, and returns the first error.
template <typename Function>
absl::StatusOr<std::string> format_fields(const nlohmann::json& fields,
                                          Function format) {
  simdjson::dom::parser parser;
  JsonElement element;
  if (!fields.is_object() ||
      parser.parse(fields.dump()).get(element) != simdjson::SUCCESS) {
    return absl::InvalidArgumentError("must be a JSON object");
  }
  std::vector<PlantError> errors;
  FieldReader reader(element, {}, errors);
  std::string text = format(reader);
  reader.reject_unread_fields();
  if (errors.empty()) return text;
  return absl::InvalidArgumentError(errors[0].format_field_message());
}

// Returns the output of `sender` that leads to the declared successor "to".
std::size_t read_output(FieldReader& reader, const PlantDefinition& plant,
                        const ObjectDefinition& sender) {
  const Links& outputs = sender.outputs;
  if (outputs.size() > 1) reader.require_field("to");
  if (sender.type == ObjectType::kSpare) return 0;
  if (outputs.empty()) {
    reader.add_error("from", "has no successor");
    return 0;
  }
  const ObjectIndex receiver =
      read_object_name(reader, "to", plant).value_or(outputs[0].peer);
  const auto* const link =
      std::find_if(outputs.begin(), outputs.end(),
                   [&](const Link& other) { return other.peer == receiver; });
  if (link == outputs.end()) {
    reader.add_error("to", "is not a successor of from in the plant file");
  } else if (link->delay > 0) {
    reader.add_error("from",
                     "leads into a transfer; insert after the transfer");
  }
  return link - outputs.begin();
}

std::string format_insertion_fields(const PlantDefinition& plant,
                                    FieldReader& reader) {
  reader.require_field("type");
  reader.require_field("from");
  const std::string_view name =
      kInsertableTypes[reader.read_choice("type", kInsertableTypes)
                           .value_or(0)];
  const auto type =
      find_name<ObjectType>(kTypeNames, name).value_or(ObjectType{});
  const std::optional<ObjectIndex> sender =
      read_object_name(reader, "from", plant);
  const std::size_t output =
      sender ? read_output(reader, plant, plant.objects[*sender]) : 0;
  std::uint32_t capacity = 1;
  if (!is_station(type) && reader.require_field("capacity")) {
    capacity =
        reader.read_integer("capacity", 1, kMaxQueueCapacity).value_or(1);
  }
  const char* const time_field = type == ObjectType::kConveyor ? "travel_time"
                                 : type == ObjectType::kOven   ? "dwell_time"
                                                               : "cycle_time";
  Duration time = 0;
  if (type != ObjectType::kBuffer && reader.require_field(time_field)) {
    time = reader.read_duration(time_field).value_or(0);
  }
  return fmt::format("{} {} {} {} {}", name, sender.value_or(0), output,
                     capacity, format_duration(time));
}

std::string format_sensor_fields(const ObjectDefinition& object,
                                 FieldReader& reader) {
  reader.require_field("slot");
  reader.require_field("kind");
  const auto slot = reader.read_integer("slot", 1, kSensorSlotCount);
  const std::size_t kind =
      reader.read_choice("kind", kAddableKinds).value_or(0);
  SensorDefinition sensor = {.effect = AlarmEffect::kStop};
  if (kind == 0) read_analog_fields(reader, sensor, object);
  const auto format_bound = [](const std::optional<double>& bound) {
    return bound ? fmt::format("{}", *bound) : "-";
  };
  return fmt::format("{} {} {} {} {}", slot.value_or(1), kAddableKinds[kind],
                     kAlarmEffectNames[static_cast<std::size_t>(sensor.effect)],
                     format_bound(sensor.min), format_bound(sensor.max));
}

// Returns `count` words, all empty unless `text` has exactly that many.
std::vector<std::string> split_words(std::string_view text, std::size_t count) {
  std::vector<std::string> words = absl::StrSplit(convert_to_absl(text), ' ');
  return words.size() == count ? words : std::vector<std::string>(count);
}

bool parse_bound(const std::string& word, double& bound) {
  return word == "-" ||
         (absl::SimpleAtod(word, &bound) && std::isfinite(bound));
}

}  // namespace

absl::StatusOr<std::string> format_insertion(const PlantDefinition& plant,
                                             const nlohmann::json& fields) {
  return format_fields(fields, [&](FieldReader& reader) {
    return format_insertion_fields(plant, reader);
  });
}

absl::StatusOr<std::string> format_sensor_addition(
    const ObjectDefinition& object, const nlohmann::json& fields) {
  return format_fields(fields, [&](FieldReader& reader) {
    return format_sensor_fields(object, reader);
  });
}

absl::StatusOr<InsertionChange> parse_insertion(const PlantDefinition& plant,
                                                std::string_view text) {
  const std::vector<std::string> words = split_words(text, 5);
  const absl::StatusOr<Duration> time = parse_duration(words[4]);
  InsertionChange change = {
      .type =
          find_name<ObjectType>(kTypeNames, words[0]).value_or(ObjectType{}),
      .process_time = time.value_or(-1)};
  std::uint32_t output = 0;
  if (!find_name<std::size_t>(kInsertableTypes, words[0]) ||
      !absl::SimpleAtoi(words[1], &change.sender) ||
      change.sender >= plant.objects.size() ||
      !absl::SimpleAtoi(words[2], &output) || output >= kMaxLinkCount ||
      !absl::SimpleAtoi(words[3], &change.capacity) || change.capacity == 0 ||
      change.capacity > (is_station(change.type) ? 1 : kMaxQueueCapacity) ||
      change.process_time < 0 || change.process_time > kMaxDuration) {
    return absl::InvalidArgumentError(
        "must be TYPE SENDER OUTPUT CAPACITY TIME");
  }
  change.output = output;
  return change;
}

absl::StatusOr<RemovalChange> parse_removal(std::string_view text) {
  if (text == "true" || text == "false") return RemovalChange{text == "true"};
  return absl::InvalidArgumentError("must be true or false");
}

absl::StatusOr<SensorAdditionChange> parse_sensor_addition(
    std::string_view text) {
  const std::vector<std::string> words = split_words(text, 5);
  const auto kind = find_name<SensorKind>(kSensorKindNames, words[1]);
  const auto effect = find_name<AlarmEffect>(kAlarmEffectNames, words[2]);
  SensorAdditionChange change;
  if (!absl::SimpleAtoi(words[0], &change.slot) ||
      --change.slot >= kSensorSlotCount || !kind ||
      *kind > SensorKind::kRunning || !effect ||
      !parse_bound(words[3], change.record.min) ||
      !parse_bound(words[4], change.record.max)) {
    return absl::InvalidArgumentError("must be SLOT KIND EFFECT MIN MAX");
  }
  change.record.sensor_kind = *kind;
  change.record.effect = *effect;
  return change;
}

absl::StatusOr<SensorRemovalChange> parse_sensor_removal(
    const PlantDefinition& plant, const ObjectDefinition& object,
    std::string_view text) {
  const std::vector<std::string> words = split_words(text, 2);
  TWINWARP_ASSIGN_OR_RETURN(const RemovalChange removal,
                            parse_removal(words[1]));
  SensorIndex sensor = 0;
  if (!absl::SimpleAtoi(words[0], &sensor) || is_parameter_sensor(sensor) ||
      !has_sensor(plant, sensor) ||
      plant.objects[get_sensor_object(plant, sensor)].name != object.name) {
    return absl::InvalidArgumentError("must name a sensor of the object");
  }
  return SensorRemovalChange{sensor, removal.is_removed};
}

}  // namespace twinwarp::plant
