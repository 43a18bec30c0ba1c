#include "api/scenario/scenario_csv.h"

#include <fmt/format.h>

#include <iterator>

#include "api/scenario/scenario_text.h"
#include "formats/csv/csv_cells.h"
#include "scenario/request.h"
#include "scenario/statistics/settling.h"
#include "scenario/statistics/statistics.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

// Without the byte order mark Excel does not read the file as UTF-8.
constexpr std::string_view kHeader =
    "\xEF\xBB\xBF"
    "scenario,area,period,from,to,kpi,mean,low,high,baseline_mean,baseline_low,"
    "baseline_high,difference_mean,difference_low,difference_high,object,"
    "baseline_object";
constexpr std::string_view kPercentileColumns =
    ",p10,p50,p90,baseline_p10,baseline_p50,baseline_p90,difference_p10,"
    "difference_p50,difference_p90";
constexpr std::string_view kPartialColumns =
    ",partial,replications,requested_replications";

void append_number_cell(const std::optional<double>& value, std::string& csv) {
  csv += ',';
  if (value) fmt::format_to(std::back_inserter(csv), "{}", *value);
}

// `prefix` holds the cells before "kpi", and `suffix` the end of the row.
void append_rows(const plant::PlantDefinition& plant, const pb::KpiTable& table,
                 std::size_t row, const std::string& prefix,
                 const std::string& suffix, bool has_percentile_columns,
                 std::string& csv) {
  const auto has_view = [&table](View view) {
    return view == kScenarioView || table.has_baseline();
  };
  for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric) {
    csv.append(prefix).append(kMetricNames[metric]);
    std::string percentile_cells;
    for (const View view : {kScenarioView, kBaselineView, kDifferenceView}) {
      const Estimate estimate =
          has_view(view) ? get_estimate(table, view, row, metric) : Estimate();
      for (const auto& value : {estimate.mean, estimate.low, estimate.high}) {
        append_number_cell(value, csv);
      }
      if (!has_percentile_columns) continue;
      for (const auto& value : estimate.percentiles)
        append_number_cell(value, percentile_cells);
    }
    csv.append(",,").append(percentile_cells).append(suffix);
  }
  csv.append(prefix).append("bottleneck");
  std::string objects;
  for (const View view : {kScenarioView, kBaselineView}) {
    const BottleneckEstimate estimate = has_view(view)
                                            ? get_bottleneck(table, view, row)
                                            : BottleneckEstimate();
    append_number_cell(
        estimate.object ? std::optional(estimate.probability) : std::nullopt,
        csv);
    csv += ",,";
    objects += ',';
    if (estimate.object)
      objects +=
          format_text_cell(std::string(plant.objects[*estimate.object].name));
  }
  csv.append(",,,").append(objects);
  if (has_percentile_columns)
    csv.append(std::ranges::count(kPercentileColumns, ','), ',');
  csv += suffix;
}

void append_target_row(const pb::ScenarioResult& result,
                       bool has_percentile_columns, std::string& csv) {
  csv += "target_probability";
  for (const auto* runs : {&result.scenario_runs(), &result.baseline_runs()}) {
    if (runs->empty()) {
      csv += ",,,";
      continue;
    }
    const ProbabilityEstimate estimate = estimate_probability(
        std::ranges::count_if(*runs, &pb::RunOutcome::meets_target),
        runs->size());
    for (const double value :
         {estimate.probability, estimate.low, estimate.high})
      append_number_cell(value, csv);
  }
  csv += ",,,,,";
  if (has_percentile_columns)
    csv.append(std::ranges::count(kPercentileColumns, ','), ',');
}

}  // namespace

bool is_result_partial(const pb::ScenarioRecord& record) {
  return record.state() != pb::ScenarioRecord::DONE;
}

std::string format_scenario_csv(const plant::PlantDefinition& plant,
                                const pb::ScenarioRecord& record) {
  const pb::ScenarioRequest& request = record.request();
  const pb::ScenarioResult result = decode_result(record);
  const pb::AreaSeries area_series = decode_area_series(record);
  const plant::Interval window = get_window(request);
  const std::vector<Time> times = list_series_times(request);
  const std::string name =
      format_text_cell(request.name().empty() ? request.id() : request.name());

  std::string csv(kHeader);
  const bool has_percentile_columns = has_percentiles(result.totals());
  if (has_percentile_columns) csv += kPercentileColumns;
  std::string partial_cells;
  if (is_result_partial(record)) {
    csv += kPartialColumns;
    partial_cells = fmt::format(",true,{},{}", result.scenario_runs_size(),
                                request.replication_count());
  }
  // The question can be long, so only the totals of the plant repeat it. A
  // record of format version 2 or earlier has none.
  const auto format_suffix = [&](const std::string& cells,
                                 const std::string& question) {
    return cells + (request.question().empty() ? "" : "," + question) + "\r\n";
  };
  const bool is_comparison = !request.alternatives().empty();
  csv += format_suffix(is_comparison ? ",alternative" : "", "question");
  const auto append_scope = [&](const pb::ScenarioResult& totals, int scope,
                                const std::string& cells) {
    if (scope > 0 && !plant.area_profiles[scope - 1].has_objects) return;
    const std::string area =
        scope == 0 ? "" : format_text_cell(plant.areas[scope - 1]);
    const auto append_period = [&](const pb::KpiTable& table, std::size_t row,
                                   std::string_view period, Time from,
                                   Time to) {
      const bool has_question = scope == 0 && period == "total";
      append_rows(
          plant, table, row,
          fmt::format("{},{},{},{},{},", name, area, period, format_time(from),
                      format_time(to)),
          format_suffix(
              cells, has_question ? format_text_cell(request.question()) : ""),
          has_percentile_columns, csv);
    };
    append_period(totals.totals(), scope, "total", window.begin, window.end);
    if (scope == 0 && request.has_target()) {
      csv += fmt::format("{},,total,{},{},", name, format_time(window.begin),
                         format_time(window.end));
      append_target_row(totals, has_percentile_columns, csv);
      csv += format_suffix(cells, format_text_cell(request.question()));
    }
    if (const Time end = window.end + request.extension(); end > window.end) {
      append_period(totals.beyond_totals(), scope, "beyond", window.end, end);
      if (is_conclusive(request, result))
        append_period(totals.overall_totals(), scope, "overall", window.begin,
                      end);
    }
    if (is_comparison) return;
    const pb::KpiTable& series =
        scope == 0 ? result.plant_series() : area_series.areas(scope - 1);
    for (std::size_t row = 0; row + 1 < times.size(); ++row)
      append_period(series, row, "interval", times[row], times[row + 1]);
  };
  for (int index = 0; index <= result.later_alternatives_size(); ++index) {
    std::string cells = partial_cells;
    if (is_comparison)
      cells += ',' + format_text_cell(
                         format_alternative(request.alternatives(index)));
    for (int scope = 0; scope <= area_series.areas_size(); ++scope)
      append_scope(index == 0 ? result : result.later_alternatives(index - 1),
                   scope, cells);
  }
  return csv;
}

}  // namespace twinwarp
