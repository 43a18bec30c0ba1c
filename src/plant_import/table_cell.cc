#include "plant_import/table_cell.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "plant/definition/distribution.h"

namespace twinwarp {
namespace {

using Json = nlohmann::ordered_json;
// The numerator and denominator that convert each allowed unit.
using UnitRatios = std::map<std::string_view, std::pair<double, double>>;

constexpr std::array<std::string_view, 7> kDayNames = {
    "monday", "tuesday",  "wednesday", "thursday",
    "friday", "saturday", "sunday"};

absl::Status create_error(std::string_view cell, std::string_view expected) {
  return absl::InvalidArgumentError(
      fmt::format("\"{:.80}\" is not {}", cell, expected));
}

std::vector<std::string> split_list(std::string_view cell,
                                    const char* separators) {
  std::vector<std::string> items = absl::StrSplit(
      std::string(cell), absl::ByAnyChar(separators), absl::SkipWhitespace());
  for (std::string& item : items) absl::StripAsciiWhitespace(&item);
  return items;
}

struct Quantity {
  std::string number;
  std::string unit;
};

// Splits "1,5 min" into its number and its unit, which may be empty.
Quantity split_quantity(std::string_view cell, std::string_view default_unit) {
  std::size_t size = cell.find_last_of("0123456789") + 1;
  // A trailing minus, or the parenthesis of a negative number.
  if (cell.substr(size) == "-" || cell.substr(size) == ")") ++size;
  const std::string unit = normalize_name(cell.substr(size));
  return {std::string(cell.substr(0, size)),
          unit.empty() ? normalize_name(default_unit) : unit};
}

absl::StatusOr<double> parse_number(std::string_view text,
                                    const CellFormat& format) {
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<std::string> normalized,
                            format.numbers.normalize_number(text));
  double number = 0;
  if (!normalized || !absl::SimpleAtod(*normalized, &number)) {
    return create_error(text, "a number");
  }
  return number;
}

absl::StatusOr<double> parse_quantity(std::string_view cell,
                                      std::string_view default_unit,
                                      const UnitRatios& units,
                                      std::string_view expected,
                                      const CellFormat& format) {
  const Quantity quantity = split_quantity(cell, default_unit);
  const auto ratio = units.find(quantity.unit);
  if (quantity.number.empty() || ratio == units.end()) {
    const bool has_no_unit = quantity.number == cell && !default_unit.empty();
    return create_error(has_no_unit ? fmt::format("{} {}", cell, default_unit)
                                    : std::string(cell),
                        expected);
  }
  TWINWARP_ASSIGN_OR_RETURN(const double number,
                            parse_number(quantity.number, format));
  return number * ratio->second.first / ratio->second.second;
}

absl::StatusOr<double> parse_fraction(std::string_view cell,
                                      std::string_view unit,
                                      const CellFormat& format) {
  static const UnitRatios kUnits = {{"", {1, 1}}, {"%", {1, 100}}};
  return parse_quantity(cell, unit, kUnits, "a number or a percentage", format);
}

absl::StatusOr<double> parse_length(std::string_view cell,
                                    std::string_view unit,
                                    const CellFormat& format) {
  static const UnitRatios kUnits = {{"", {1, 1}},
                                    {"m", {1, 1}},
                                    {"cm", {1, 100}},
                                    {"mm", {1, 1000}},
                                    {"ft", {3048, 10000}}};
  return parse_quantity(cell, unit, kUnits, "a length in m, cm, mm or ft",
                        format);
}

absl::StatusOr<double> parse_speed(std::string_view cell, std::string_view unit,
                                   const CellFormat& format) {
  static const UnitRatios kUnits = {
      {"", {1, 1}}, {"m/s", {1, 1}}, {"m/min", {1, 60}}, {"km/h", {10, 36}}};
  return parse_quantity(cell, unit, kUnits, "a speed in m/s, m/min or km/h",
                        format);
}

// "5 400" and "86 400" have a thousands separator, but "90 120" may be a range.
bool has_several_numbers(const std::string& cell) {
  static const RE2 kInvalidGroup(R"(\d{4} +\d|\d +(\d\d?(\D|$)|\d{4}))");
  static const RE2 kTwoGroups(R"((?:^|[^\d ]) *(\d{2,3}) +([1-9]\d\d))");
  constexpr int kMaxRangeRatio = 20;
  if (RE2::PartialMatch(cell, kInvalidGroup)) return true;
  int first = 0;
  int second = 0;
  if (!RE2::PartialMatch(cell, kTwoGroups, &first, &second)) return false;
  const bool is_whole_hours = (first * 1000 + second) % (kHour / kSecond) == 0;
  return first < second && second <= kMaxRangeRatio * first && !is_whole_hours;
}

absl::StatusOr<double> parse_seconds(std::string_view cell,
                                     std::string_view unit,
                                     const CellFormat& format) {
  static const UnitRatios kUnits = {{"ms", {1, 1000}},
                                    {"s", {1, 1}},
                                    {"sec", {1, 1}},
                                    {"second", {1, 1}},
                                    {"seconds", {1, 1}},
                                    {"m", {60, 1}},
                                    {"min", {60, 1}},
                                    {"minute", {60, 1}},
                                    {"minutes", {60, 1}},
                                    {"h", {3600, 1}},
                                    {"hr", {3600, 1}},
                                    {"hour", {3600, 1}},
                                    {"hours", {3600, 1}},
                                    {"d", {86400, 1}},
                                    {"day", {86400, 1}},
                                    {"days", {86400, 1}},
                                    {"secs", {1, 1}},
                                    {"mins", {60, 1}},
                                    {"hrs", {3600, 1}},
                                    {"msec", {1, 1000}},
                                    {"msecs", {1, 1000}},
                                    {"millisecond", {1, 1000}},
                                    {"milliseconds", {1, 1000}}};
  static const RE2 kClockPattern(R"((\d{1,6}):([0-5]\d):([0-5]\d(?:\.\d+)?))");
  static const RE2 kDescendingUnits(
      R"(0|(\d+ *d *)?(\d+ *h *)?(\d+ *m *)?(\d+ *s *)?)"
      R"((\d+ *ms *)?(\d+ *us *)?(\d+ *ns)?)");
  if (has_several_numbers(std::string(cell))) {
    return create_error(cell,
                        "one duration; remove the space, or name a "
                        "distribution such as uniform");
  }
  const std::string text = absl::StrReplaceAll(std::string(cell), {{" ", ""}});
  // This keeps "1h30m" and "0" as the plant file reads them.
  if (const auto duration = parse_duration(text);
      duration.ok() && RE2::FullMatch(std::string(cell), kDescendingUnits)) {
    return static_cast<double>(*duration) / kSecond;
  }
  double hours = 0;
  double minutes = 0;
  double seconds = 0;
  if (RE2::FullMatch(absl::StrReplaceAll(text, {{",", "."}}), kClockPattern,
                     &hours, &minutes, &seconds)) {
    return (hours * 60 + minutes) * 60 + seconds;
  }
  constexpr std::string_view kExpected =
      "a duration such as 55s, 1.5 min or 0:00:55; a unit may also be in the "
      "header, as in \"cycle time (s)\"";
  if (text.find(':') != std::string::npos) return create_error(cell, kExpected);
  return parse_quantity(cell, unit, kUnits, kExpected, format);
}

absl::StatusOr<std::string> convert_duration(std::string_view cell,
                                             std::string_view unit,
                                             const CellFormat& format) {
  constexpr double kMaxSeconds = 1e9;
  TWINWARP_ASSIGN_OR_RETURN(const double seconds,
                            parse_seconds(cell, unit, format));
  if (seconds < 0 || seconds > kMaxSeconds) {
    return create_error(cell, "a duration from 0s to 10 years");
  }
  return format_duration(std::llround(seconds * kSecond));
}

// In "normal 5 1 min", the last unit may apply to each of the `durations`.
absl::Status check_trailing_unit(const std::vector<std::string>& durations,
                                 std::string_view unit,
                                 const CellFormat& format) {
  for (const std::string& duration : durations) {
    const std::string last_unit = split_quantity(durations.back(), unit).unit;
    if (parse_seconds(duration, last_unit, format) !=
        parse_seconds(duration, unit, format)) {
      return absl::InvalidArgumentError(fmt::format(
          "\"{:.80}\" may be in {} or in {}; give each argument a unit",
          duration, unit, last_unit));
    }
  }
  return absl::OkStatus();
}

// Accepts "uniform 50s 60s" and "Uniform(50 s; 60 s)".
absl::StatusOr<std::string> convert_distribution(std::string_view cell,
                                                 std::string_view unit,
                                                 const CellFormat& format) {
  static const RE2 kName(R"(([A-Za-z]+)[ (]+)");
  static const RE2 kArgument(
      R"((\d+(?:[.,:]\d+)*(?: ?[A-Za-z]\w*)?)(?:[ ,;)]+|$))");
  static const RE2 kOtherSeparator(R"(;|[^, ] +\d)");
  re2::StringPiece rest(cell.data(), cell.size());
  std::string result;
  if (!RE2::Consume(&rest, kName, &result)) {
    return convert_duration(cell, unit, format);
  }
  absl::AsciiStrToLower(&result);
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<std::string_view> names,
                            plant::list_distribution_arguments(result));
  const std::string expected =
      fmt::format("\"{} {}\"", result, fmt::join(names, " "));
  // In "uniform(48,54)" a comma can only separate the arguments.
  std::string arguments(rest.data(), rest.size());
  if (split_list(arguments, ",").size() == names.size() &&
      !RE2::PartialMatch(arguments, kOtherSeparator)) {
    absl::StrReplaceAll({{",", ";"}}, &arguments);
  }
  rest = arguments;
  std::vector<std::string> durations;
  for (const std::string_view name : names) {
    std::string argument;
    if (!RE2::Consume(&rest, kArgument, &argument))
      return create_error(cell, expected);
    absl::StripAsciiWhitespace(&argument);
    if (name == "shape") {
      TWINWARP_ASSIGN_OR_RETURN(const double shape,
                                parse_number(argument, format));
      result += fmt::format(" {}", shape);
    } else {
      durations.push_back(argument);
      TWINWARP_ASSIGN_OR_RETURN(argument,
                                convert_duration(argument, unit, format));
      result += ' ' + argument;
    }
  }
  if (!rest.empty()) return create_error(cell, expected);
  TWINWARP_RETURN_IF_ERROR(check_trailing_unit(durations, unit, format));
  return result;
}

absl::StatusOr<bool> parse_boolean(std::string_view cell) {
  const std::string name = normalize_name(cell);
  bool value = name == "x";
  if (value || absl::SimpleAtob(name, &value)) return value;
  return create_error(cell, "yes, no, true, false, 1, 0 or x");
}

absl::StatusOr<Json> convert_map(std::string_view cell, CellType type,
                                 const CellFormat& format) {
  // A comma directly between digits is part of a number.
  static const RE2 kComma(R"(,(\D))");
  std::string text(cell);
  RE2::GlobalReplace(&text, kComma, R"(;\1)");
  Json map = Json::object();
  for (const std::string& item : split_list(text, ";|\r\n")) {
    const std::vector<std::string> pair = split_list(item, "=");
    if (pair.size() != 2 || map.contains(pair[0])) {
      return create_error(cell, "a list such as a=1; b=2 with distinct names");
    }
    if (type == CellType::kRoutes) {
      map[pair[0]] = pair[1];
    } else {
      TWINWARP_ASSIGN_OR_RETURN(map[pair[0]],
                                parse_fraction(pair[1], "", format));
      if (map[pair[0]] > 1 && !pair[1].ends_with('%') &&
          cell.find('%') != std::string_view::npos) {
        return create_error(cell, "a list with % after each weight or none");
      }
    }
  }
  return map;
}

absl::StatusOr<std::string> convert_time_of_day(std::string_view cell) {
  if (cell == "24:00" || cell == "24:00:00") return "24:00";
  static const RE2 kNonzeroOffset(R"([+-][0:]*[1-9])");
  if (RE2::PartialMatch(std::string(cell), kNonzeroOffset)) {
    return create_error(cell, "a time of day without an offset, such as 06:00");
  }
  const absl::StatusOr<Time> time = parse_csv_time(
      fmt::format("1970-01-01 {}", cell), {.zone = absl::UTCTimeZone()});
  if (!time.ok() || *time < 0 || *time >= 24 * kHour || *time % kMinute != 0) {
    return create_error(cell, "a time of day such as 06:00 or 2:30 PM");
  }
  return fmt::format("{:02}:{:02}", *time / kHour, *time % kHour / kMinute);
}

std::size_t find_day(const std::string& text) {
  const std::string prefix = absl::AsciiStrToLower(text);
  return std::ranges::find_if(kDayNames,
                              [&](std::string_view name) {
                                return prefix.size() > 1 &&
                                       name.starts_with(prefix);
                              }) -
         kDayNames.begin();
}

absl::StatusOr<Json> convert_days(std::string_view cell) {
  const std::string text = absl::StrReplaceAll(
      std::string(cell),
      {{"\u2013", "-"}, {" \u2013 ", "-"}, {" - ", "-"}, {" to ", "-"}});
  Json days = Json::array();
  for (const std::string& item : split_list(text, ",;|/ \r\n")) {
    const std::size_t dash = item.find('-');
    std::size_t day = find_day(item.substr(0, dash));
    const std::size_t last =
        dash == std::string::npos ? day : find_day(item.substr(dash + 1));
    if (std::max(day, last) == kDayNames.size()) {
      return create_error(cell, "a list of days such as Mon-Fri, Sun");
    }
    for (;; day = (day + 1) % kDayNames.size()) {
      days.push_back(kDayNames[day].substr(0, 3));
      if (day == last) break;
    }
  }
  return days;
}

absl::StatusOr<std::string> convert_date(std::string_view cell,
                                         TimeFormat format) {
  format.zone = absl::UTCTimeZone();
  format.unit = "excel";
  // The date counts as written, not as it is in UTC.
  static const RE2 kOffset(R"((:\d\d[^+-]*)[+-]\d\d.*)");
  std::string text(cell);
  RE2::Replace(&text, kOffset, R"(\1)");
  TWINWARP_ASSIGN_OR_RETURN(const Time time, parse_csv_time(text, format));
  if (time < 0) return create_error(cell, "a date from 1970");
  return format_time(time).substr(0, std::string_view("YYYY-MM-DD").size());
}

template <typename Result>
absl::StatusOr<Json> convert_to_json(absl::StatusOr<Result> result) {
  TWINWARP_RETURN_IF_ERROR(result.status());
  return Json(*std::move(result));
}

absl::StatusOr<Json> convert_number(absl::StatusOr<double> number) {
  constexpr double kMaxInteger = 1e15;
  if (number.ok() && std::abs(*number) < kMaxInteger &&
      *number == std::floor(*number)) {
    return Json(std::llround(*number));
  }
  return convert_to_json(std::move(number));
}

}  // namespace

void CellFormat::add_sample(std::string_view cell, CellType type) {
  if (type == CellType::kDate) infer_date_order(cell, dates);
  if (is_quantity(type)) {
    numbers.add_sample(split_quantity(cell, "").number);
  }
}

bool is_blank_cell(std::string_view cell) {
  return cell.empty() || cell == "-" || cell == "\u2013" || cell == "\u2014" ||
         cell == "n/a" || cell == "N/A";
}

absl::StatusOr<Json> convert_cell(std::string_view cell, CellType type,
                                  std::string_view unit,
                                  const CellFormat& format) {
  switch (type) {
    case CellType::kText:
      break;
    case CellType::kKeyword:
      return Json(
          absl::StrReplaceAll(normalize_name(cell), {{"colour", "color"}}));
    case CellType::kBoolean:
      return convert_to_json(parse_boolean(cell));
    case CellType::kNumber:
      return convert_number(parse_number(cell, format));
    case CellType::kFraction:
      return convert_number(parse_fraction(cell, unit, format));
    case CellType::kMeters:
      return convert_number(parse_length(cell, unit, format));
    case CellType::kMetersPerSecond:
      return convert_number(parse_speed(cell, unit, format));
    case CellType::kDuration:
      return convert_to_json(convert_distribution(cell, unit, format));
    case CellType::kNames:
      return Json(split_list(cell, ",;|\r\n"));
    case CellType::kWeights:
    case CellType::kRoutes:
      return convert_map(cell, type, format);
    case CellType::kTimeOfDay:
      return convert_to_json(convert_time_of_day(cell));
    case CellType::kDays:
      return convert_days(cell);
    case CellType::kDate:
      return convert_to_json(convert_date(cell, format.dates));
  }
  return Json(cell);
}

}  // namespace twinwarp
