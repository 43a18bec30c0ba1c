#include "plant/kpi/station_load.h"

#include <algorithm>
#include <cmath>

namespace twinwarp::plant {

std::int64_t StationLoadMeter::compute_load(const ActiveTime& increase) {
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
  const Duration length = interval_.end - interval_.begin;
  const auto [shorter_wait, longer_wait] =
      std::minmax(increase.starved_milliseconds, increase.blocked_milliseconds);
  const std::int64_t pause_wait =
      (unusable_time - off_shift_time) / kMillisecond;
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
  // However long the interval, the stores around a station shift its gain.
  constexpr double kMinTolerance = 0.05;
  const auto active_time = static_cast<double>(
      std::max<std::int64_t>(increase.milliseconds, 1) * kMillisecond);
  const auto cycle_time = static_cast<double>(
      plant_.objects[increase.object].parameters.process_time.mean);
  // Few jobs say little. Downtime comes in few stops, which a shorter cycle
  // does not shorten.
  const double tolerance =
      kMinTolerance + std::sqrt(cycle_time / active_time) +
      static_cast<double>(increase.down_milliseconds * kMillisecond) /
          active_time / 2;
  return {.object = increase.object,
          .area = increase.area,
          .milliseconds = compute_load(increase),
          .tolerance = static_cast<float>(tolerance),
          .was_available = increase.milliseconds +
                               increase.starved_milliseconds +
                               increase.blocked_milliseconds !=
                           0};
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

std::vector<std::vector<StationLoad>> group_loads_by_area(
    const std::vector<StationLoad>& loads, std::size_t area_count) {
  std::vector<std::vector<StationLoad>> areas(area_count);
  for (const StationLoad& load : loads) areas.at(load.area).push_back(load);
  return areas;
}

std::vector<ObjectIndex> list_bottleneck_candidates(
    std::span<StationLoad> loads, std::size_t max_count) {
  double min_load = 1;
  for (const StationLoad& load : loads) {
    min_load = std::max(min_load, static_cast<double>(load.milliseconds) *
                                      (1.0 - load.tolerance));
  }
  const auto highest = loads.first(std::min(loads.size(), max_count));
  std::partial_sort(loads.begin(), highest.end(), loads.end(),
                    [](const StationLoad& left, const StationLoad& right) {
                      return std::pair(left.milliseconds, right.object) >
                             std::pair(right.milliseconds, left.object);
                    });
  std::vector<ObjectIndex> candidates;
  for (const StationLoad& load : highest) {
    if (static_cast<double>(load.milliseconds) >= min_load)
      candidates.push_back(load.object);
  }
  return candidates;
}

}  // namespace twinwarp::plant
