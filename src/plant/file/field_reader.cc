#include "plant/file/field_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "absl/strings/ascii.h"
#include "plant/definition/names.h"

namespace twinwarp::plant {
namespace {

constexpr std::size_t kMaxNameSize = 200;
constexpr std::size_t kMaxValueSize = 80;

std::string format_value(JsonElement element) {
  std::string text = simdjson::minify(element);
  if (text.size() <= kMaxValueSize) return text;
  std::size_t size = kMaxValueSize;
  // Cut between UTF-8 characters.
  while ((text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size) + "...";
}

}  // namespace

FieldReader::FieldReader(JsonElement element, PlantError location,
                         PlantErrorList& errors)
    : location_(std::move(location)), errors_(errors) {
  if (!element.is_object()) {
    is_object_ = false;
    PlantError error = location_;
    error.value = format_value(element);
    error.reason = "must be a JSON object";
    errors_.add_error(std::move(error));
    return;
  }
  const simdjson::dom::object object = element.get_object().value_unsafe();
  for (const auto field : object) {
    if (!field.value.is_null()) fields_.push_back({field.key, field.value});
  }
}

FieldReader FieldReader::read_nested(std::string_view field,
                                     JsonElement element) {
  PlantError location = location_;
  location.field = prefix_ + std::string(field);
  FieldReader nested(element, location, errors_);
  nested.prefix_ = location.field + ".";
  return nested;
}

std::string FieldReader::read_name() {
  require_field("name");
  const std::optional<std::string_view> name = read_string("name");
  if (!name) return "";
  if (name->empty() || name->size() > kMaxNameSize ||
      std::any_of(name->begin(), name->end(), absl::ascii_iscntrl)) {
    add_error("name", fmt::format("must have 1 to {} bytes and no control "
                                  "characters",
                                  kMaxNameSize));
    return "";
  }
  return location_.name = *name;
}

std::optional<JsonElement> FieldReader::read_element(std::string_view field) {
  known_names_.push_back(field);
  for (Field& entry : fields_) {
    if (entry.name != field) continue;
    entry.is_read = true;
    return entry.value;
  }
  return std::nullopt;
}

std::optional<std::string_view> FieldReader::read_string(
    std::string_view field) {
  const std::optional<JsonElement> element = read_element(field);
  if (!element) return std::nullopt;
  if (element->is_string()) return element->get_string().value_unsafe();
  add_error(field, "must be a string");
  return std::nullopt;
}

std::optional<bool> FieldReader::read_boolean(std::string_view field) {
  const std::optional<JsonElement> element = read_element(field);
  if (!element) return std::nullopt;
  if (element->is_bool()) return element->get_bool().value_unsafe();
  add_error(field, "must be true or false");
  return std::nullopt;
}

std::optional<double> FieldReader::read_number(std::string_view field,
                                               double min, double max) {
  const std::optional<JsonElement> element = read_element(field);
  if (!element) return std::nullopt;
  double number = 0;
  if (element->get(number) != simdjson::SUCCESS) {
    add_error(field, "must be a number");
  } else if (number < min || number > max) {
    add_error(field, fmt::format("must be from {} to {}", min, max));
  } else {
    return number;
  }
  return std::nullopt;
}

std::optional<std::uint32_t> FieldReader::read_integer(std::string_view field,
                                                       std::uint32_t min,
                                                       std::uint32_t max) {
  const std::optional<double> number = read_number(field, min, max);
  if (!number) return std::nullopt;
  if (*number == std::floor(*number))
    return static_cast<std::uint32_t>(*number);
  add_error(field, "must be an integer");
  return std::nullopt;
}

std::optional<Duration> FieldReader::read_duration(std::string_view field) {
  const std::optional<JsonElement> element = read_element(field);
  if (!element) return std::nullopt;
  if (!element->is_string()) {
    add_error(field,
              R"(must be a duration with a unit, such as "55s" or "8h")");
    return std::nullopt;
  }
  const auto duration = parse_duration(element->get_string().value_unsafe());
  if (duration.ok() && *duration <= kMaxDuration) return *duration;
  add_error(field, duration.ok() ? "must not exceed 10 years"
                                 : std::string(duration.status().message()));
  return std::nullopt;
}

std::optional<Distribution> FieldReader::read_distribution(
    std::string_view field) {
  const std::optional<JsonElement> element = read_element(field);
  if (!element) return std::nullopt;
  absl::StatusOr<Distribution> result;
  std::string_view text;
  if (element->get(text) == simdjson::SUCCESS && !text.empty() &&
      absl::ascii_isalpha(text[0]) &&
      text.find(' ') != std::string_view::npos) {
    result = parse_distribution(text);
  } else if (!element->is_object()) {
    const std::optional<Duration> duration = read_duration(field);
    if (!duration) return std::nullopt;
    return Distribution{.mean = *duration};
  } else {
    const std::size_t error_count = errors_.size();
    FieldReader nested = read_nested(field, *element);
    nested.require_field("distribution");
    const auto name = nested.read_string("distribution");
    if (!name) return std::nullopt;
    const auto names = list_distribution_arguments(*name);
    if (!names.ok()) {
      nested.add_error("distribution", std::string(names.status().message()));
      return std::nullopt;
    }
    std::vector<double> arguments;
    for (const std::string_view argument : *names) {
      nested.require_field(argument);
      arguments.push_back(
          argument == "shape"
              ? nested.read_number(argument, 0, 100).value_or(0)
              : static_cast<double>(
                    nested.read_duration(argument).value_or(0)));
    }
    nested.reject_unread_fields();
    if (errors_.size() != error_count) return std::nullopt;
    result = create_distribution(*name, arguments);
  }
  if (result.ok()) return *result;
  add_error(field, std::string(result.status().message()));
  return std::nullopt;
}

std::optional<std::size_t> FieldReader::read_choice(
    std::string_view field, std::span<const std::string_view> choices) {
  const std::optional<std::string_view> text = read_string(field);
  if (!text) return std::nullopt;
  const auto index = find_name<std::size_t>(choices, *text);
  if (!index) {
    add_error(field,
              fmt::format("must be one of {}", fmt::join(choices, ", ")));
  }
  return index;
}

std::vector<JsonElement> FieldReader::read_array(std::string_view field) {
  const std::optional<JsonElement> element = read_element(field);
  std::vector<JsonElement> items;
  if (element && element->is_array()) {
    const simdjson::dom::array array = element->get_array().value_unsafe();
    for (const JsonElement item : array) items.push_back(item);
  } else if (element) {
    add_error(field, "must be an array");
  }
  return items;
}

std::vector<std::string_view> FieldReader::read_strings(
    std::string_view field) {
  const std::optional<JsonElement> element = read_element(field);
  if (!element) return {};
  if (element->is_string()) return {element->get_string().value_unsafe()};
  std::vector<std::string_view> strings;
  for (const JsonElement item : read_array(field)) {
    if (item.get(strings.emplace_back()) != simdjson::SUCCESS) {
      add_error(field, "must be an array of strings");
      return {};
    }
  }
  return strings;
}

std::vector<std::string_view> FieldReader::list_fields() const {
  std::vector<std::string_view> names;
  for (const Field& field : fields_) names.push_back(field.name);
  return names;
}

bool FieldReader::has_field(std::string_view field) const {
  return std::any_of(fields_.begin(), fields_.end(),
                     [&](const Field& entry) { return entry.name == field; });
}

bool FieldReader::require_field(std::string_view field) {
  if (has_field(field)) return true;
  if (is_object_) add_error(field, "is required");
  return false;
}

void FieldReader::reject_unread_fields() {
  constexpr std::size_t kMaxErrorCount = 20;
  std::size_t error_count = 0;
  for (const Field& field : fields_) {
    if (field.is_read || field.name == "description") continue;
    if (++error_count > kMaxErrorCount) return;
    const std::set names(known_names_.begin(), known_names_.end());
    add_error(field.name,
              names.contains(field.name)
                  ? "appears more than once"
                  : fmt::format("is unknown here; expected one of {}",
                                fmt::join(names, ", ")));
  }
}

void FieldReader::add_error(std::string_view field, std::string reason) {
  if (error_field_ != field) {
    error_field_ = field;
    const auto entry = std::ranges::find(fields_.rbegin(), fields_.rend(),
                                         field, &Field::name);
    error_value_ = entry == fields_.rend() ? "" : format_value(entry->value);
  }
  PlantError error = location_;
  error.field = prefix_ + std::string(field);
  error.reason = std::move(reason);
  error.value = error_value_;
  errors_.add_error(std::move(error));
}

}  // namespace twinwarp::plant
