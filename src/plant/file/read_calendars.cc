#include <algorithm>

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

std::vector<Interval> read_weekly_intervals(
    FieldReader& calendar, std::string_view field,
    std::vector<std::string>* names = nullptr) {
  std::vector<Interval> intervals;
  for (const JsonElement element : calendar.read_array(field)) {
    FieldReader reader = calendar.read_nested(field, element);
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
        reader.add_error("days",
                         "must list mon, tue, wed, thu, fri, sat or sun");
      }
    }
    if (names != nullptr) {
      const std::string name(reader.read_string("name").value_or(""));
      if (name == "next" || name == "current")
        reader.add_error("name", R"(must not be "next" or "current")");
      names->resize(intervals.size(), name);
    }
    reader.reject_unread_fields();
  }
  return intervals;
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
  const bool has_offsets = !pinned.empty();
  if (has_offsets) calendar.utc_offsets = std::move(pinned);
  if (time_zone &&
      (!has_offsets || (draft.origin == FileOrigin::kNew &&
                        !matches_time_zone(calendar, *time_zone)))) {
    draft.has_loaded_time_zone = true;
    auto offsets = load_utc_offsets(std::string(*time_zone));
    if (offsets.ok()) {
      calendar.utc_offsets = *std::move(offsets);
    } else {
      reader.add_error("time_zone", std::string(offsets.status().message()));
    }
  }
  reader.require_field("shifts");
  calendar.shifts =
      read_weekly_intervals(reader, "shifts", &calendar.shift_names);
  calendar.breaks = read_weekly_intervals(reader, "breaks");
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
