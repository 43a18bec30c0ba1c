#pragma once

// The values that each kind of sensor accepts.

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "kernel/reading.h"
#include "plant/state/state.h"

namespace twinwarp::plant {

// In the order of Verdict.
inline constexpr std::array<std::string_view, 4> kVerdictNames = {
    "", "pass", "rework", "scrap"};

// Bad quality is valid for every kind.
bool is_valid_value(SensorKind kind, const Value& value);

// Describes the values for which is_valid_value holds.
std::string_view describe_valid_values(SensorKind kind);

// Stands for a body whose tag could not be read. No text has this ID.
inline constexpr PartId kFailedReadId = {.high = 0, .low = 1};

// Also true for an ID that breaks PartId::kSyntax, whose `low` is then a hash.
inline bool is_failed_read(const PartId& id) {
  return id.high == 0 && id.low != 0;
}

// Returns nothing for the value of an empty register.
std::optional<PartId> parse_body_id(const Value& value);

// Whether a table's cell says that there is no body, such as "", "0" or "NULL".
bool is_null_marker(std::string_view text);

// Fails if `id`, which has the syntax of an ID, names no body: it is a null
// marker, or what a reader reports in place of an ID.
absl::Status check_listed_id(std::string_view field, const std::string& id);

// Returns Verdict::kNone if `value` is not a verdict.
Verdict parse_verdict(const Value& value);

}  // namespace twinwarp::plant
