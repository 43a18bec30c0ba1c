#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace twinwarp::plant {

inline constexpr Duration kDay = 24 * kHour;
inline constexpr Duration kWeek = 7 * kDay;

// The half-open interval [begin, end).
struct Interval {
  Time begin = 0;
  Time end = 0;
};

// Local time is UTC plus `offset` from `begin` until the next entry.
struct UtcOffset {
  bool operator==(const UtcOffset&) const = default;

  Time begin = 0;
  Duration offset = 0;
};

struct ShiftStatus {
  bool is_on_shift = true;
  // The status does not change before this time.
  Time valid_until = kMaxTime;
};

// A weekly schedule in local time.
struct Calendar {
  // `overtime` extends every shift.
  ShiftStatus get_shift_status(Time time, Duration overtime) const;

  Time convert_to_local(Time time) const;
  // Returns the first instant at which clocks show `local_time` or later.
  Time convert_to_utc(Time local_time) const;

  // Returns the shifts that end after `time` and begin before the end of the
  // next week, in order. Unless `shift_name` is empty, they have that name.
  std::vector<Interval> list_shifts(Time time,
                                    std::string_view shift_name) const;

  std::string name;
  // Sorted and not empty. The first entry also applies before its `begin`.
  std::vector<UtcOffset> utc_offsets = {UtcOffset{}};
  // Local times since Monday 00:00. `begin` is less than kWeek.
  std::vector<Interval> shifts;
  // For each of `shifts`; empty if it has no name.
  std::vector<std::string> shift_names;
  std::vector<Interval> breaks;
  // Local times since the Unix epoch. Shifts that begin in one are skipped.
  std::vector<Interval> holidays;
};

// Parses local time in `format`, as of absl::ParseTime.
std::optional<Time> parse_local_time(const char* format, std::string_view text);

// Reads the offsets of an IANA time zone until 2100 from the system's tzdata.
absl::StatusOr<std::vector<UtcOffset>> load_utc_offsets(
    const std::string& time_zone);

}  // namespace twinwarp::plant
