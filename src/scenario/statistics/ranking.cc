#include "scenario/statistics/ranking.h"

#include <algorithm>
#include <cmath>

#include "scenario/statistics/statistics.h"

namespace twinwarp {
namespace {

Estimate estimate_rank_difference(const pb::ScenarioResult& result,
                                  const pb::ScenarioResult& best) {
  MeanEstimator difference;
  for (int index = 0; index < result.scenario_runs_size(); ++index) {
    const pb::RunOutcome& run = result.scenario_runs(index);
    const pb::RunOutcome& best_run = best.scenario_runs(index);
    if (run.has_rank_value() && best_run.has_rank_value())
      difference.add_sample(run.rank_value() - best_run.rank_value());
  }
  return create_estimate(
      static_cast<float>(difference.get_mean().value_or(NAN)),
      static_cast<float>(difference.compute_half_width().value_or(NAN)));
}

}  // namespace

std::vector<RankedAlternative> rank_alternatives(
    const pb::ScenarioRequest& request, const pb::ScenarioResult& result) {
  std::vector<RankedAlternative> ranking = {{.result = &result}};
  for (const pb::ScenarioResult& later : result.later_alternatives())
    ranking.push_back({ranking.back().index + 1, &later});
  const auto get_cost = [&](const RankedAlternative& entry) -> double {
    const std::optional<double> mean =
        get_estimate(request.extension() > 0 ? entry.result->overall_totals()
                                             : entry.result->totals(),
                     kScenarioView, 0, get_metric_index(request.rank_kpi()))
            .mean;
    if (!mean) return INFINITY;
    return is_maximized(request.rank_kpi()) ? -*mean : *mean;
  };
  std::ranges::stable_sort(ranking, {}, get_cost);
  for (RankedAlternative& entry : ranking) {
    entry.rank +=
        static_cast<int>(std::ranges::find(ranking, get_cost(entry), get_cost) -
                         ranking.begin());
    entry.difference_from_best =
        estimate_rank_difference(*entry.result, *ranking.front().result);
  }
  return ranking;
}

}  // namespace twinwarp
