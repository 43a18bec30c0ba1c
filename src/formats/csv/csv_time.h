#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "base/time.h"

namespace twinwarp {

// What a file's times do not say themselves.
struct TimeFormat {
  // For times without an offset.
  std::optional<absl::TimeZone> zone;
  // For numbers: "s", "ms", "us" or "ns" since the Unix epoch, or "excel" for
  // local days since 1899-12-30, or "wincc" for millionths of those days.
  std::string unit;
  // "dmy" or "mdy", for numeric dates that end with the year, or "ymd".
  std::string date_order;
  // Whether dates with points are "dmy", regardless of `date_order`.
  bool has_dmy_dotted_dates = false;
};

// Whether `cell` has the syntax of a date with a time of day.
bool is_calendar_time(std::string_view cell);

// Sets format.date_order, if it is empty and `cell` allows only one.
// That, or a date such as 24.12.2027, also sets format.has_dmy_dotted_dates.
void infer_date_order(std::string_view cell, TimeFormat& format);

// Parses a timestamp without rounding; only Excel serials are rounded, to their
// resolution of 1 ms. The error is kFailedPrecondition if `format` lacks what
// `cell` needs, and kInvalidArgument otherwise.
absl::StatusOr<Time> parse_csv_time(std::string_view cell,
                                    const TimeFormat& format);

}  // namespace twinwarp
