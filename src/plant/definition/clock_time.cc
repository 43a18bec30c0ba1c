#include "plant/definition/clock_time.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/match.h"
#include "absl/time/time.h"

namespace twinwarp::plant {
namespace {

Time get_overtime_end(const Calendar& calendar, const Interval& shift,
                      Duration overtime) {
  if (overtime == 0) return shift.end;
  Time end =
      calendar.convert_to_utc(calendar.convert_to_local(shift.end) + overtime);
  for (const Interval& later : calendar.list_shifts(shift.end, ""))
    end = std::min(end, later.begin);
  return std::max(end, shift.end);
}

}  // namespace

std::vector<ObjectSchedule> list_object_schedules(
    const PlantDefinition& plant) {
  std::vector<ObjectSchedule> schedules;
  schedules.reserve(plant.objects.size());
  for (const ObjectDefinition& object : plant.objects)
    schedules.push_back(
        {object.parameters.calendar, object.parameters.overtime});
  return schedules;
}

Schedule find_main_schedule(const PlantDefinition& plant,
                            const std::vector<ObjectSchedule>& schedules) {
  static const Calendar kUtcCalendar = {.name = "none"};
  if (plant.calendars.empty()) return {kUtcCalendar};
  std::vector<std::size_t> object_counts(plant.calendars.size());
  std::vector<std::map<Duration, std::size_t>> overtime_counts(
      plant.calendars.size());
  for (std::size_t object = 0; object < schedules.size(); ++object) {
    const auto [calendar, overtime] = schedules[object];
    if (calendar == kNoIndex || !plant.objects[object].is_declared()) continue;
    ++object_counts[calendar];
    ++overtime_counts[calendar][overtime];
  }
  const auto index =
      std::ranges::max_element(object_counts) - object_counts.begin();
  if (object_counts[index] == 0) return {plant.calendars[index]};
  const auto most_frequent =
      std::ranges::max_element(overtime_counts[index], {},
                               [](const auto& entry) { return entry.second; });
  return {plant.calendars[index], most_frequent->first, /*is_followed=*/true};
}

const Calendar& get_main_calendar(const PlantDefinition& plant) {
  if (plant.calendars.size() == 1) return plant.calendars[0];
  return find_main_schedule(plant, list_object_schedules(plant)).calendar;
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
                                    std::string_view name, Time time,
                                    Duration overtime) {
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
  const std::string_view shift_name = is_relative ? "" : name;
  // A shift that has ended may be in its overtime, which is at most a day.
  std::vector<Interval> shifts =
      calendar.list_shifts(time - 2 * kDay, shift_name);
  std::erase_if(shifts,
                [&](const Interval& shift) { return shift.end > time; });
  std::ranges::copy(calendar.list_shifts(time, shift_name),
                    std::back_inserter(shifts));
  for (Interval shift : shifts) {
    shift.end = get_overtime_end(calendar, shift, overtime);
    if (shift.end <= time) continue;
    if (!is_relative || (name == "next") == (shift.begin > time)) return shift;
  }
  return absl::InvalidArgumentError(
      fmt::format(R"(matches no shift of calendar="{}" {} {})", calendar.name,
                  name == "current" ? "at" : "within a week of",
                  format_clock_time(calendar, time)));
}

}  // namespace twinwarp::plant
