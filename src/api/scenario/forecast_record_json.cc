#include "api/scenario/forecast_record_json.h"

#include <map>
#include <nlohmann/json.hpp>

#include "scenario/run/run_result.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {

nlohmann::json describe_forecast_record(const pb::ScenarioRecords& forecasts) {
  using nlohmann::json;
  json entries = json::array();
  // Each forecast has the jobs until its start, so the record outlasts history.
  std::map<Time, std::int64_t> job_totals;
  double forecast_sum = 0;
  double actual_sum = 0;
  double covered_count = 0;
  int compared_count = 0;
  for (const pb::ScenarioRecord& record : forecasts.records()) {
    const pb::ScenarioResult result = decode_result(record);
    const pb::RunOutcome& run = result.scenario_runs(0);
    const Time from = record.request().fork_time();
    const Time to = from + record.request().horizon();
    const Estimate jobs = get_estimate(result.totals(), kScenarioView, 0,
                                       get_metric_index("job_count"));
    const auto [p10, p50, p90] = jobs.percentiles;
    json& entry = entries.emplace_back(json{
        {"id", record.request().id()},
        {"from", format_time(from)},
        {"to", format_time(to)},
        {"estimated_object_count", get_part_totals(run).estimated_object_count},
        {"job_count",
         {{"mean", jobs.mean.value_or(0)},
          {"p10", p10.value_or(0)},
          {"p50", p50.value_or(0)},
          {"p90", p90.value_or(0)}}},
        {"actual_job_count", nullptr}});
    job_totals[from] = run.start_job_count();
    if (!job_totals.contains(to)) continue;
    entry["actual_job_count"] = job_totals[to] - job_totals[from];
    const double actual = entry["actual_job_count"];
    forecast_sum += jobs.mean.value_or(0);
    actual_sum += actual;
    covered_count += p10 <= actual && actual <= p90 ? 1 : 0;
    ++compared_count;
  }
  return {
      {"consistency", "speculative"},
      {"forecasts", std::move(entries)},
      {"compared_count", compared_count},
      {"bias", actual_sum > 0 ? json(forecast_sum / actual_sum - 1) : json()},
      {"coverage",
       compared_count > 0 ? json(covered_count / compared_count) : json()}};
}

}  // namespace twinwarp
