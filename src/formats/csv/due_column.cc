#include "formats/csv/due_column.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "absl/strings/match.h"
#include "absl/time/clock.h"
#include "formats/csv/body_table.h"
#include "formats/csv/csv_layout.h"

namespace twinwarp {

std::optional<std::size_t> DueColumn::find_column(const CsvHeader& header) {
  return header.find_column({"due", "due_date", "due_time", "due_date_time",
                             "due_at", "due_by", "deadline", "due_utc",
                             "due_date_utc", "due_time_utc", "due_at_utc"});
}

absl::StatusOr<DueColumn> DueColumn::open_column(
    const CsvHeader& header, std::optional<std::size_t> column) {
  // Beside the due time, a column such as "Due Week" is no part of it.
  const char* const pattern =
      column ? "(.*_)?(due|deadline)"
               "((_?(at|by|on|utc|local))*|.*(date|day|time|hour).*)"
             : "(.*_)?due(date|time|at|by)*(_.*)?|.*(duedate|deadline).*";
  for (const std::size_t other : list_matching_columns(header, pattern)) {
    if (other == column) continue;
    // A date without the time of day in another column would mean its end.
    return create_column_error(
        header, header.row.number, other,
        column ? fmt::format("is part of the due time, and so is column {}; "
                             "combine them in one column",
                             format_column(*column))
               : "may be the due time; name it due");
  }
  DueColumn due;
  if (!column) return due;
  const std::string& unit = header.units[*column];
  due.format_.zone =
      parse_time_zone(header.names[*column].ends_with("utc") ? "UTC" : unit);
  static const RE2 kLayout(
      R"((?i)|local(?: time)?|iso(?:[ -]?8601)?|rfc ?3339|)"
      R"((dd|mm|yy)[ymdhst:./ -]*)");
  std::string first_field;
  if (!due.format_.zone && !RE2::FullMatch(unit, kLayout, &first_field))
    due.unknown_zone_ = unit;
  first_field = normalize_name(first_field);
  if (first_field == "dd") due.format_.date_order = "dmy";
  if (first_field == "mm") due.format_.date_order = "mdy";
  if (first_field == "yy" && !absl::StartsWithIgnoreCase(unit, "yyyy"))
    due.format_.date_order = "ymd";
  due.has_layout_ = !due.format_.date_order.empty();
  return due;
}

absl::StatusOr<std::string> DueColumn::convert_cell(
    const std::string& cell) const {
  TimeFormat utc_format = format_;
  utc_format.zone = absl::UTCTimeZone();
  const absl::StatusOr<Time> utc_time = parse_csv_time(cell, utc_format);
  if (!utc_time.ok()) {
    utc_format.date_order = "dmy";
    if (!parse_csv_time(cell, utc_format).ok()) return cell;
    return absl::InvalidArgumentError(fmt::format(
        "\"{:.40}\" may start with the day or the month; write the year first, "
        "or name the column \"due (dd/mm/yyyy)\" or \"due (mm/dd/yyyy)\"",
        cell));
  }
  if (!has_layout_) {
    utc_format.date_order = "ymd";
    const auto get_distance = [now = absl::Now()](Time time) {
      return absl::AbsDuration(absl::FromUnixNanos(time) - now);
    };
    const absl::StatusOr<Time> other_time = parse_csv_time(cell, utc_format);
    if (other_time.ok() &&
        get_distance(*other_time) < get_distance(*utc_time)) {
      return absl::InvalidArgumentError(fmt::format(
          "\"{:.40}\" may start or end with the year; write its four digits, "
          "or "
          "name the column \"due (yy-mm-dd)\" or \"due (dd/mm/yy)\"",
          cell));
    }
  }
  const auto format_fields = [&](const char* layout) {
    return absl::FormatTime(layout, absl::FromUnixNanos(*utc_time),
                            absl::UTCTimeZone());
  };
  static const RE2 kTimeOfDay(R"(:|\dT\d)");
  const bool is_date = !RE2::PartialMatch(cell, kTimeOfDay);
  // A date lasts until the last second of its day.
  const absl::StatusOr<Time> time = parse_csv_time(
      is_date ? format_fields("%Y-%m-%dT23:59:59") : cell, format_);
  if (time.ok()) return format_time(*time);
  if (format_.zone) return time.status();
  if (!unknown_zone_.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "\"{:.40}\" in the column's name is no time zone such as UTC, "
        "UTC+01:00 or Europe/Berlin; correct it, or give each cell an offset",
        unknown_zone_));
  }
  return format_fields(is_date ? "%Y-%m-%d" : "%Y-%m-%dT%H:%M:%S");
}

}  // namespace twinwarp
