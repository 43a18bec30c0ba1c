#include "scenario/window.h"

#include <algorithm>
#include <map>

#include "plant/definition/lead_time.h"
#include "plant/definition/parameters.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// A change is temporary if it is a stop, or if its parameter is set again
// later. Returns kMinTime if none is.
Time find_temporary_change_end(const std::vector<Reading>& changes) {
  Time end_time = kMinTime;
  std::map<SensorIndex, Time> first_times;
  for (const Reading& change : changes) {
    if (plant::get_parameter(change.sensor) == plant::Parameter::kStopFor) {
      end_time = std::max(
          end_time,
          change.time + parse_duration(change.value.get_string()).value_or(0));
    } else if (first_times.try_emplace(change.sensor, change.time)
                   .first->second < change.time) {
      end_time = std::max(end_time, change.time);
    }
  }
  return end_time;
}

}  // namespace

plant::Interval get_window(const pb::ScenarioRequest& request) {
  return {
      request.has_window_start() ? request.window_start() : request.fork_time(),
      request.fork_time() + request.horizon() - request.extension()};
}

Duration estimate_extension(const plant::PlantDefinition& definition,
                            const plant::Schedule& schedule,
                            const pb::ScenarioRequest& request) {
  Time time = kMinTime;
  for (const pb::ScenarioRequest& alternative : list_alternatives(request)) {
    time = std::max(
        time, find_temporary_change_end(
                  convert_request_changes(definition, alternative).value()));
  }
  if (time == kMinTime) return 0;
  const Time window_end = get_window(request).end;
  for (Duration remaining = plant::estimate_lead_time(definition);
       remaining > 0 && time < window_end + kMaxHorizon;) {
    const plant::ShiftStatus status =
        schedule.is_followed
            ? schedule.calendar.get_shift_status(time, schedule.overtime)
            : plant::ShiftStatus();
    Duration step = status.valid_until - time;
    if (status.is_on_shift) {
      step = std::min(step, remaining);
      remaining -= step;
    }
    time += step;
  }
  return std::max<Duration>(time - window_end, 0);
}

std::vector<Time> list_series_times(const pb::ScenarioRequest& request) {
  const plant::Interval window = get_window(request);
  std::vector<Time> times = {std::max<Time>(window.begin, request.fork_time())};
  for (Time time = window.begin; time < window.end;
       time += request.sample_interval()) {
    if (time > times.front()) times.push_back(time);
  }
  times.push_back(window.end);
  return times;
}

std::vector<Time> list_sample_times(const pb::ScenarioRequest& request) {
  std::vector<Time> times = list_series_times(request);
  std::erase(times, request.fork_time());
  if (request.extension() > 0)
    times.push_back(times.back() + request.extension());
  return times;
}

bool has_regular_samples(const pb::ScenarioRequest& request) {
  return !request.has_window_start() &&
         (request.extension() == 0 ||
          (request.horizon() - request.extension()) %
                  request.sample_interval() ==
              0);
}

}  // namespace twinwarp
