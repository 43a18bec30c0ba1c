#include "plant/model/clock_time.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "absl/strings/match.h"
#include "absl/time/time.h"

namespace twinwarp::plant {

const Calendar& get_main_calendar(const PlantDefinition& plant) {
  static const Calendar kUtcCalendar = {.name = "none"};
  if (plant.calendars.empty()) return kUtcCalendar;
  if (plant.calendars.size() == 1) return plant.calendars[0];
  std::vector<std::size_t> object_counts(plant.calendars.size());
  for (const ObjectDefinition& object : plant.objects) {
    if (object.is_declared() && object.parameters.calendar != kNoIndex)
      ++object_counts[object.parameters.calendar];
  }
  return plant.calendars[std::ranges::max_element(object_counts) -
                         object_counts.begin()];
}

absl::StatusOr<Time> parse_clock_time(const Calendar& calendar,
                                      std::string_view text, Time min_time) {
  if (text == "24:00") text = "00:00";
  for (const char* const format : {"%H:%M", "%H:%M:%S"}) {
    const std::optional<Duration> time_of_day = parse_local_time(format, text);
    if (!time_of_day) continue;
    Time local_time =
        calendar.convert_to_local(min_time) / kDay * kDay + *time_of_day;
    if (calendar.convert_to_utc(local_time) < min_time) local_time += kDay;
    return calendar.convert_to_utc(local_time);
  }
  for (const char* const format : {"%Y-%m-%dT%H:%M", "%Y-%m-%dT%H:%M:%E*S",
                                   "%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%E*S"}) {
    if (const std::optional<Time> local_time = parse_local_time(format, text))
      return calendar.convert_to_utc(*local_time);
  }
  const Time time = parse_time(text).value_or(0);
  // The lower bound refuses "0600", which parse_time takes for nanoseconds.
  if (time > kWeek && time < kMaxTime / 2) return time;
  return absl::InvalidArgumentError(
      R"(must be a local time such as "06:00" or "2027-01-11T06:00", or an )"
      "RFC 3339 time before 2116");
}

std::string format_clock_time(const Calendar& calendar, Time time) {
  const Duration offset = calendar.convert_to_local(time) - time;
  // RFC 3339 has no seconds in an offset.
  return absl::FormatTime(
      absl::RFC3339_full, absl::FromUnixNanos(time),
      absl::FixedTimeZone(static_cast<int>(offset / kMinute) * 60));
}

absl::StatusOr<Interval> find_shift(const Calendar& calendar,
                                    std::string_view name, Time time) {
  std::set<std::string_view> names = {"current", "next"};
  names.insert(calendar.shift_names.begin(), calendar.shift_names.end());
  names.erase("");
  if (!names.contains(name)) {
    const auto match =
        std::ranges::find_if(names, [&](std::string_view candidate) {
          return absl::EqualsIgnoreCase(std::string(candidate),
                                        std::string(name));
        });
    if (match == names.end()) {
      return absl::InvalidArgumentError(
          fmt::format("must be one of {}", fmt::join(names, ", ")));
    }
    name = *match;
  }
  const bool is_relative = name == "current" || name == "next";
  for (const Interval& shift :
       calendar.list_shifts(time, is_relative ? "" : name)) {
    if (!is_relative || (name == "next") == (shift.begin > time)) return shift;
  }
  return absl::InvalidArgumentError(
      fmt::format(R"(matches no shift of calendar="{}" {} {})", calendar.name,
                  name == "current" ? "at" : "within a week of",
                  format_clock_time(calendar, time)));
}

}  // namespace twinwarp::plant
