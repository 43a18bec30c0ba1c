#include "client/reading_json.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/status.h"

namespace twinwarp {
namespace {

using simdjson::dom::element_type;

constexpr std::size_t kMaxQuotedSize = 80;

bool is_exact_as_double(std::uint64_t magnitude) {
  return magnitude == 0 ||
         std::bit_width(magnitude >> std::countr_zero(magnitude)) <=
             std::numeric_limits<double>::digits;
}

template <typename Integer>
absl::StatusOr<Value> convert_integer(Integer integer,
                                      std::uint64_t magnitude) {
  if (!is_exact_as_double(magnitude)) {
    return absl::InvalidArgumentError(fmt::format(
        "value={} cannot be stored exactly as a double; send it as a string",
        integer));
  }
  return Value::from_number(static_cast<double>(integer));
}

}  // namespace

std::string describe_element(simdjson::dom::element element) {
  std::string text = simdjson::minify(element);
  if (text.size() <= kMaxQuotedSize) return text;
  return fmt::format("<{} bytes of JSON>", text.size());
}

absl::StatusOr<Value> convert_string_to_value(std::string_view text) {
  if (text.size() > Value::kMaxStringSize) {
    return absl::InvalidArgumentError(
        fmt::format("value is a string of {} bytes; the limit is {} bytes",
                    text.size(), Value::kMaxStringSize));
  }
  if (!simdjson::validate_utf8(text)) {
    return absl::InvalidArgumentError("value is not valid UTF-8");
  }
  return Value::from_string(text);
}

absl::StatusOr<Value> convert_integer_to_value(std::int64_t integer) {
  const auto bits = static_cast<std::uint64_t>(integer);
  return convert_integer(integer, integer < 0 ? 0 - bits : bits);
}

absl::StatusOr<Value> convert_integer_to_value(std::uint64_t integer) {
  return convert_integer(integer, integer);
}

absl::StatusOr<Value> parse_value_json(simdjson::dom::element element) {
  switch (element.type()) {
    case element_type::DOUBLE:
      return Value::from_number(element.get_double().value_unsafe());
    case element_type::INT64:
      return convert_integer_to_value(element.get_int64().value_unsafe());
    case element_type::UINT64:
      return convert_integer_to_value(element.get_uint64().value_unsafe());
    case element_type::BOOL:
      return Value::from_boolean(element.get_bool().value_unsafe());
    case element_type::STRING:
      return convert_string_to_value(element.get_string().value_unsafe());
    case element_type::NULL_VALUE:
      return Value::from_bad_quality();
    default:
      return absl::InvalidArgumentError(
          fmt::format("value={} must be a number, boolean, string or null",
                      describe_element(element)));
  }
}

absl::StatusOr<Time> parse_time_json(simdjson::dom::element element) {
  if (element.type() == element_type::INT64) {
    return element.get_int64().value_unsafe();
  }
  if (element.is_string() &&
      element.get_string_length().value_unsafe() <= kMaxQuotedSize) {
    return parse_time(element.get_string().value_unsafe());
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is not an RFC 3339 string or integer nanoseconds",
                  describe_element(element)));
}

absl::StatusOr<std::uint32_t> parse_sequence_json(
    simdjson::dom::element element) {
  std::uint64_t sequence = 0;
  if (element.get(sequence) != simdjson::SUCCESS ||
      sequence > std::numeric_limits<std::uint32_t>::max()) {
    return absl::InvalidArgumentError(
        fmt::format("sequence={} must be an integer from 0 to 4294967295",
                    describe_element(element)));
  }
  return static_cast<std::uint32_t>(sequence);
}

namespace {

absl::StatusOr<NamedReading> parse_reading_fields(
    simdjson::dom::element element) {
  simdjson::dom::object fields;
  if (element.get(fields) != simdjson::SUCCESS) {
    return absl::InvalidArgumentError(fmt::format(
        "reading={} must be a JSON object", describe_element(element)));
  }
  NamedReading reading;
  bool has_sensor = false;
  bool has_time = false;
  bool has_value = false;
  std::optional<Time> original_time;
  for (const simdjson::dom::key_value_pair field : fields) {
    if (field.key == "sensor") {
      if (!field.value.is_string()) {
        return absl::InvalidArgumentError(fmt::format(
            "sensor={} must be a string", describe_element(field.value)));
      }
      reading.sensor = field.value.get_string().value_unsafe();
      has_sensor = true;
    } else if (field.key == "time") {
      const absl::StatusOr<Time> time = parse_time_json(field.value);
      if (!time.ok()) {
        return absl::InvalidArgumentError(
            fmt::format("time: {}", std::string(time.status().message())));
      }
      reading.time = *time;
      has_time = true;
    } else if (field.key == "value") {
      TWINWARP_ASSIGN_OR_RETURN(reading.value, parse_value_json(field.value));
      has_value = true;
    } else if (field.key == "sequence") {
      TWINWARP_ASSIGN_OR_RETURN(reading.sequence,
                                parse_sequence_json(field.value));
    } else if (field.key == "original_time") {
      if (const auto time = parse_time_json(field.value); time.ok())
        original_time = *time;
    } else {
      return absl::InvalidArgumentError(fmt::format(
          "unknown field \"{:.80}\"; a reading has the fields sensor, time, "
          "value and sequence",
          field.key));
    }
  }
  // An export has it on all resends.
  if (original_time && reading.value.get_type() != Value::Type::kString) {
    reading.value = reading.value.with_original_time(*original_time);
  }
  if (has_sensor && has_time && has_value) return reading;
  const char* const missing_field = has_time ? "value" : "time";
  return absl::InvalidArgumentError(fmt::format(
      "field \"{}\" is missing", has_sensor ? missing_field : "sensor"));
}

}  // namespace

absl::StatusOr<NamedReading> parse_reading_json(
    simdjson::dom::element element) {
  absl::StatusOr<NamedReading> reading = parse_reading_fields(element);
  simdjson::dom::element sensor;
  if (!reading.ok() && element["sensor"].get(sensor) == simdjson::SUCCESS &&
      sensor.is_string()) {
    reading = absl::InvalidArgumentError(
        fmt::format("sensor {}: {}", describe_element(sensor),
                    std::string(reading.status().message())));
  }
  return reading;
}

void append_json_string(std::string& output, std::string_view text) {
  // Without an early exit, the loop has no branch to mispredict.
  bool needs_escapes = false;
  for (const unsigned char character : text)
    needs_escapes |= character < ' ' || character == '"' || character == '\\';
  if (needs_escapes) {
    output += nlohmann::json(text).dump();
    return;
  }
  output += '"';
  output += text;
  output += '"';
}

char* write_number_json(double number, char* output) {
  // JSON parsers read "-0" as the integer 0, which has no sign.
  if (number == 0 && std::signbit(number))
    return std::copy_n("-0.0", 4, output);
  return fmt::format_to(output, FMT_COMPILE("{}"), number);
}

void append_value_json(std::string& output, const Value& value) {
  switch (value.get_type()) {
    case Value::Type::kNumber: {
      std::array<char, kMaxNumberJsonSize> buffer{};
      output.append(
          buffer.data(),
          write_number_json(value.get_number(), buffer.data()) - buffer.data());
      return;
    }
    case Value::Type::kBoolean:
      output += value.get_number() != 0 ? "true" : "false";
      return;
    case Value::Type::kString:
      append_json_string(output, value.get_string());
      return;
    case Value::Type::kBadQuality:
      output += "null";
      return;
  }
}

void append_reading_json(std::string& output, const NamedReading& reading) {
  output += R"({"sensor":)";
  append_json_string(output, reading.sensor);
  output += R"(,"time":)";
  output += fmt::format_int(reading.time).c_str();
  output += R"(,"value":)";
  append_value_json(output, reading.value);
  if (reading.sequence != 0) {
    output += R"(,"sequence":)";
    output += fmt::format_int(reading.sequence).c_str();
  }
  if (const std::optional<Time> time = reading.value.get_original_time()) {
    output += R"(,"original_time":)";
    output += fmt::format_int(*time).c_str();
  }
  output += '}';
}

}  // namespace twinwarp
