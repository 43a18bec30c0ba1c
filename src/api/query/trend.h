#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "api/query/plant_query.h"

namespace twinwarp {

// Aggregates the readings of one sensor in the steps of an interval.
class Trend {
 public:
  // Returns the memory of a trend and its text, or refuses a `step` that gives
  // too many points. Requires: step > 0.
  static absl::StatusOr<std::size_t> estimate_bytes(Interval interval,
                                                    Duration step);

  // Requires: estimate_bytes succeeds.
  Trend(Interval interval, Duration step);

  // Starts from the sensor's entries of LpState::last_readings at `time`, which
  // precedes all added readings.
  void set_last_readings(Time time, std::span<const Reading> readings);
  // Requires: `reading` is in the interval, and follows the earlier ones.
  void add_reading(const Reading& reading);
  // Returns the body of GET /v1/sensors/NAME/trend.
  std::string format_json() const;

 private:
  struct Point {
    std::uint64_t count = 0;
    // The three aggregates omit strings.
    std::uint64_t number_count = 0;
    double min = std::numeric_limits<double>::infinity();
    double max = -std::numeric_limits<double>::infinity();
    // The sum of doubles cannot overflow this type.
    long double sum = 0;
    Value last = Value::from_bad_quality();
  };

  Interval interval_;
  Duration step_;
  std::vector<Point> points_;
  Time last_good_time_ = kMinTime;
  // From a reading with bad quality to the next good one. Those that are less
  // than a step apart are merged, which bounds their number.
  std::vector<Interval> unobserved_;
  bool is_unobserved_ = false;
};

}  // namespace twinwarp
