#include <algorithm>
#include <bitset>

#include "absl/time/civil_time.h"
#include "absl/time/time.h"
#include "kernel/reading.h"
#include "plant/definition/names.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

constexpr std::array<std::string_view, 7> kDayNames = {
    "mon", "tue", "wed", "thu", "fri", "sat", "sun"};
constexpr std::size_t kMaxCalendarCount = 1000;

Duration read_time_of_day(FieldReader& reader, std::string_view field) {
  reader.require_field(field);
  const std::string_view text = reader.read_string(field).value_or("00:00");
  if (text == "24:00") return kDay;
  const std::optional<Time> time = parse_local_time("%H:%M", text);
  if (!time) reader.add_error(field, R"(must be a local time such as "06:00")");
  return time.value_or(0);
}

// Returns one interval for each of the entry's days.
std::vector<Interval> read_weekly_intervals(FieldReader& reader) {
  std::vector<Interval> intervals;
  const Duration begin = read_time_of_day(reader, "start") % kDay;
  Duration end = read_time_of_day(reader, "end");
  if (end <= begin) end += kDay;
  std::vector<std::string_view> days = reader.read_strings("days");
  if (!reader.has_field("days"))
    days.assign(kDayNames.begin(), kDayNames.end());
  for (const std::string_view name : days) {
    if (const auto day = find_name<Duration>(kDayNames, name)) {
      intervals.push_back({*day * kDay + begin, *day * kDay + end});
    } else {
      reader.add_error("days", "must list mon, tue, wed, thu, fri, sat or sun");
    }
  }
  return intervals;
}

void read_shifts(FieldReader& parent, Calendar& calendar) {
  parent.require_field("shifts");
  for (const JsonElement element : parent.read_array("shifts")) {
    FieldReader reader = parent.read_nested("shifts", element);
    std::ranges::copy(read_weekly_intervals(reader),
                      std::back_inserter(calendar.shifts));
    const std::string name(reader.read_string("name").value_or(""));
    if (name == "next" || name == "current")
      reader.add_error("name", R"(must not be "next" or "current")");
    calendar.shift_names.resize(calendar.shifts.size(), name);
    reader.reject_unread_fields();
  }
}

// For each day of the week, the minutes of the shifts that begin on it, counted
// from its midnight.
using ShiftMinutes = std::array<std::bitset<3 * kDay / kMinute>, 7>;

// Counts from the midnight before `interval`.
ShiftMinutes::value_type convert_to_minutes(const Interval& interval) {
  const auto minutes = ShiftMinutes::value_type().set();
  return ~(minutes << (interval.end - interval.begin) / kMinute)
         << interval.begin % kDay / kMinute;
}

// The days of a break are those on which its shifts begin, so one after
// midnight moves to the next day. If a day has no such shift, they are the days
// of the break itself. Returns false if it is then in no shift either.
bool align_break(const ShiftMinutes& shifts, std::vector<Interval>& breaks) {
  const auto is_in_own_shift = [&](const Interval& interval) {
    return (shifts[interval.begin / kDay] & convert_to_minutes(interval)).any();
  };
  const auto is_after_midnight = [&](const Interval& interval) {
    return (shifts[interval.begin / kDay % 7] >> kDay / kMinute &
            convert_to_minutes(interval))
        .any();
  };
  const auto is_in_any_shift = [&](const Interval& interval) {
    return is_in_own_shift(interval) ||
           is_after_midnight(
               {interval.begin + 6 * kDay, interval.end + 6 * kDay});
  };
  if (breaks.size() == kDayNames.size())
    return std::ranges::any_of(breaks, is_in_any_shift);
  if (!std::ranges::all_of(breaks, [&](const Interval& interval) {
        return is_in_own_shift(interval) || is_after_midnight(interval);
      })) {
    return std::ranges::all_of(breaks, is_in_any_shift);
  }
  for (Interval& interval : breaks) {
    if (is_in_own_shift(interval)) continue;
    const Time begin = (interval.begin + kDay) % kWeek;
    interval = {begin, begin + interval.end - interval.begin};
  }
  return true;
}

// With `is_literal`, each break is on its listed days, whatever the shifts.
void read_breaks(FieldReader& parent, bool is_literal, Calendar& calendar) {
  ShiftMinutes shifts;
  for (const Interval& shift : calendar.shifts)
    shifts[shift.begin / kDay] |= convert_to_minutes(shift);
  for (const JsonElement element : parent.read_array("breaks")) {
    FieldReader reader = parent.read_nested("breaks", element);
    std::vector<Interval> breaks = read_weekly_intervals(reader);
    if (!is_literal && !breaks.empty()) {
      if (breaks[0].end - breaks[0].begin == kDay) {
        reader.add_error("end", "makes the break last 24 h");
      } else if (!align_break(shifts, breaks)) {
        reader.add_error(reader.has_field("days") ? "days" : "start",
                         "puts the break outside all shifts of the calendar");
      }
    }
    std::ranges::copy(breaks, std::back_inserter(calendar.breaks));
    reader.reject_unread_fields();
  }
}

// Each entry is [Unix time in seconds, offset in seconds].
std::vector<UtcOffset> read_utc_offsets(FieldReader& reader) {
  std::vector<UtcOffset> offsets;
  for (const JsonElement element : reader.read_array("utc_offsets")) {
    std::int64_t begin = 0;
    std::int64_t offset = 0;
    if (element.at(0).get(begin) != simdjson::SUCCESS ||
        element.at(1).get(offset) != simdjson::SUCCESS || begin < 0 ||
        begin > kMaxTime / kSecond || offset < -kDay / kSecond ||
        offset > kDay / kSecond ||
        (!offsets.empty() && begin * kSecond <= offsets.back().begin)) {
      reader.add_error(
          "utc_offsets",
          "must list ascending [Unix seconds, offset seconds] pairs");
      return {};
    }
    offsets.push_back({begin * kSecond, offset * kSecond});
  }
  return offsets;
}

Calendar read_calendar(FieldReader& reader, PlantDraft& draft) {
  Calendar calendar;
  calendar.name = reader.read_name();
  reader.require_field("time_zone");
  const auto time_zone = reader.read_string("time_zone");
  std::vector<UtcOffset> pinned = read_utc_offsets(reader);
  const auto offsets_zone = reader.read_string("utc_offsets_zone");
  // A calendar that was stored without that field keeps its meaning.
  const bool is_literal = draft.origin == FileOrigin::kStored && !offsets_zone;
  if (!pinned.empty() && (is_literal || offsets_zone == time_zone)) {
    calendar.utc_offsets = std::move(pinned);
  } else if (time_zone) {
    draft.has_loaded_time_zone = true;
    auto offsets = load_utc_offsets(std::string(*time_zone));
    if (offsets.ok()) {
      calendar.utc_offsets = *std::move(offsets);
    } else {
      reader.add_error("time_zone", std::string(offsets.status().message()));
    }
  }
  read_shifts(reader, calendar);
  read_breaks(reader, is_literal, calendar);
  for (const std::string_view date : reader.read_strings("holidays")) {
    if (const auto begin = parse_local_time("%Y-%m-%d", date)) {
      calendar.holidays.push_back({*begin, *begin + kDay});
    } else {
      reader.add_error("holidays", R"(must list dates such as "2027-12-24")");
    }
  }
  reader.reject_unread_fields();
  return calendar;
}

}  // namespace

std::optional<std::uint16_t> read_calendar_name(FieldReader& reader,
                                                const PlantDefinition& plant) {
  const std::optional<std::string_view> name = reader.read_string("calendar");
  if (!name) return std::nullopt;
  const std::optional<std::uint16_t> index = plant.find_calendar(*name);
  if (!index)
    reader.add_error("calendar", R"(must name a calendar, or be "none")");
  return index;
}

void read_calendars(FieldReader& file, PlantDraft& draft) {
  const std::vector<JsonElement> elements = file.read_array("calendars");
  if (elements.size() > kMaxCalendarCount) {
    return file.add_error("calendars", "must have at most 1000 entries");
  }
  for (std::size_t index = 0; index < elements.size(); ++index) {
    FieldReader reader(elements[index], {"calendars", index}, draft.errors);
    Calendar calendar = read_calendar(reader, draft);
    if (draft.plant.find_calendar(calendar.name) ||
        calendar.name.size() > Value::kMaxStringSize) {
      reader.add_error(
          "name", R"(must be unique, not "none", and at most 30 bytes long)");
    }
    draft.plant.calendars.push_back(std::move(calendar));
  }
  draft.plant.default_calendar =
      read_calendar_name(file, draft.plant).value_or(kNoIndex);
}

}  // namespace twinwarp::plant
