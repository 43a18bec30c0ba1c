#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "plant/definition/definition.h"

// Times as planners state them. An error continues a sentence that begins with
// the field and its value.
namespace twinwarp::plant {

struct ObjectSchedule {
  std::uint16_t calendar = kNoIndex;
  Duration overtime = 0;
};

struct Schedule {
  const Calendar& calendar;
  Duration overtime = 0;
  // Whether any object follows `calendar`.
  bool is_followed = false;
};

// Returns those of the plant file, by object.
std::vector<ObjectSchedule> list_object_schedules(const PlantDefinition& plant);

// Returns the calendar of the most objects, which gives the plant's time zone,
// and their most frequent overtime. A plant without calendars has UTC and no
// shifts.
Schedule find_main_schedule(const PlantDefinition& plant,
                            const std::vector<ObjectSchedule>& schedules);

// Returns that calendar for the plant file.
const Calendar& get_main_calendar(const PlantDefinition& plant);

// Parses "06:00" as its first occurrence at or after `min_time`,
// "2027-01-11T06:00" as local time, and anything else as parse_time does.
absl::StatusOr<Time> parse_clock_time(const Calendar& calendar,
                                      std::string_view text, Time min_time);

// Returns RFC 3339 with the calendar's offset.
std::string format_clock_time(const Calendar& calendar, Time time);

// Returns the "current" or the "next" shift at `time`, or else the first one
// with `name` that has not ended. `overtime` extends a shift at most until the
// next one begins.
absl::StatusOr<Interval> find_shift(const Calendar& calendar,
                                    std::string_view name, Time time,
                                    Duration overtime = 0);

}  // namespace twinwarp::plant
