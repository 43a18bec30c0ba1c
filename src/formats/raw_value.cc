#include "formats/raw_value.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <string>

#include "absl/strings/ascii.h"
#include "base/status.h"
#include "client/reading_json.h"
#include "formats/csv/body_table.h"
#include "formats/parse_number.h"
#include "formats/quality.h"
#include "formats/series/field_names.h"
#include "plant/definition/sensor_values.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using plant::SensorKind;

// What historians and spreadsheets print in place of a value.
constexpr auto kMissingValueNames = std::to_array<std::string_view>(
    {"badinput",  "i/otimeout",  "commfail",   "nodata",     "noresult",
     "shutdown",  "ptcreated",   "scanoff",    "calcfailed", "intfshut",
     "configure", "notconnect",  "outofserv",  "overrange",  "underrange",
     "null",      "unavailable", "(null)",     "nan",        "n/a",
     "na",        "#n/a",        "#value!",    "#div/0!",    "#num!",
     "#ref!",     "#nv",         "#wert!",     "none",       "\\n",
     "inf",       "infinity",    "arcoffline", "nosample",   "bad"});
constexpr auto kTrueNames =
    std::to_array<std::string_view>({"true", "on", "yes", "wahr", "vrai",
                                     "verdadero", "vero", "ein", "ja", "y"});
constexpr auto kFalseNames = std::to_array<std::string_view>(
    {"false", "off", "no", "falsch", "faux", "falso", "aus", "nein", "n"});

constexpr auto kRunningNames =
    std::to_array<std::string_view>({"running", "run", "active"});
constexpr auto kStoppedNames =
    std::to_array<std::string_view>({"stopped", "stop", "inactive"});
constexpr auto kFaultNames =
    std::to_array<std::string_view>({"fault", "faulted", "alarm", "active"});
constexpr auto kNoFaultNames = std::to_array<std::string_view>(
    {"ok", "normal", "nofault", "cleared", "inactive"});

std::optional<bool> parse_boolean_name(const std::string& name,
                                       std::optional<SensorKind> kind) {
  const bool is_running = kind == SensorKind::kRunning;
  const bool is_fault = kind == SensorKind::kFault;
  if (contains_name(kTrueNames, name) ||
      (is_running && contains_name(kRunningNames, name)) ||
      (is_fault && contains_name(kFaultNames, name))) {
    return true;
  }
  if (contains_name(kFalseNames, name) ||
      (is_running && contains_name(kStoppedNames, name)) ||
      (is_fault && contains_name(kNoFaultNames, name))) {
    return false;
  }
  return std::nullopt;
}

// `text` has groups of three digits. Only points are valid within an ID.
absl::StatusOr<Value> convert_grouped_id(std::string_view text,
                                         const NumberFormat& numbers) {
  if (text.find_first_not_of("0123456789.") == std::string_view::npos) {
    if (numbers.normalize_number("1.234").value_or("") == "1.234")
      return convert_string_to_value(text);
    if (!numbers.is_declared()) {
      return absl::InvalidArgumentError(fmt::format(
          "value=\"{:.60}\" may be an ID with points or have thousands "
          "separators; give --decimal-separator",
          text));
    }
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<std::string> number,
                            numbers.normalize_number(text));
  return convert_string_to_value(number ? remove_zero_fraction(*number) : text);
}

absl::StatusOr<Value> convert_body_id(std::string_view text,
                                      const NumberFormat& numbers) {
  static const RE2 kRoundedPattern(R"(\d([.,]\d+)?[Ee]\+\d+|\d{16,}[.,]0+)");
  static const RE2 kGroupedPattern(
      R"([1-9]\d{0,2}([.,' \x{a0}\x{202f}]\d{3})+([.,]0+)?)");
  const re2::StringPiece piece(text.data(), text.size());
  if (RE2::FullMatch(piece, kRoundedPattern)) {
    return absl::InvalidArgumentError(fmt::format(
        "value=\"{:.60}\" is an ID that a spreadsheet has rounded; export it "
        "as text",
        text));
  }
  if (RE2::FullMatch(piece, kGroupedPattern))
    return convert_grouped_id(text, numbers);
  return convert_string_to_value(remove_zero_fraction(text));
}

// Returns nothing for an implicit sensor, such as that of a parameter.
std::optional<SensorKind> find_kind(const plant::PlantDefinition& plant,
                                    SensorIndex sensor) {
  if (sensor >= plant.sensors.size()) return std::nullopt;
  return plant.sensors[sensor].kind;
}

// `text` is a result of NumberFormat::normalize_number.
absl::StatusOr<Value> convert_number_text(std::string_view text) {
  if (const auto integer = parse_exact_number<std::uint64_t>(text)) {
    return convert_integer_to_value(*integer);
  }
  if (const auto integer = parse_exact_number<std::int64_t>(text);
      integer && *integer != 0) {
    return convert_integer_to_value(*integer);
  }
  return Value::from_number(parse_exact_number<double>(text).value_or(0));
}

absl::StatusOr<Value> convert_text(std::string_view text,
                                   std::optional<SensorKind> kind,
                                   const NumberFormat& numbers) {
  const bool is_id = kind == SensorKind::kBodyId;
  if (!is_id) {
    TWINWARP_ASSIGN_OR_RETURN(const std::optional<std::string> number,
                              numbers.normalize_number(text));
    if (number) return convert_number_text(*number);
  }
  // "none" is a value of the parameter "calendar".
  if (!kind) return convert_string_to_value(text);
  const std::string name = canonicalize_name(text);
  if (is_id && contains_name(kMissingValueNames, name) &&
      name != "unavailable") {
    // An empty register is a good reading, unlike an offline device.
    absl::StatusOr<Value> value = convert_string_to_value(text);
    if (value.ok() && !plant::parse_body_id(*value)) return value;
  }
  if (kind == SensorKind::kFault && name == "none") {
    return absl::InvalidArgumentError(fmt::format(
        "value=\"{:.60}\" may mean no fault or no value; write 0 or null",
        text));
  }
  // The PI System prints an error as "[-11059] No Good Data For Calculation".
  if (contains_name(kMissingValueNames, name) || text.starts_with("[-")) {
    // A bad part is not a bad measurement.
    if (kind != SensorKind::kVerdict || name != "bad") {
      return Value::from_bad_quality();
    }
  }
  if (is_id) return convert_body_id(text, numbers);
  if (const std::optional<bool> boolean = parse_boolean_name(name, kind)) {
    return Value::from_boolean(*boolean);
  }
  if (kind != SensorKind::kVerdict &&
      (name.empty() || parse_quality_name(text) == false)) {
    return Value::from_bad_quality();
  }
  return convert_string_to_value(text);
}

template <typename Integer>
absl::StatusOr<Value> convert_integer(Integer integer,
                                      std::optional<SensorKind> kind) {
  absl::StatusOr<Value> value = convert_integer_to_value(integer);
  if (value.ok() || kind != SensorKind::kBodyId) return value;
  return convert_string_to_value(std::to_string(integer));
}

absl::StatusOr<Value> convert_alternative(const RawValue& raw,
                                          std::optional<SensorKind> kind,
                                          const NumberFormat& numbers) {
  if (const auto* const text = std::get_if<std::string_view>(&raw)) {
    return convert_text(*text, kind, numbers);
  }
  if (const auto* const integer = std::get_if<std::int64_t>(&raw)) {
    return convert_integer(*integer, kind);
  }
  if (const auto* const integer = std::get_if<std::uint64_t>(&raw)) {
    return convert_integer(*integer, kind);
  }
  return std::get<Value>(raw);
}

bool is_bit_kind(std::optional<SensorKind> kind) {
  return kind == SensorKind::kFault || kind == SensorKind::kRunning ||
         kind == SensorKind::kPresence || kind == SensorKind::kCycleComplete;
}

}  // namespace

absl::StatusOr<Value> convert_raw_value(const plant::PlantDefinition& plant,
                                        SensorIndex sensor, const RawValue& raw,
                                        const NumberFormat& numbers) {
  const std::optional<SensorKind> kind = find_kind(plant, sensor);
  TWINWARP_ASSIGN_OR_RETURN(const Value value,
                            convert_alternative(raw, kind, numbers));
  if (value.get_type() == Value::Type::kNumber) {
    if (!std::isfinite(value.get_number())) return Value::from_bad_quality();
    // OPC DA, Visual Basic and WinCC write true as -1.
    if (value.get_number() == -1 && is_bit_kind(kind)) {
      return Value::from_boolean(true);
    }
  }
  TWINWARP_RETURN_IF_ERROR(plant::validate_value(plant, sensor, value));
  return value;
}

std::optional<TextWithUnit> split_unit(const plant::PlantDefinition& plant,
                                       SensorIndex sensor,
                                       const RawValue& raw) {
  // Without a space, a letter may be a multiplier or part of an ID.
  static const RE2 kPattern(
      R"((.*\d)(?:[ \x{A0}]([\pL%\x{B0}][^\s]{0,7})|(%|\x{B0}[CF]?)))");
  const auto* const text = std::get_if<std::string_view>(&raw);
  // Most text is a number, which ends with a digit and has no space.
  if (text == nullptr || text->empty() ||
      find_kind(plant, sensor) != SensorKind::kAnalog ||
      (absl::ascii_isdigit(text->back()) &&
       text->find(' ') == std::string_view::npos)) {
    return std::nullopt;
  }
  re2::StringPiece number;
  re2::StringPiece spaced_unit;
  re2::StringPiece symbol;
  if (!RE2::FullMatch(re2::StringPiece(text->data(), text->size()), kPattern,
                      &number, &spaced_unit, &symbol)) {
    return std::nullopt;
  }
  const re2::StringPiece unit = symbol.empty() ? spaced_unit : symbol;
  const TextWithUnit result{{number.data(), number.size()},
                            {unit.data(), unit.size()}};
  static const RE2 kErrorName(
      R"((?i)(err(or|eur)?|time-?out|fault|fail(ed|ure)?|offline|)"
      R"(invalid|unknown|missing|lost|overflow|fehler|st\x{F6}rung|)"
      R"(ung\x{FC}ltig|nan|null|n/a|none|nodata|commfail|shutdown)\PL*)");
  if (parse_quality_name(result.unit) || RE2::FullMatch(unit, kErrorName))
    return std::nullopt;
  return result;
}

bool is_fault_name(std::string_view text) {
  return contains_name(kFaultNames, canonicalize_name(text));
}

bool is_event_sensor(const plant::PlantDefinition& plant, SensorIndex sensor) {
  const std::optional<SensorKind> kind = find_kind(plant, sensor);
  return kind == SensorKind::kCycleComplete || kind == SensorKind::kBodyId ||
         kind == SensorKind::kVerdict;
}

}  // namespace twinwarp
