#include "scenario/statistics/settling.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "scenario/request.h"
#include "scenario/run/run_result.h"

namespace twinwarp {
namespace {

// A paired difference is steady if it changes by at most one job, or by this
// share of the baseline's jobs in the check period. Unlike a confidence
// interval, that does not depend on the number of replications.
constexpr double kSteadyJobShare = 0.005;

// Requires: `run` has a sample at both times. A shared baseline has further
// ones.
plant::Kpis derive_plant_kpis(const pb::RunResult& run, Time from, Time to) {
  const auto find_counters = [&](Time time) {
    const auto sample = std::partition_point(
        run.samples().begin(), run.samples().end(),
        [time](const std::string& bytes) {
          return plant::decode_kpi_totals(bytes).value().time < time;
        });
    TWINWARP_CHECK(sample != run.samples().end());
    return plant::decode_kpi_totals(*sample).value().plant;
  };
  return plant::derive_kpis(find_counters(from), find_counters(to), to - from);
}

Duration measure_working_time(const pb::RunResult& run, Time from, Time to) {
  static_assert(plant::kActivityNames.back() == "off_shift");
  return std::llround(
      static_cast<double>(to - from) *
      (1 - derive_plant_kpis(run, from, to).activity_shares.back()));
}

double compute_sample_mean(const pb::ScenarioResult& result, auto get_value) {
  double sum = 0;
  for (const pb::RunOutcome& run : result.scenario_runs())
    sum += static_cast<double>(std::invoke(get_value, run.settling()));
  return sum / result.scenario_runs_size();
}

bool is_difference_steady(const pb::ScenarioResult& result, bool has_only_stops,
                          bool has_max_horizon) {
  using Sample = pb::SettlingSample;
  if (result.scenario_runs(0).settling().halves().empty() ||
      compute_sample_mean(result, &Sample::excess_check_duration) < 0)
    return false;
  const auto compute_half_means = [&](auto get_value) {
    std::array<double, 2> means{};
    for (const int half : {0, 1}) {
      means[half] = compute_sample_mean(result, [&](const Sample& sample) {
        return std::invoke(get_value, sample.halves(half));
      });
    }
    return means;
  };
  const auto baseline = compute_half_means(&Sample::Half::baseline_job_count);
  const auto jobs = compute_half_means(&Sample::Half::job_difference);
  const auto contents = compute_half_means(&Sample::Half::content_difference);
  // A plant that ships nothing may still hold the effect.
  for (const int half : {0, 1}) {
    if (baseline[half] == 0 && jobs[half] == 0) return false;
  }
  const auto is_negligible = [&](double change) {
    return std::abs(change) <=
           std::max(1.0, kSteadyJobShare * (baseline[0] + baseline[1]));
  };
  const bool is_content_steady = is_negligible(contents[1] - contents[0]);
  // So may one that ships nothing while its contents grow.
  if (!is_content_steady && baseline[1] + jobs[1] == 0) return false;
  if (has_only_stops &&
      compute_sample_mean(result, &Sample::has_changed_parameters) == 0) {
    // A backlog can drain too slowly for a short check period to show it.
    return is_content_steady && is_negligible(jobs[0] + jobs[1]) &&
           (has_max_horizon || is_negligible(compute_sample_mean(
                                   result, &Sample::content_difference)));
  }
  // A lasting change gains or loses jobs forever, and may fill a store as long.
  return is_content_steady ||
         (baseline[0] > 0 &&
          is_negligible(jobs[1] - jobs[0] * baseline[1] / baseline[0]));
}

}  // namespace

pb::SettlingSample measure_settling(const pb::ScenarioRequest& request,
                                    int alternative_index,
                                    const pb::RunResult& run,
                                    const pb::RunResult& baseline) {
  pb::SettlingSample sample;
  sample.set_content_difference(run.final_contents(0) -
                                baseline.final_contents(0));
  sample.set_has_unfinished_stoppage(run.stoppage_digest() !=
                                     baseline.stoppage_digest());
  sample.set_has_changed_parameters(run.parameter_digest() !=
                                    baseline.parameter_digest());
  // An edited plant may have further areas.
  for (int scope = 0; scope < baseline.final_contents_size(); ++scope) {
    sample.set_max_content_difference(
        std::max(sample.max_content_difference(),
                 std::abs(run.final_contents().at(scope) -
                          baseline.final_contents(scope))));
  }
  const pb::SettlingPlan& plan =
      get_alternative_plan(request, alternative_index);
  std::vector<Time> times = list_check_times(request, plan);
  if (times.empty()) {
    sample.set_excess_duration(-1);
    return sample;
  }
  // No part waits for more parts than the plant has.
  const Duration lead_time = std::llround(
      std::min(static_cast<double>(plan.lead_time()),
               static_cast<double>(plan.min_lead_time()) +
                   static_cast<double>(plan.cycle_time()) *
                       static_cast<double>(baseline.final_contents(0))));
  const Time end = request.fork_time() + request.horizon();
  const Time change_end = request.fork_time() + plan.change_duration();
  sample.set_excess_duration(measure_working_time(run, times[0], end) -
                             (change_end - times[0]) - lead_time);
  // The difference is also steady before a new schedule first has an effect.
  if (times.size() == 1 ||
      times[1] < request.fork_time() + plan.schedule_effect_duration())
    return sample;
  sample.set_excess_check_duration(measure_working_time(run, times[1], end) -
                                   lead_time);
  times.push_back(end);
  for (const int index : {1, 2}) {
    const plant::Kpis changed =
        derive_plant_kpis(run, times[index], times[index + 1]);
    const plant::Kpis unchanged =
        derive_plant_kpis(baseline, times[index], times[index + 1]);
    pb::SettlingSample::Half& half = *sample.add_halves();
    half.set_baseline_job_count(unchanged.job_count);
    half.set_job_difference(changed.job_count - unchanged.job_count);
    half.set_content_difference(changed.work_in_progress -
                                unchanged.work_in_progress);
  }
  return sample;
}

pb::ScenarioResult::Settling evaluate_settling(
    const pb::ScenarioRequest& request, int alternative_index,
    const pb::ScenarioResult& result) {
  using Sample = pb::SettlingSample;
  pb::ScenarioResult::Settling settling;
  if (!request.has_settling() && changes_behavior(request)) return settling;
  settling.set_pending_job_difference(
      compute_sample_mean(result, &Sample::content_difference));
  // One part of difference is a matter of the phase of a cycle.
  const bool has_equal_contents =
      compute_sample_mean(result, &Sample::max_content_difference) <= 1;
  settling.set_is_settled(
      !request.has_settling() ||
      (compute_sample_mean(result, &Sample::excess_duration) >= 0 &&
       compute_sample_mean(result, &Sample::has_unfinished_stoppage) == 0 &&
       (has_equal_contents ||
        is_difference_steady(
            result, request.settling().has_only_stops(alternative_index),
            request.horizon() >= kMaxHorizon))));
  return settling;
}

bool are_alternatives_settled(const pb::ScenarioResult& result) {
  return result.settling().is_settled() &&
         std::all_of(result.later_alternatives().begin(),
                     result.later_alternatives().end(),
                     are_alternatives_settled);
}

bool is_conclusive(const pb::ScenarioRequest& request,
                   const pb::ScenarioResult& result) {
  return result.settling().has_is_settled()
             ? are_alternatives_settled(result)
             : !request.settling().is_extensible();
}

}  // namespace twinwarp
