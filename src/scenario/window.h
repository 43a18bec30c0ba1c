#pragma once

#include <vector>

#include "plant/definition/clock_time.h"
#include "scenario/scenario.pb.h"

// The times of a request. Its KPIs cover a *window*, and its runs may continue
// through an *extension*. See journal/what-if-questions.md.
namespace twinwarp {

// The window may begin before the fork time.
plant::Interval get_window(const pb::ScenarioRequest& request);

// Returns the time from the window's end until one lead time after the last
// temporary change of a valid `request`, or 0.
Duration estimate_extension(const plant::PlantDefinition& definition,
                            const plant::Schedule& schedule,
                            const pb::ScenarioRequest& request);

// The functions below require the sample interval.

// Returns the boundaries of the intervals of the time series, which cover the
// window after the fork time.
std::vector<Time> list_series_times(const pb::ScenarioRequest& request);

// Returns those after the fork time, and the end of the horizon.
std::vector<Time> list_sample_times(const pb::ScenarioRequest& request);

// Whether a baseline with the same horizon has every sample time.
bool has_regular_samples(const pb::ScenarioRequest& request);

}  // namespace twinwarp
