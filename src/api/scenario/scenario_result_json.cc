#include "api/scenario/scenario_result_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "absl/strings/ascii.h"
#include "api/scenario/due_order_json.h"
#include "api/scenario/scenario_text.h"
#include "api/scenario/study_json.h"
#include "api/scenario/threshold_json.h"
#include "scenario/request.h"
#include "scenario/run/run_result.h"
#include "scenario/statistics/ranking.h"
#include "scenario/statistics/settling.h"
#include "scenario/statistics/statistics.h"
#include "scenario/store/result_reader.h"
#include "scenario/study.h"

namespace twinwarp {
namespace {

using nlohmann::json;
using Runs = google::protobuf::RepeatedPtrField<pb::RunOutcome>;

json convert_optional(const std::optional<double>& value) {
  return value ? json(*value) : json();
}

json describe_estimate(const Estimate& estimate, bool includes_percentiles) {
  json description = {{"mean", convert_optional(estimate.mean)},
                      {"low", convert_optional(estimate.low)},
                      {"high", convert_optional(estimate.high)}};
  if (!includes_percentiles) return description;
  for (std::size_t index = 0; index < kPercentiles.size(); ++index)
    description[fmt::format("p{}", kPercentiles[index])] =
        convert_optional(estimate.percentiles[index]);
  return description;
}

// Returns the IDs that the "orders" changes of `request` plan.
std::set<std::string> list_ordered_ids(const pb::ScenarioRequest& request) {
  std::set<std::string> ids;
  if (request.changes().empty()) return ids;
  for (const json& change : json::parse(request.changes())) {
    for (const json& order : change.value("orders", json::array())) {
      if (order.value("cancel", json()) != json(true))
        ids.insert(format_change_value(order.at("id")));
    }
  }
  return ids;
}

// A body that only the what-if's own orders name is unknown at the fork time.
json describe_watched_part(const pb::WatchedPart& part, bool is_ordered) {
  if (part.is_untraceable()) {
    return {{"status", "unknown"},
            {"reason",
             "its order has started, but the twin has no record of its part "
             "until a reader identifies it"},
            {"probability", nullptr},
            {"low", nullptr},
            {"high", nullptr}};
  }
  // In the order of pb::WatchedPart::Status.
  const std::array names = {is_ordered ? "not_started" : "unknown",
                            "not_started", "in_plant", "left", "in_plant"};
  json description = {{"status", names.at(part.status())}};
  if (part.has_departure_time())
    description.update({{"left_at", format_time(part.departure_time())},
                        {"fate", part.fate()}});
  return description;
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
        is_conclusive_(is_conclusive(request_, result_)),
        window_(get_window(request_)),
        series_times_(list_series_times(request_)) {}

  json describe_result(std::optional<plant::AreaIndex> area) const {
    json description = {{"from", format_time(window_.begin)},
                        {"to", format_time(window_.end)},
                        {"replication_count", result_.scenario_runs_size()},
                        {"plant", describe_scope(0)},
                        {"series", describe_series(area)},
                        {"departures", describe_departures(result_, 0)},
                        {"runs", describe_runs()}};
    for (std::size_t index = 0; index < plant_.areas.size(); ++index) {
      if (!plant_.area_profiles[index].has_objects && area != index) continue;
      description["areas"][plant_.areas[index]] = describe_scope(index + 1);
    }
    // The results of model versions 1 and 2 keep their members.
    if (const pb::RunOutcome& run = result_.scenario_runs(0);
        run.parts().size() == sizeof(plant::PartTotals)) {
      description["estimated_object_count"] =
          get_part_totals(run).estimated_object_count;
    }
    add_target_and_extension(result_, area, description);
    if (result_.settling().has_is_settled())
      description["is_settled"] = are_alternatives_settled(result_);
    if (!request_.alternatives().empty())
      description["alternatives"] = describe_alternatives(area);
    add_study_result(request_, result_, description);
    return description;
  }

 private:
  // Describes the scenario's runs, and the baseline's in the field "baseline".
  template <typename Function>
  json describe_with_baseline(const pb::ScenarioResult& result,
                              Function describe) const {
    json description = describe(result.scenario_runs());
    if (request_.includes_baseline()) {
      description["baseline"] = describe(result.baseline_runs());
    }
    return description;
  }

  // Has the plant, and `area` if there is one.
  json describe_totals(const pb::KpiTable& table,
                       std::optional<plant::AreaIndex> area) const {
    json description = {{"plant", describe_row(table, 0)},
                        {"areas", json::object()}};
    if (area)
      description["areas"][plant_.areas[*area]] =
          describe_row(table, *area + 1);
    return description;
  }

  void add_target_and_extension(const pb::ScenarioResult& result,
                                std::optional<plant::AreaIndex> area,
                                json& description) const {
    add_threshold_estimates(plant_, request_, result, description);
    add_due_estimates(request_, result, description);
    if (request_.has_target())
      description["target"] = describe_with_baseline(result, describe_target);
    if (result.has_settling()) {
      const pb::ScenarioResult::Settling& settling = result.settling();
      const bool is_known = settling.has_is_settled();
      description["is_settled"] =
          is_known ? json(settling.is_settled()) : json();
      description["pending_job_difference"] =
          is_known ? json(settling.pending_job_difference()) : json();
    }
    if (request_.extension() == 0) return;
    description["extension"] = {
        {"to", format_time(window_.end + request_.extension())},
        {"beyond", describe_totals(result.beyond_totals(), area)},
        {"overall", is_conclusive_
                        ? describe_totals(result.overall_totals(), area)
                        : json()}};
  }

  json describe_alternatives(std::optional<plant::AreaIndex> area) const {
    json descriptions;
    std::vector<RankedAlternative> entries =
        rank_alternatives(request_, result_);
    if (!is_conclusive_)
      std::ranges::sort(entries, {}, &RankedAlternative::index);
    for (const RankedAlternative& entry : entries) {
      json& description = descriptions.emplace_back(
          describe_totals(entry.result->totals(), area));
      description.update(
          {{"index", entry.index},
           {"rank", is_conclusive_ ? json(entry.rank) : json()},
           {"name", format_alternative(request_.alternatives(entry.index))},
           {"difference_from_best",
            describe_estimate(
                is_conclusive_ ? entry.difference_from_best : Estimate(),
                false)},
           {"departures", describe_departures(*entry.result, entry.index)}});
      add_deadlocks(*entry.result, description);
      add_target_and_extension(*entry.result, area, description);
    }
    return descriptions;
  }

  json describe_row(const pb::KpiTable& table, std::size_t row) const {
    json description;
    for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric) {
      const auto describe_view = [&](View view) -> json {
        return describe_estimate(get_estimate(table, view, row, metric),
                                 has_percentiles(table));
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
    json description = {
        {"object", estimate.object ? json(plant_.objects[*estimate.object].name)
                                   : json()},
        {"probability", estimate.probability}};
    for (const ObjectIndex object : estimate.candidates)
      description["candidates"].push_back(plant_.objects[object].name);
    return description;
  }

  json describe_scope(std::size_t scope) const {
    json description = describe_row(result_.totals(), scope);
    if (!request_.includes_baseline()) return description;
    const auto describe_onset = [this](bool is_present,
                                       std::uint32_t interval) {
      return is_present ? json(format_time(series_times_.at(interval)))
                        : json();
    };
    const pb::ScenarioResult::Onset& onset =
        std::cmp_less(scope, result_.onsets_size())
            ? result_.onsets(static_cast<int>(scope))
            : pb::ScenarioResult::Onset::default_instance();
    description["starved_from"] =
        describe_onset(onset.has_starved_interval(), onset.starved_interval());
    description["blocked_from"] =
        describe_onset(onset.has_blocked_interval(), onset.blocked_interval());
    return description;
  }

  pb::KpiTable decode_area_table(plant::AreaIndex area) const {
    const pb::AreaSeries series = decode_area_series(record_);
    if (std::cmp_greater_equal(area, series.areas_size())) return {};
    return series.areas(static_cast<int>(area));
  }

  json describe_series(std::optional<plant::AreaIndex> area) const {
    const pb::KpiTable table =
        area ? decode_area_table(*area) : result_.plant_series();
    json series = {{"area", area ? json(plant_.areas[*area]) : json()}};
    for (std::size_t row = 0; row + 1 < series_times_.size(); ++row) {
      series["times"].push_back(format_time(series_times_[row + 1]));
      append_to_columns(describe_row(table, row), series);
    }
    return series;
  }

  json describe_departures(const pb::ScenarioResult& result,
                           std::size_t alternative_index) const {
    if (list_watched_parts(request_).empty()) return json::array();
    const std::set<std::string> ordered_ids =
        list_ordered_ids(list_alternatives(request_).at(alternative_index));
    json departures = json::array();
    for (const std::string& id : list_watched_parts(request_)) {
      json& departure = departures.emplace_back(
          describe_with_baseline(result, [&](const Runs& runs) {
            return describe_departure(get_simulated_id(request_, id), runs);
          }));
      departure["id"] = id;
      if (const auto part = request_.watched_parts().find(id);
          part != request_.watched_parts().end())
        departure.update(
            describe_watched_part(part->second, ordered_ids.contains(id)));
      if (departure.contains("reason")) departure.erase("baseline");
    }
    return departures;
  }

  json describe_departure(const std::string& id, const Runs& runs) const {
    MeanEstimator delay;
    // A body that does not leave counts as infinitely late.
    std::vector<double> delays(runs.size(), INFINITY);
    std::uint32_t count = 0;
    std::uint32_t within_horizon_count = 0;
    std::map<ObjectIndex, std::uint32_t> exit_counts;
    for (const pb::RunOutcome& run : runs) {
      const auto departure = std::find_if(
          run.departures().begin(), run.departures().end(),
          [&id](const pb::Departure& entry) { return entry.id() == id; });
      if (departure == run.departures().end()) continue;
      ++exit_counts[departure->object()];
      if (departure->time() <= window_.end) ++within_horizon_count;
      delays[count] =
          static_cast<double>(departure->time() - request_.fork_time());
      delay.add_sample(delays[count++]);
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
    if (within_horizon_count < count) {
      description["within_horizon"] =
          describe_probability(within_horizon_count, runs);
    }
    description["object"] =
        count > 0 ? json(plant_.objects[exit->first].name) : json();
    description["time"] = {
        {"mean", describe_time(0)},
        {"low", describe_time(half_width ? std::optional(-*half_width)
                                         : std::nullopt)},
        {"high", describe_time(half_width)}};
    if (!has_percentiles(result_.totals())) return description;
    std::ranges::sort(delays);
    for (const int percent : kPercentiles) {
      const double value = compute_percentile(delays, percent);
      description["time"][fmt::format("p{}", percent)] =
          std::isfinite(value)
              ? json(format_time(request_.fork_time() + std::llround(value)))
              : json();
    }
    return description;
  }

  json describe_runs() const {
    json descriptions = json::array();
    for (int index = 0; index < result_.scenario_runs_size(); ++index) {
      json& description = descriptions.emplace_back(describe_with_baseline(
          result_,
          [&](const Runs& runs) { return describe_run(runs[index]); }));
      description["seed"] = get_seed(index);
    }
    return descriptions;
  }

  std::uint64_t get_seed(int run_index) const {
    return request_.seed() + (result_.replications().empty()
                                  ? run_index
                                  : result_.replications(run_index));
  }

  void add_deadlocks(const pb::ScenarioResult& result,
                     json& description) const {
    for (int index = 0; index < result.scenario_runs_size(); ++index) {
      for (const json& cycle : describe_deadlocks(result.scenario_runs(index)))
        description["deadlocks"].push_back(
            {{"seed", get_seed(index)}, {"objects", cycle}});
    }
  }

  json describe_deadlocks(const pb::RunOutcome& run) const {
    json deadlocks = json::array();
    for (const pb::RunOutcome::Cycle& cycle : run.deadlocks()) {
      json& names = deadlocks.emplace_back(json::array());
      for (const ObjectIndex object : cycle.objects()) {
        names.push_back(plant_.objects[object].name);
      }
    }
    return deadlocks;
  }

  json describe_run(const pb::RunOutcome& run) const {
    const plant::PartTotals parts = get_part_totals(run);
    json totals = plant::convert_to_json(parts);
    // A result that model version 1 or 2 computed keeps its members.
    if (run.parts().size() <= offsetof(plant::PartTotals, withdrawn))
      totals.erase("withdrawn");
    return {{"digest", format_digest(run.digest())},
            {"event_count", run.event_count()},
            {"parts", std::move(totals)},
            {"failed_object_count", parts.failed_object_count},
            {"deadlocks", describe_deadlocks(run)}};
  }

  const plant::PlantDefinition& plant_;
  const pb::ScenarioRecord& record_;
  const pb::ScenarioRequest& request_;
  const pb::ScenarioResult result_;
  const bool is_conclusive_;
  const plant::Interval window_;
  const std::vector<Time> series_times_;
};

}  // namespace

json describe_result(const plant::PlantDefinition& plant,
                     const pb::ScenarioRecord& record,
                     std::optional<plant::AreaIndex> area) {
  if (record.result().empty() || is_screening(record.request())) return nullptr;
  return ResultDescriber(plant, record).describe_result(area);
}

}  // namespace twinwarp
