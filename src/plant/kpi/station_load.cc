#include "plant/kpi/station_load.h"

#include <algorithm>
#include <cmath>

namespace twinwarp::plant {

Duration StationLoadMeter::compute_unusable_time(const ActiveTime& increase) {
  const Duration off_shift_time =
      increase.off_shift_milliseconds * kMillisecond;
  Duration unusable_time = off_shift_time;
  for (auto coupling =
           std::ranges::lower_bound(plant_.calendar_couplings, increase.object,
                                    {}, &CalendarCoupling::station);
       coupling != plant_.calendar_couplings.end() &&
       coupling->station == increase.object;
       ++coupling) {
    const ShiftOverlap& overlap =
        compute_overlap(plant_.objects[increase.object].parameters.calendar,
                        coupling->calendar);
    // A change may have replaced the calendar of the plant file.
    Duration time = std::min(off_shift_time, overlap.off_shift_time);
    for (const Duration pause_time : overlap.pause_times)
      time += std::max<Duration>(pause_time - coupling->buffered_time, 0);
    unusable_time = std::max(unusable_time, time);
  }
  return unusable_time;
}

std::int64_t StationLoadMeter::compute_load(const ActiveTime& increase) {
  const Duration unusable_time = compute_unusable_time(increase);
  const Duration length = interval_.end - interval_.begin;
  const auto [shorter_wait, longer_wait] =
      std::minmax(increase.starved_milliseconds, increase.blocked_milliseconds);
  const std::int64_t pause_wait =
      unusable_time / kMillisecond - increase.off_shift_milliseconds;
  const std::int64_t load =
      increase.milliseconds +
      std::max<std::int64_t>(std::min({shorter_wait, longer_wait - pause_wait,
                                       increase.milliseconds}),
                             0);
  if (unusable_time == 0 || unusable_time >= length) return load;
  return std::llround(static_cast<double>(load) * static_cast<double>(length) /
                      static_cast<double>(length - unusable_time));
}

StationLoad StationLoadMeter::measure_load(const ActiveTime& increase) {
  const auto active_time = static_cast<double>(
      std::max<std::int64_t>(increase.milliseconds, 1) * kMillisecond);
  const auto cycle_time = static_cast<double>(
      plant_.objects[increase.object].parameters.process_time.mean);
  // Few jobs say little. Downtime comes in few stops, which a shorter cycle
  // does not shorten.
  const double tolerance =
      kMinLoadTolerance + std::sqrt(cycle_time / active_time) +
      static_cast<double>(increase.down_milliseconds * kMillisecond) /
          active_time / 2;
  const std::int64_t unusable_milliseconds =
      compute_unusable_time(increase) / kMillisecond;
  std::int64_t starved = increase.starved_milliseconds;
  std::int64_t blocked = increase.blocked_milliseconds;
  const bool was_available = increase.milliseconds + starved + blocked != 0;
  (starved > blocked ? starved : blocked) -=
      unusable_milliseconds - increase.off_shift_milliseconds;
  const std::int64_t working =
      increase.milliseconds - increase.down_milliseconds;
  const auto compute_share = [&](std::int64_t milliseconds) {
    const std::int64_t usable_milliseconds = std::max<std::int64_t>(
        {(interval_.end - interval_.begin) / kMillisecond -
             unusable_milliseconds,
         milliseconds, 1});
    return static_cast<float>(std::max<std::int64_t>(milliseconds, 0)) /
           static_cast<float>(usable_milliseconds);
  };
  return {.object = increase.object,
          .area = increase.area,
          .milliseconds = compute_load(increase),
          .tolerance = static_cast<float>(tolerance),
          .was_available = was_available ? 1U : 0U,
          .working_share = compute_share(working),
          .starved_share = compute_share(starved),
          .blocked_share = compute_share(blocked),
          .job_count =
              static_cast<float>(static_cast<double>(working * kMillisecond) /
                                 std::max(cycle_time, 1.0))};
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

const LaneStation* find_lane_station(const PlantDefinition& plant,
                                     ObjectIndex station) {
  const auto entry = std::ranges::lower_bound(plant.lane_stations, station, {},
                                              &LaneStation::station);
  return entry != plant.lane_stations.end() && entry->station == station
             ? &*entry
             : nullptr;
}

void pool_lane_loads(const PlantDefinition& plant,
                     std::vector<StationLoad>& loads) {
  struct Lane {
    double load = 0;
    double cycle_time = 1;
    // Whether a station was off shift or out of service throughout.
    bool is_closed = false;
    std::vector<StationLoad*> stations;
  };
  std::map<ObjectIndex, std::map<std::uint16_t, Lane>> splits;
  for (StationLoad& entry : loads) {
    const LaneStation* const station = find_lane_station(plant, entry.object);
    if (station == nullptr) continue;
    Lane& lane = splits[station->split][station->output];
    lane.load = std::max(lane.load, static_cast<double>(entry.milliseconds));
    lane.cycle_time =
        std::max(lane.cycle_time,
                 static_cast<double>(
                     plant.objects[entry.object].parameters.process_time.mean));
    lane.is_closed |= entry.was_available == 0;
    lane.stations.push_back(&entry);
  }
  for (auto& [split, lanes] : splits) {
    std::erase_if(lanes,
                  [](const auto& entry) { return entry.second.is_closed; });
    double throughput = 0;
    double capacity = 0;
    for (const auto& [output, lane] : lanes) {
      throughput += lane.load / lane.cycle_time;
      capacity += 1 / lane.cycle_time;
    }
    for (const auto& [output, lane] : lanes) {
      if (lane.load <= throughput / capacity) continue;
      for (StationLoad* const entry : lane.stations) {
        entry->milliseconds =
            std::llround(static_cast<double>(entry->milliseconds) / lane.load *
                         (throughput / capacity));
      }
    }
  }
}

}  // namespace twinwarp::plant
