#include "plant/definition/calendar.h"

#include <algorithm>

#include "absl/time/time.h"

namespace twinwarp::plant {
namespace {

// 1970-01-05 was a Monday.
constexpr Time kFirstMonday = 4 * kDay;

Time get_week_start(Time local_time) {
  const Duration remainder = (local_time - kFirstMonday) % kWeek;
  return local_time - (remainder < 0 ? remainder + kWeek : remainder);
}

bool is_in_any(const std::vector<Interval>& intervals, Time time) {
  return std::ranges::any_of(intervals, [time](const Interval& interval) {
    return interval.begin <= time && time < interval.end;
  });
}

// Returns whether `local_time` is in an occurrence of one of `weekly`, each
// extended by `extension`, that does not begin in one of `exceptions`. Lowers
// `next_boundary` to the first boundary after `local_time`.
bool is_in_weekly_interval(const std::vector<Interval>& weekly,
                           Duration extension,
                           const std::vector<Interval>& exceptions,
                           Time local_time, Time& next_boundary) {
  const Time this_week = get_week_start(local_time);
  bool is_inside = false;
  for (const Time week : {this_week - kWeek, this_week, this_week + kWeek}) {
    for (const Interval& interval : weekly) {
      const Time begin = week + interval.begin;
      const Time end = week + interval.end + extension;
      if (end <= local_time) continue;
      next_boundary = std::min(next_boundary, begin > local_time ? begin : end);
      is_inside |= begin <= local_time && !is_in_any(exceptions, begin);
    }
  }
  return is_inside;
}

auto find_next_offset(const std::vector<UtcOffset>& offsets, Time time) {
  return std::ranges::upper_bound(offsets.begin() + 1, offsets.end(), time, {},
                                  &UtcOffset::begin);
}

}  // namespace

ShiftStatus Calendar::get_shift_status(Time time, Duration overtime) const {
  const auto next_offset = find_next_offset(utc_offsets, time);
  const auto current = std::prev(next_offset);
  const Duration offset = current->offset;
  Time local_time = time + offset;
  // A boundary applies only at the first instant of a repeated local time.
  if (current != utc_offsets.begin()) {
    local_time =
        std::max(local_time, current->begin - 1 + std::prev(current)->offset);
  }
  Time next_boundary = local_time + kWeek;
  const bool is_in_shift = is_in_weekly_interval(shifts, overtime, holidays,
                                                 local_time, next_boundary);
  const bool is_in_break =
      is_in_weekly_interval(breaks, 0, {}, local_time, next_boundary);
  return {.is_on_shift = is_in_shift && !is_in_break,
          .valid_until =
              std::min(next_boundary - offset, next_offset == utc_offsets.end()
                                                   ? kMaxTime
                                                   : next_offset->begin)};
}

Time Calendar::convert_to_local(Time time) const {
  return time + std::prev(find_next_offset(utc_offsets, time))->offset;
}

Time Calendar::convert_to_utc(Time local_time) const {
  auto next = find_next_offset(utc_offsets, local_time - kDay);
  Time time = local_time - std::prev(next)->offset;
  for (; next != utc_offsets.end() && time >= next->begin; ++next)
    time = std::max(local_time - next->offset, next->begin);
  return time;
}

std::vector<Interval> Calendar::list_shifts(Time time,
                                            std::string_view shift_name) const {
  std::vector<Interval> matches;
  const Time this_week = get_week_start(convert_to_local(time));
  for (const Time week : {this_week - kWeek, this_week, this_week + kWeek}) {
    for (std::size_t index = 0; index < shifts.size(); ++index) {
      const Time begin = week + shifts[index].begin;
      const Time end_time = convert_to_utc(week + shifts[index].end);
      if (end_time > time && !is_in_any(holidays, begin) &&
          (shift_name.empty() || shift_names.at(index) == shift_name)) {
        matches.push_back({convert_to_utc(begin), end_time});
      }
    }
  }
  std::ranges::stable_sort(matches, {}, &Interval::begin);
  return matches;
}

std::optional<Time> parse_local_time(const char* format,
                                     std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(format, std::string(text), &time, nullptr) ||
      time < absl::UnixEpoch() || time > absl::FromUnixNanos(kMaxTime / 2)) {
    return std::nullopt;
  }
  return absl::ToUnixNanos(time);
}

absl::StatusOr<std::vector<UtcOffset>> load_utc_offsets(
    const std::string& time_zone) {
  // LoadTimeZone would also open a path, or the zone of this machine.
  const bool is_iana_name =
      time_zone.find_first_of(".:") == std::string::npos &&
      !time_zone.starts_with('/') && time_zone != "localtime";
  absl::TimeZone zone;
  if (!is_iana_name || !absl::LoadTimeZone(time_zone, &zone)) {
    return absl::InvalidArgumentError(
        "is not an IANA time zone such as Europe/Berlin");
  }
  const absl::Time end =
      absl::FromCivil(absl::CivilYear(2100), absl::UTCTimeZone());
  std::vector<UtcOffset> offsets;
  absl::Time time = absl::UnixEpoch();
  while (time < end) {
    offsets.push_back(
        {absl::ToUnixNanos(time), zone.At(time).offset * kSecond});
    absl::TimeZone::CivilTransition transition;
    if (!zone.NextTransition(time, &transition)) break;
    time = zone.At(transition.to).trans;
  }
  return offsets;
}

}  // namespace twinwarp::plant
