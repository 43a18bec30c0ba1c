#include "api/scenario/due_order_json.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "api/scenario/threshold_json.h"
#include "scenario/statistics/due_estimates.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

nlohmann::json describe_due_estimate(const DueEstimate& estimate) {
  nlohmann::json description = {
      {"on_time_probability", nullptr},
      {"low", nullptr},
      {"high", nullptr},
      {"departure", describe_time_percentiles(estimate.departure_times)}};
  if (const auto& on_time = estimate.on_time) {
    description.update({{"on_time_probability", on_time->probability},
                        {"low", on_time->low},
                        {"high", on_time->high}});
  }
  return description;
}

}  // namespace

void add_due_estimates(const pb::ScenarioRequest& request,
                       const pb::ScenarioResult& result,
                       nlohmann::json& description) {
  const std::vector<DueEstimate> estimates =
      estimate_due_orders(request, result.scenario_runs());
  if (estimates.empty()) return;
  std::map<std::string, DueEstimate> baselines;
  for (const DueEstimate& estimate :
       estimate_due_orders(request, result.baseline_runs()))
    baselines[estimate.id.format_text()] = estimate;
  for (const DueEstimate& estimate : estimates) {
    const std::string id = estimate.id.format_text();
    nlohmann::json& entry =
        description["orders"].emplace_back(describe_due_estimate(estimate));
    entry.update({{"id", id}, {"due", format_time(estimate.due_time)}});
    if (const auto baseline = baselines.find(id); baseline != baselines.end())
      entry["baseline"] = describe_due_estimate(baseline->second);
  }
  description["late_order_count"] =
      std::ranges::count_if(estimates, &DueEstimate::is_late);
  description["omitted_order_count"] =
      result.scenario_runs(0).due_order_count() - estimates.size();
}

bool has_due_orders(const pb::ScenarioRecord& forecast) {
  const pb::ScenarioResult result = decode_result(forecast);
  return std::ranges::any_of(result.scenario_runs(),
                             &pb::RunOutcome::due_order_count);
}

void write_due_metrics(const pb::ScenarioRecord& forecast,
                       MetricWriter& writer) {
  const std::vector<DueEstimate> estimates = estimate_due_orders(
      forecast.request(), decode_result(forecast).scenario_runs());
  if (estimates.empty()) return;
  writer.add_gauge("forecast_late_orders",
                   "Orders that miss their due time in most runs of the "
                   "rolling forecast; only on the scheduler's node.",
                   static_cast<double>(std::ranges::count_if(
                       estimates, &DueEstimate::is_late)));
}

}  // namespace twinwarp
