#include "plant/definition/sensor_values.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <string>

#include "absl/strings/ascii.h"
#include "plant/definition/field_error.h"
#include "plant/definition/names.h"

namespace twinwarp::plant {
namespace {

// What tag readers report in place of an ID, in lower case and without "-_ ".
constexpr std::array<std::string_view, 6> kEmptyTags = {
    "notag", "unknown", "unavailable", "none", "null", "n/a"};
constexpr std::array<std::string_view, 4> kFailedReadTags = {
    "noread", "error", "readerror", "badread"};

bool is_numeric(const Value& value) {
  return value.get_type() == Value::Type::kNumber ||
         value.get_type() == Value::Type::kBoolean;
}

bool is_natural_number(const Value& value, double limit = 0x1p53) {
  if (!is_numeric(value)) return false;
  const double number = value.get_number();
  return number >= 0 && number <= limit && number == std::floor(number);
}

std::string convert_to_lower_case(std::string_view text) {
  return absl::AsciiStrToLower(convert_to_absl(text));
}

std::string normalize_tag(std::string_view text) {
  std::string normalized = convert_to_lower_case(text);
  std::erase_if(normalized, [](char letter) {
    return letter == '-' || letter == '_' || letter == ' ';
  });
  return normalized;
}

// PLCs pad with spaces or NUL, and scanners frame an ID with STX and ETX.
std::string strip_padding(std::string_view text) {
  const auto is_padding = [](char letter) {
    return letter == ' ' || absl::ascii_iscntrl(letter);
  };
  while (!text.empty() && is_padding(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_padding(text.back())) text.remove_suffix(1);
  return std::string(text);
}

}  // namespace

bool is_valid_value(SensorKind kind, const Value& value) {
  if (value.get_type() == Value::Type::kBadQuality) return true;
  switch (kind) {
    case SensorKind::kAnalog:
    case SensorKind::kAgvPosition:
      return is_numeric(value) && std::isfinite(value.get_number());
    case SensorKind::kRunning:
    case SensorKind::kCycleComplete:
    case SensorKind::kPresence:
      return is_natural_number(value, 1);
    case SensorKind::kCounter:
      return is_numeric(value) && is_natural_number(Value::from_number(
                                      std::abs(value.get_number())));
    case SensorKind::kBodyId:
      return value.get_type() == Value::Type::kString ||
             (value.get_type() == Value::Type::kNumber &&
              is_natural_number(value));
    case SensorKind::kVerdict:
      return parse_verdict(value) != Verdict::kNone;
    default:
      return is_natural_number(value);
  }
}

std::string_view describe_valid_values(SensorKind kind) {
  switch (kind) {
    case SensorKind::kAnalog:
    case SensorKind::kAgvPosition:
      return "a finite number";
    case SensorKind::kRunning:
    case SensorKind::kCycleComplete:
    case SensorKind::kPresence:
      return "0, 1, false or true";
    case SensorKind::kFault:
      return "0 or false for no fault, or true or a positive integer";
    case SensorKind::kCounter:
      return "an integer";
    case SensorKind::kBodyId:
      return "a string or a non-negative integer";
    case SensorKind::kVerdict:
      return R"("pass", "rework", "scrap", 1 or true (pass), 0 or false (rework))";
    default:
      return "a non-negative integer";
  }
}

std::optional<PartId> parse_body_id(const Value& value) {
  const std::string text =
      value.get_type() == Value::Type::kString
          ? strip_padding(value.get_string())
          : std::to_string(static_cast<std::uint64_t>(value.get_number()));
  const std::string normalized = normalize_tag(text);
  if (normalized.find_first_not_of('0') == std::string::npos ||
      find_name<std::size_t>(kEmptyTags, normalized)) {
    return std::nullopt;
  }
  if (find_name<std::size_t>(kFailedReadTags, normalized)) return kFailedReadId;
  if (const auto id = PartId::parse_text(text)) return id;
  const auto is_prefix = [&](std::string_view tag) {
    return normalized.starts_with(tag);
  };
  if (std::ranges::none_of(text, absl::ascii_isdigit) ||
      std::ranges::any_of(kFailedReadTags, is_prefix))
    return kFailedReadId;
  // The next body's ID must differ from this one, although neither is usable.
  return PartId{.high = 0, .low = XXH3_64bits(text.data(), text.size()) | 2U};
}

bool is_null_marker(std::string_view text) {
  constexpr std::array<std::string_view, 10> kMarkers = {
      "none", "null", "nil", "nan",   "na",
      "n/a",  "<na>", "\\n", "empty", "leer"};
  const std::string normalized = normalize_tag(text);
  return normalized.find_first_not_of('0') == std::string::npos ||
         find_name<std::size_t>(kMarkers, normalized);
}

absl::Status check_listed_id(std::string_view field, const std::string& id) {
  if (!is_null_marker(id) &&
      parse_body_id(Value::from_string(id)) == PartId::parse_text(id)) {
    return absl::OkStatus();
  }
  return create_field_error(
      field, id,
      "is what a reader reports for a failed read or an empty register");
}

Verdict parse_verdict(const Value& value) {
  if (value.get_type() == Value::Type::kString) {
    return find_name<Verdict>(kVerdictNames,
                              convert_to_lower_case(value.get_string()))
        .value_or(Verdict::kNone);
  }
  if (!is_natural_number(value, 1)) return Verdict::kNone;
  return value.get_number() != 0 ? Verdict::kPass : Verdict::kRework;
}

}  // namespace twinwarp::plant
