#pragma once

#include <vector>

#include "plant/definition/clock_time.h"
#include "scenario/scenario.pb.h"

// The times of a request. Its KPIs cover a *window*, and its runs may continue
// through an *extension*. See journal/what-if-questions.md.
namespace twinwarp {

// The window may begin before the fork time.
plant::Interval get_window(const pb::ScenarioRequest& request);

// The functions below require the sample interval.

// Returns the boundaries of the intervals of the time series, which cover the
// window after the fork time.
std::vector<Time> list_series_times(const pb::ScenarioRequest& request);

// Returns the times by which one alternative is judged.
const pb::SettlingPlan& get_alternative_plan(const pb::ScenarioRequest& request,
                                             int alternative_index);

// Returns the last sample time that is not after the changes of `plan`. If the
// *check period*, which is the last three quarters of the time since the
// changes, has two sample intervals, its start and middle follow. Empty without
// a pb::SettlingPlan, and if the changes outlast the horizon.
std::vector<Time> list_check_times(const pb::ScenarioRequest& request,
                                   const pb::SettlingPlan& plan);

// Returns the times of both lists, for all alternatives, that are after the
// fork time, and the end of the horizon.
std::vector<Time> list_sample_times(const pb::ScenarioRequest& request);

// Whether a baseline with the same horizon has every sample time.
bool has_regular_samples(const pb::ScenarioRequest& request);

}  // namespace twinwarp
