#include "scenario/statistics/threshold_estimates.h"

#include <algorithm>
#include <cmath>

#include "plant/changes/thresholds.h"
#include "scenario/request.h"

namespace twinwarp {

TimePercentiles estimate_time_percentiles(const std::vector<Time>& times,
                                          std::size_t run_count,
                                          Time fork_time) {
  std::vector<double> delays(run_count, INFINITY);
  std::ranges::transform(times, delays.begin(), [&](Time time) {
    return static_cast<double>(time - fork_time);
  });
  std::ranges::sort(delays);
  TimePercentiles percentiles;
  for (std::size_t index = 0; index < kPercentiles.size(); ++index) {
    const double delay = run_count == 1
                             ? delays[0]
                             : compute_percentile(delays, kPercentiles[index]);
    if (std::isfinite(delay))
      percentiles[index] = fork_time + std::llround(delay);
  }
  return percentiles;
}

std::vector<ThresholdEstimate> estimate_thresholds(
    const plant::PlantDefinition& definition,
    const pb::ScenarioRequest& request, const pb::ScenarioResult& result) {
  const bool has_own = !request.thresholds().empty();
  const Time end_time = get_window(request).end;
  std::uint32_t key = has_own ? plant::kFirstRequestThresholdKey : 0;
  std::vector<ThresholdEstimate> estimates;
  for (const plant::Threshold& threshold :
       has_own ? list_thresholds(request) : definition.thresholds) {
    std::vector<Time> times;
    for (const pb::RunOutcome& run : result.scenario_runs()) {
      for (const pb::ThresholdCrossing& crossing : run.crossings()) {
        if (crossing.key() == key && crossing.time() <= end_time)
          times.push_back(crossing.time());
      }
    }
    const std::uint32_t run_count = result.scenario_runs_size();
    estimates.push_back(
        {threshold, estimate_probability(times.size(), run_count),
         estimate_time_percentiles(times, run_count, request.fork_time())});
    ++key;
  }
  return estimates;
}

}  // namespace twinwarp
