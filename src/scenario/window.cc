#include "scenario/window.h"

#include <algorithm>
#include <set>

#include "scenario/arithmetic.h"

namespace twinwarp {

plant::Interval get_window(const pb::ScenarioRequest& request) {
  return {
      request.has_window_start() ? request.window_start() : request.fork_time(),
      request.fork_time() + request.horizon() - request.extension()};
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

const pb::SettlingPlan& get_alternative_plan(const pb::ScenarioRequest& request,
                                             int alternative_index) {
  const pb::SettlingPlan& plan = request.settling();
  return plan.alternative_plans().empty()
             ? plan
             : plan.alternative_plans(alternative_index);
}

std::vector<Time> list_check_times(const pb::ScenarioRequest& request,
                                   const pb::SettlingPlan& plan) {
  const Time change_end = request.fork_time() + plan.change_duration();
  const Time end = request.fork_time() + request.horizon();
  if (!request.has_settling() || change_end >= end) return {};
  const Time origin = get_window(request).begin;
  const Duration interval = request.sample_interval();
  const auto round_up = [&](Time time) {
    return origin +
           divide_rounding_up(std::max<Duration>(time - origin, 0), interval) *
               interval;
  };
  const Time previous = round_up(change_end + 1) - interval;
  const Time first = previous < std::max<Time>(origin, request.fork_time())
                         ? request.fork_time()
                         : previous;
  const Time start = round_up(change_end + (end - change_end) / 4);
  const Time middle = round_up(start + (end - start) / 2);
  if (start >= middle || middle >= end) return {first};
  return {first, start, middle};
}

std::vector<Time> list_sample_times(const pb::ScenarioRequest& request) {
  std::set<Time> times = {request.fork_time() + request.horizon()};
  for (const Time time : list_series_times(request)) times.insert(time);
  for (int index = 0;
       index < std::max(request.settling().alternative_plans_size(), 1);
       ++index) {
    for (const Time time :
         list_check_times(request, get_alternative_plan(request, index)))
      times.insert(time);
  }
  times.erase(request.fork_time());
  return {times.begin(), times.end()};
}

bool has_regular_samples(const pb::ScenarioRequest& request) {
  return !request.has_window_start() &&
         (request.extension() == 0 ||
          (request.horizon() - request.extension()) %
                  request.sample_interval() ==
              0);
}

}  // namespace twinwarp
