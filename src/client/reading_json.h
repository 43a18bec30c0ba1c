#pragma once

#include <simdjson.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "kernel/reading.h"

namespace twinwarp {

// A reading that refers to its sensor by name.
struct NamedReading {
  bool operator==(const NamedReading&) const = default;

  std::string sensor;
  Time time = 0;
  std::uint32_t sequence = 0;
  Value value;
};

// Returns JSON text for an error message, or its size if it is long.
std::string describe_element(simdjson::dom::element element);

// Returns an error if `text` exceeds Value::kMaxStringSize or is not UTF-8.
absl::StatusOr<Value> convert_string_to_value(std::string_view text);

// Return an error if a double cannot represent `integer` exactly.
absl::StatusOr<Value> convert_integer_to_value(std::int64_t integer);
absl::StatusOr<Value> convert_integer_to_value(std::uint64_t integer);

// Parses a number, boolean, short string or null, which means bad quality.
absl::StatusOr<Value> parse_value_json(simdjson::dom::element element);

// Parses an RFC 3339 string or integer nanoseconds.
absl::StatusOr<Time> parse_time_json(simdjson::dom::element element);

absl::StatusOr<std::uint32_t> parse_sequence_json(
    simdjson::dom::element element);

// Parses {"sensor", "time", "value", "sequence"?}.
absl::StatusOr<NamedReading> parse_reading_json(simdjson::dom::element element);

// Appends `text` as a quoted JSON string. Requires: `text` is UTF-8.
void append_json_string(std::string& output, std::string_view text);

// Appends JSON that parse_value_json converts back to the same bits.
void append_value_json(std::string& output, const Value& value);

// The same for a number. Returns the end of the text.
inline constexpr std::size_t kMaxNumberJsonSize = 32;
char* write_number_json(double number, char* output);

// Appends a JSON object with the time in integer nanoseconds.
void append_reading_json(std::string& output, const NamedReading& reading);

}  // namespace twinwarp
