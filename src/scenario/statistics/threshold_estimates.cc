#include "scenario/statistics/threshold_estimates.h"

#include <algorithm>
#include <cmath>

#include "plant/changes/thresholds.h"
#include "scenario/request.h"

namespace twinwarp {

std::vector<ThresholdEstimate> estimate_thresholds(
    const plant::PlantDefinition& definition,
    const pb::ScenarioRequest& request, const pb::ScenarioResult& result) {
  const bool has_own = !request.thresholds().empty();
  const Time end_time = get_window(request).end;
  std::uint32_t key = has_own ? plant::kFirstRequestThresholdKey : 0;
  std::vector<ThresholdEstimate> estimates;
  for (const plant::Threshold& threshold :
       has_own ? list_thresholds(request) : definition.thresholds) {
    std::vector<double> delays;
    for (const pb::RunOutcome& run : result.scenario_runs()) {
      for (const pb::ThresholdCrossing& crossing : run.crossings()) {
        if (crossing.key() != key || crossing.time() > end_time) continue;
        delays.push_back(
            static_cast<double>(crossing.time() - request.fork_time()));
      }
    }
    ThresholdEstimate estimate = {
        threshold,
        estimate_probability(delays.size(), result.scenario_runs_size())};
    std::ranges::sort(delays);
    delays.resize(result.scenario_runs_size(), INFINITY);
    for (std::size_t index = 0; index < kPercentiles.size(); ++index) {
      const double delay =
          delays.size() == 1 ? delays[0]
                             : compute_percentile(delays, kPercentiles[index]);
      if (std::isfinite(delay))
        estimate.times[index] = request.fork_time() + std::llround(delay);
    }
    estimates.push_back(estimate);
    ++key;
  }
  return estimates;
}

}  // namespace twinwarp
