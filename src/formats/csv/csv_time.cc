#include "formats/csv/csv_time.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "base/status.h"

namespace twinwarp {
namespace {

constexpr std::array<std::string_view, 12> kMonthNames = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};

// The groups of a date and time; those that are absent are empty.
struct TimeFields {
  std::string first, separator, second, third;
  std::string hour, minute, seconds, fraction, meridiem;
  std::string zone, offset_sign, offset_hours, offset_minutes;
};

// Splits "YYYY-MM-DD HH:MM:SS[.F][Z]", with a space or T, ten times faster than
// the pattern of split_time.
std::optional<TimeFields> split_iso_time(std::string_view cell) {
  constexpr std::string_view kLayout = "0000-00-00T00:00:00.000000000";
  constexpr std::size_t kSecondsEnd = 19;
  const bool is_utc = cell.ends_with('Z');
  if (is_utc) cell.remove_suffix(1);
  const auto matches_layout = [](char character, char expected) {
    return expected == '0'
               ? absl::ascii_isdigit(character)
               : character == expected || (expected == 'T' && character == ' ');
  };
  if (cell.size() < kSecondsEnd || cell.ends_with('.') ||
      !std::ranges::equal(cell, kLayout.substr(0, cell.size()),
                          matches_layout)) {
    return std::nullopt;
  }
  const auto get_text = [&](std::size_t offset, std::size_t size) {
    return std::string(cell.substr(std::min(offset, cell.size()), size));
  };
  return TimeFields{get_text(0, 4),
                    "-",
                    get_text(5, 2),
                    get_text(8, 2),
                    get_text(11, 2),
                    get_text(14, 2),
                    get_text(17, 2),
                    get_text(kSecondsEnd + 1, 9),
                    "",
                    is_utc ? "Z" : ""};
}

std::optional<TimeFields> split_time(std::string_view cell) {
  if (std::optional<TimeFields> fields = split_iso_time(cell)) return fields;
  // Go and Java print the name of the zone after the offset.
  static const RE2 kPattern(
      R"((?i)(\d{1,4}|[a-z]{3,9})([-/. ])(\d{1,2}|[a-z]{3,9}),?[-/. ](\d{1,4}))"
      R"((?:(?:[-T_]|,? +)(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?)"
      R"( *([AP]M)? *(Z|UTC|GMT)?(?:([+-])(\d\d)(?::?(\d\d))?)"
      R"((?: [A-Z]{3,4}|\[[\w/-]+\])?)?)?)");
  static const RE2 kBasicIsoPattern(
      R"((\d{4})()(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d)(?:[.,](\d{1,9}))?())"
      R"((?:(Z)|([+-])(\d\d)(\d\d)?)?)");
  TimeFields fields;
  for (const RE2* const pattern : {&kPattern, &kBasicIsoPattern}) {
    if (RE2::FullMatch(re2::StringPiece(cell.data(), cell.size()), *pattern,
                       &fields.first, &fields.separator, &fields.second,
                       &fields.third, &fields.hour, &fields.minute,
                       &fields.seconds, &fields.fraction, &fields.meridiem,
                       &fields.zone, &fields.offset_sign, &fields.offset_hours,
                       &fields.offset_minutes)) {
      return fields;
    }
  }
  return std::nullopt;
}

// Returns 0 unless `text` is digits.
int parse_digits(const std::string& text) {
  int number = 0;
  return absl::SimpleAtoi(text, &number) ? number : 0;
}

int parse_month(const std::string& text) {
  if (absl::ascii_isdigit(text[0])) return parse_digits(text);
  const std::string prefix = absl::AsciiStrToLower(text);
  for (int index = 0; index < 12; ++index) {
    if (kMonthNames[index].starts_with(prefix)) return index + 1;
  }
  return 0;
}

bool starts_with_day_and_month(const TimeFields& fields) {
  return fields.first.size() <= 2 && absl::ascii_isdigit(fields.second[0]);
}

bool needs_date_order(const TimeFields& fields) {
  return starts_with_day_and_month(fields) && fields.separator != ".";
}

absl::Status create_time_error(std::string_view cell, std::string_view reason) {
  return absl::InvalidArgumentError(
      fmt::format("time \"{:.60}\" {}", cell, reason));
}

absl::Status create_option_error(std::string_view cell,
                                 std::string_view reason) {
  return absl::FailedPreconditionError(
      create_time_error(cell, reason).message());
}

absl::StatusOr<absl::CivilSecond> convert_to_civil(const TimeFields& fields,
                                                   std::string_view cell,
                                                   const TimeFormat& format) {
  const bool is_year_first =
      (fields.first.size() == 4 ||
       (format.date_order == "ymd" && fields.third.size() <= 2)) &&
      absl::ascii_isdigit(fields.first[0]);
  if (needs_date_order(fields) && format.date_order.empty() &&
      parse_digits(fields.first) != parse_digits(fields.second)) {
    return create_option_error(cell,
                               "is ambiguous; give --date-order dmy or mdy");
  }
  const bool is_month_first =
      absl::ascii_isalpha(fields.first[0]) ||
      (starts_with_day_and_month(fields) && format.date_order == "mdy" &&
       (needs_date_order(fields) || !format.has_dmy_dotted_dates));
  const std::string& year_text = is_year_first ? fields.first : fields.third;
  const int year = parse_digits(year_text) + (year_text.size() == 2 ? 2000 : 0);
  const int month = parse_month(is_month_first ? fields.first : fields.second);
  const std::string& day_text = is_month_first ? fields.second : fields.first;
  const int day = parse_digits(is_year_first ? fields.third : day_text);
  int hour = parse_digits(fields.hour);
  const bool is_valid_hour =
      fields.meridiem.empty() || (hour >= 1 && hour <= 12);
  if (!fields.meridiem.empty()) {
    hour =
        hour % 12 + (absl::ascii_toupper(fields.meridiem[0]) == 'P' ? 12 : 0);
  }
  const int minute = parse_digits(fields.minute);
  const absl::CivilSecond civil(year, month, day, hour, minute,
                                parse_digits(fields.seconds));
  if (!is_valid_hour || civil.month() != month || civil.day() != day ||
      civil.hour() != hour || civil.minute() != minute) {
    return create_time_error(cell, "is not a valid date and time");
  }
  return civil;
}

absl::StatusOr<absl::Time> convert_local_time(absl::CivilSecond civil,
                                              std::string_view cell,
                                              const TimeFormat& format) {
  if (!format.zone) {
    return create_option_error(
        cell, "has no offset; give --time-zone, such as Europe/Berlin or UTC");
  }
  const absl::TimeZone::TimeInfo info = format.zone->At(civil);
  if (info.kind == absl::TimeZone::TimeInfo::UNIQUE) return info.pre;
  return create_time_error(
      cell, fmt::format("{} in {} because of a clock change; export times in "
                        "UTC or with an offset",
                        info.kind == absl::TimeZone::TimeInfo::REPEATED
                            ? "is ambiguous: it occurs twice"
                            : "does not exist",
                        format.zone->name()));
}

absl::StatusOr<absl::Time> parse_calendar_time(const TimeFields& fields,
                                               std::string_view cell,
                                               const TimeFormat& format) {
  TWINWARP_ASSIGN_OR_RETURN(const absl::CivilSecond civil,
                            convert_to_civil(fields, cell, format));
  const absl::Duration fraction =
      absl::Nanoseconds(parse_digits(fmt::format("{:0<9}", fields.fraction)));
  if (fields.zone.empty() && fields.offset_sign.empty()) {
    TWINWARP_ASSIGN_OR_RETURN(const absl::Time time,
                              convert_local_time(civil, cell, format));
    return time + fraction;
  }
  const int hours = parse_digits(fields.offset_hours);
  const int minutes = parse_digits(fields.offset_minutes);
  if (hours > 23 || minutes > 59) {
    return create_time_error(cell, "has an invalid offset");
  }
  const absl::Duration offset = absl::Hours(hours) + absl::Minutes(minutes);
  return absl::FromCivil(civil, absl::UTCTimeZone()) + fraction +
         (fields.offset_sign == "-" ? offset : -offset);
}

absl::StatusOr<absl::Time> parse_numeric_time(std::string_view cell,
                                              const TimeFormat& format) {
  static const RE2 kPattern(R"(\d{1,19}([.,]\d{1,18})?)");
  std::string text(cell);
  if (!RE2::FullMatch(text, kPattern)) {
    return create_time_error(
        cell, "is not a date and time such as 2027-01-07T06:00:00.123Z");
  }
  if (format.unit.empty()) {
    return create_option_error(
        cell, "is a number; give --time-unit s, ms, us, ns or excel");
  }
  std::replace(text.begin(), text.end(), ',', '.');
  const bool is_serial = format.unit == "excel" || format.unit == "wincc";
  // ParseDuration uses integer arithmetic.
  absl::Duration elapsed;
  if (!absl::ParseDuration(text + (is_serial ? "h" : format.unit), &elapsed)) {
    return absl::InfiniteFuture();
  }
  if (!is_serial) return absl::UnixEpoch() + elapsed;
  if (format.unit == "wincc") elapsed /= 1'000'000;
  const std::int64_t milliseconds =
      absl::ToInt64Milliseconds(elapsed * 24 + absl::Microseconds(500));
  TWINWARP_ASSIGN_OR_RETURN(
      const absl::Time time,
      convert_local_time(absl::CivilSecond(1899, 12, 30) + milliseconds / 1000,
                         cell, format));
  return time + absl::Milliseconds(milliseconds % 1000);
}

}  // namespace

bool is_calendar_time(std::string_view cell) {
  return cell.find(':') != std::string_view::npos && split_time(cell);
}

void infer_date_order(std::string_view cell, TimeFormat& format) {
  if (format.date_order == "mdy" && cell.find('.') == 2) {
    const std::optional<TimeFields> fields = split_time(cell);
    format.has_dmy_dotted_dates |=
        fields && starts_with_day_and_month(*fields) &&
        parse_digits(fields->first) > 12 && parse_digits(fields->second) <= 12;
  }
  if (!format.date_order.empty() || cell.find_first_of("/- ") > 2) return;
  const std::optional<TimeFields> fields = split_time(cell);
  if (!fields || !needs_date_order(*fields)) return;
  const bool is_first_day = parse_digits(fields->first) > 12;
  const bool is_second_day = parse_digits(fields->second) > 12;
  if (is_first_day != is_second_day) {
    format.date_order = is_first_day ? "dmy" : "mdy";
    format.has_dmy_dotted_dates = true;
  }
}

absl::StatusOr<Time> parse_csv_time(std::string_view cell,
                                    const TimeFormat& format) {
  const std::optional<TimeFields> fields = split_time(cell);
  TWINWARP_ASSIGN_OR_RETURN(const absl::Time time,
                            fields ? parse_calendar_time(*fields, cell, format)
                                   : parse_numeric_time(cell, format));
  if (time <= absl::FromUnixNanos(kMinTime) ||
      time >= absl::FromUnixNanos(kMaxTime)) {
    return create_time_error(cell, "is not in the years 1678 to 2261");
  }
  return absl::ToUnixNanos(time);
}

}  // namespace twinwarp
