#include "api/scenario_result_json.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "scenario/request.h"
#include "scenario/run/run_result.h"
#include "scenario/scheduler/statistics.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

using nlohmann::json;
using Runs = google::protobuf::RepeatedPtrField<pb::RunOutcome>;

json convert_optional(const std::optional<double>& value) {
  return value ? json(*value) : json();
}

// Appends each leaf of `row` to the array at the same path in `columns`.
void append_to_columns(const json& row, json& columns) {
  if (!row.is_object()) return columns.push_back(row);
  for (const auto& field : row.items()) {
    append_to_columns(field.value(), columns[field.key()]);
  }
}

json describe_probability(std::uint32_t success_count, const Runs& runs) {
  const ProbabilityEstimate estimate =
      estimate_probability(success_count, runs.size());
  return {{"probability", estimate.probability},
          {"low", estimate.low},
          {"high", estimate.high}};
}

json describe_target(const Runs& runs) {
  return describe_probability(std::count_if(runs.begin(), runs.end(),
                                            [](const pb::RunOutcome& run) {
                                              return run.meets_target();
                                            }),
                              runs);
}

class ResultDescriber {
 public:
  ResultDescriber(const plant::PlantDefinition& plant,
                  const pb::ScenarioRecord& record)
      : plant_(plant),
        record_(record),
        request_(record.request()),
        result_(decode_result(record)),
        sample_times_(list_sample_times(request_)) {}

  json describe_result(std::optional<plant::AreaIndex> area) const {
    json description = {{"from", format_time(request_.fork_time())},
                        {"to", format_time(sample_times_.back())},
                        {"replication_count", result_.scenario_runs_size()},
                        {"plant", describe_scope(0)},
                        {"series", describe_series(area)},
                        {"departures", describe_departures()},
                        {"runs", describe_runs()}};
    for (std::size_t index = 0; index < plant_.areas.size(); ++index) {
      if (!plant_.area_profiles[index].has_objects) continue;
      description["areas"][plant_.areas[index]] = describe_scope(index + 1);
    }
    if (request_.has_target())
      description["target"] = describe_with_baseline(describe_target);
    return description;
  }

 private:
  // Describes the scenario's runs, and the baseline's in the field "baseline".
  template <typename Function>
  json describe_with_baseline(Function describe) const {
    json description = describe(result_.scenario_runs());
    if (request_.includes_baseline()) {
      description["baseline"] = describe(result_.baseline_runs());
    }
    return description;
  }

  json describe_row(const pb::KpiTable& table, std::size_t row) const {
    json description;
    for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric) {
      const auto describe_view = [&](View view) -> json {
        const Estimate estimate = get_estimate(table, view, row, metric);
        return {{"mean", convert_optional(estimate.mean)},
                {"low", convert_optional(estimate.low)},
                {"high", convert_optional(estimate.high)}};
      };
      json& kpi = description[std::string(kMetricNames[metric])] =
          describe_view(kScenarioView);
      if (!request_.includes_baseline()) continue;
      kpi["baseline"] = describe_view(kBaselineView);
      kpi["difference"] = describe_view(kDifferenceView);
    }
    json& bottleneck = description["bottleneck"] =
        describe_bottleneck(get_bottleneck(table, kScenarioView, row));
    if (request_.includes_baseline()) {
      bottleneck["baseline"] =
          describe_bottleneck(get_bottleneck(table, kBaselineView, row));
    }
    return description;
  }

  json describe_bottleneck(const BottleneckEstimate& estimate) const {
    return {
        {"object", estimate.object ? json(plant_.objects[*estimate.object].name)
                                   : json()},
        {"probability", estimate.probability}};
  }

  json describe_scope(std::size_t scope) const {
    json description = describe_row(result_.totals(), scope);
    if (!request_.includes_baseline()) return description;
    const auto describe_onset = [this](bool is_present,
                                       std::uint32_t interval) {
      return is_present
                 ? json(format_time(request_.fork_time() +
                                    interval * request_.sample_interval()))
                 : json();
    };
    const pb::ScenarioResult::Onset& onset =
        result_.onsets(static_cast<int>(scope));
    description["starved_from"] =
        describe_onset(onset.has_starved_interval(), onset.starved_interval());
    description["blocked_from"] =
        describe_onset(onset.has_blocked_interval(), onset.blocked_interval());
    return description;
  }

  json describe_series(std::optional<plant::AreaIndex> area) const {
    const pb::KpiTable table =
        area ? decode_area_series(record_).areas(static_cast<int>(*area))
             : result_.plant_series();
    json series = {{"area", area ? json(plant_.areas[*area]) : json()}};
    for (std::size_t row = 0; row < sample_times_.size(); ++row) {
      series["times"].push_back(format_time(sample_times_[row]));
      append_to_columns(describe_row(table, row), series);
    }
    return series;
  }

  json describe_departures() const {
    json departures = json::array();
    for (const std::string& id : list_watched_parts(request_)) {
      json& departure = departures.emplace_back(describe_with_baseline(
          [&](const Runs& runs) { return describe_departure(id, runs); }));
      departure["id"] = id;
    }
    return departures;
  }

  json describe_departure(const std::string& id, const Runs& runs) const {
    MeanEstimator delay;
    std::uint32_t count = 0;
    std::map<ObjectIndex, std::uint32_t> exit_counts;
    for (const pb::RunOutcome& run : runs) {
      const auto departure = std::find_if(
          run.departures().begin(), run.departures().end(),
          [&id](const pb::Departure& entry) { return entry.id() == id; });
      if (departure == run.departures().end()) continue;
      ++count;
      ++exit_counts[departure->object()];
      delay.add_sample(
          static_cast<double>(departure->time() - request_.fork_time()));
    }
    const auto describe_time = [&](std::optional<double> offset) {
      const std::optional<double> mean = delay.get_mean();
      return mean && offset ? json(format_time(request_.fork_time() +
                                               std::llround(*mean + *offset)))
                            : json();
    };
    const std::optional<double> half_width = delay.compute_half_width();
    const auto exit = std::ranges::max_element(
        exit_counts, {}, [](const auto& entry) { return entry.second; });
    json description = describe_probability(count, runs);
    description["object"] =
        count > 0 ? json(plant_.objects[exit->first].name) : json();
    description["time"] = {
        {"mean", describe_time(0)},
        {"low", describe_time(half_width ? std::optional(-*half_width)
                                         : std::nullopt)},
        {"high", describe_time(half_width)}};
    return description;
  }

  json describe_runs() const {
    json descriptions = json::array();
    for (int index = 0; index < result_.scenario_runs_size(); ++index) {
      json& description = descriptions.emplace_back(describe_with_baseline(
          [&](const Runs& runs) { return describe_run(runs[index]); }));
      description["seed"] =
          request_.seed() + (result_.replications().empty()
                                 ? index
                                 : result_.replications(index));
    }
    return descriptions;
  }

  json describe_run(const pb::RunOutcome& run) const {
    json deadlocks = json::array();
    for (const pb::RunOutcome::Cycle& cycle : run.deadlocks()) {
      json& names = deadlocks.emplace_back(json::array());
      for (const ObjectIndex object : cycle.objects()) {
        names.push_back(plant_.objects[object].name);
      }
    }
    const plant::PartTotals parts = get_part_totals(run);
    json totals = plant::convert_to_json(parts);
    // A result that model version 1 or 2 computed keeps its members.
    if (run.parts().size() < sizeof(parts)) totals.erase("withdrawn");
    return {{"digest", format_digest(run.digest())},
            {"event_count", run.event_count()},
            {"parts", std::move(totals)},
            {"failed_object_count", parts.failed_object_count},
            {"deadlocks", std::move(deadlocks)}};
  }

  const plant::PlantDefinition& plant_;
  const pb::ScenarioRecord& record_;
  const pb::ScenarioRequest& request_;
  const pb::ScenarioResult result_;
  const std::vector<Time> sample_times_;
};

}  // namespace

json describe_result(const plant::PlantDefinition& plant,
                     const pb::ScenarioRecord& record,
                     std::optional<plant::AreaIndex> area) {
  if (record.result().empty()) return nullptr;
  return ResultDescriber(plant, record).describe_result(area);
}

}  // namespace twinwarp
