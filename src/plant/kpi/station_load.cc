#include "plant/kpi/station_load.h"

#include <algorithm>
#include <cmath>

namespace twinwarp::plant {

std::int64_t StationLoadMeter::compute_load(const ActiveTime& increase) {
  const Duration off_shift_time =
      increase.off_shift_milliseconds * kMillisecond;
  Duration unusable_time = off_shift_time;
  for (const CalendarCoupling& coupling :
       std::ranges::equal_range(plant_.calendar_couplings, increase.object, {},
                                &CalendarCoupling::station)) {
    const ShiftOverlap& overlap = compute_overlap(
        plant_.objects[increase.object].parameters.calendar, coupling.calendar);
    // A change may have replaced the calendar of the plant file.
    Duration time = std::min(off_shift_time, overlap.off_shift_time);
    for (const Duration pause_time : overlap.pause_times)
      time += std::max<Duration>(pause_time - coupling.buffered_time, 0);
    unusable_time = std::max(unusable_time, time);
  }
  const Duration length = interval_.end - interval_.begin;
  if (unusable_time == 0 || unusable_time >= length)
    return increase.milliseconds;
  return std::llround(static_cast<double>(increase.milliseconds) *
                      static_cast<double>(length) /
                      static_cast<double>(length - unusable_time));
}

const StationLoadMeter::ShiftOverlap& StationLoadMeter::compute_overlap(
    std::uint16_t calendar, std::uint16_t other_calendar) {
  const auto [entry, is_new] =
      overlaps_.try_emplace({calendar, other_calendar});
  ShiftOverlap& overlap = entry->second;
  if (!is_new) return overlap;
  bool is_in_pause = false;
  for (Time time = interval_.begin; time < interval_.end;) {
    const ShiftStatus own =
        calendar == kNoIndex
            ? ShiftStatus{}
            : plant_.calendars[calendar].get_shift_status(time, 0);
    const ShiftStatus other =
        plant_.calendars[other_calendar].get_shift_status(time, 0);
    const Time end =
        std::min({own.valid_until, other.valid_until, interval_.end});
    if (!other.is_on_shift && !is_in_pause) overlap.pause_times.push_back(0);
    is_in_pause = !other.is_on_shift;
    if (!own.is_on_shift) {
      overlap.off_shift_time += end - time;
    } else if (is_in_pause) {
      overlap.pause_times.back() += end - time;
    }
    time = end;
  }
  return overlap;
}

}  // namespace twinwarp::plant
