#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "plant/kpi/kpi.h"

namespace twinwarp::plant {

// Measures the stations for list_bottleneck_candidates. See
// journal/bottleneck.md.
class StationLoadMeter {
 public:
  StationLoadMeter(const PlantDefinition& plant, Interval interval)
      : plant_(plant), interval_(interval) {}

  // Returns the active time plus the lesser of the starved and the blocked
  // time, over the time in which the calendars let the station work, times the
  // interval in milliseconds. `increase` is over the interval.
  std::int64_t compute_load(const ActiveTime& increase);
  // Returns that load with its tolerance and the shares.
  StationLoad measure_load(const ActiveTime& increase);

 private:
  // Of one calendar in the interval.
  struct ShiftOverlap {
    Duration off_shift_time = 0;
    // Its time on shift in each pause of another calendar.
    std::vector<Duration> pause_times;
  };

  // Returns the time off shift, and in the pauses of other calendars.
  Duration compute_unusable_time(const ActiveTime& increase);
  const ShiftOverlap& compute_overlap(std::uint16_t calendar,
                                      std::uint16_t other_calendar);

  const PlantDefinition& plant_;
  const Interval interval_;
  std::map<std::pair<std::uint16_t, std::uint16_t>, ShiftOverlap> overlaps_;
};

// Returns null unless `station` is in PlantDefinition::lane_stations.
const LaneStation* find_lane_station(const PlantDefinition& plant,
                                     ObjectIndex station);

// A `first_free` split keeps its first lane busy even if the others are idle.
// Scales the stations of such a lane down to the load of all lanes together.
void pool_lane_loads(const PlantDefinition& plant,
                     std::vector<StationLoad>& loads);

}  // namespace twinwarp::plant
