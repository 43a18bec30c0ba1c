#pragma once

// Lines of objects in series, and the readings of their counters. For tests.

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {

using Json = nlohmann::json;

inline constexpr Duration kShift = 8 * kHour;

inline Json create_station(std::string_view name, Duration cycle_time,
                           std::string_view area = "body") {
  return {{"name", name},
          {"type", "station"},
          {"area", area},
          {"cycle_time", format_duration(cycle_time)}};
}

inline Json create_buffer(std::string_view name, int capacity) {
  return {{"name", name},
          {"type", "buffer"},
          {"area", "body"},
          {"capacity", capacity}};
}

// Its name is OBJECT.KIND.
inline Json create_sensor(std::string_view object, std::string_view kind) {
  return {{"name", fmt::format("{}.{}", object, kind)},
          {"object", object},
          {"kind", kind}};
}

// Puts `objects` between the source "in" and the sink "out". An object without
// "next" leads to the one after it.
inline std::string format_series(std::vector<Json> objects,
                                 const std::vector<Json>& sensors) {
  objects.insert(objects.begin(), Json{{"name", "in"},
                                       {"type", "source"},
                                       {"area", objects.front()["area"]}});
  objects.push_back(
      {{"name", "out"}, {"type", "sink"}, {"area", objects.back()["area"]}});
  for (std::size_t index = 0; index + 1 < objects.size(); ++index) {
    objects[index].emplace("next", objects[index + 1]["name"]);
  }
  return Json{{"format", 1}, {"objects", objects}, {"sensors", sensors}}.dump();
}

// A counter that increases every `cycle_time` from `delay` until `stop_time`.
struct CounterSamples {
  Duration cycle_time = 0;
  Duration period = 0;
  Duration stop_time = kMaxTime;
  Duration delay = 0;
};

// Each sample is 1 us after a multiple of the period.
inline void add_counter_samples(TestPlant& plant, std::string_view sensor,
                                const CounterSamples& samples,
                                Duration end_time) {
  for (Duration time = 0; time <= end_time; time += samples.period) {
    const Duration working_time = std::max<Duration>(
        std::min(time, samples.stop_time) - samples.delay, 0);
    const std::int64_t count = working_time / samples.cycle_time;
    plant.add_reading(time + kMicrosecond, sensor, static_cast<double>(count));
  }
}

}  // namespace twinwarp::plant
