#include "api/scenario_csv.h"

#include <fmt/format.h>

#include <iterator>

#include "absl/strings/str_replace.h"
#include "scenario/request.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

// Without the byte order mark Excel does not read the file as UTF-8.
constexpr std::string_view kHeader =
    "\xEF\xBB\xBF"
    "scenario,area,period,from,to,kpi,mean,low,high,baseline_mean,baseline_low,"
    "baseline_high,difference_mean,difference_low,difference_high,object,"
    "baseline_object";
constexpr std::string_view kPartialColumns =
    ",partial,replications,requested_replications";

// Quotes `text`, with a leading apostrophe if a spreadsheet would otherwise
// evaluate it as a formula.
std::string format_text_cell(const std::string& text) {
  const bool is_formula =
      text.find_first_of("=+-@\t\r\n") < text.size() &&
      text.find_first_of("=+-@\t\r\n") == text.find_first_not_of(' ');
  return fmt::format("\"{}{}\"", is_formula ? "'" : "",
                     absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

void append_number_cell(const std::optional<double>& value, std::string& csv) {
  csv += ',';
  if (value) fmt::format_to(std::back_inserter(csv), "{}", *value);
}

// `prefix` holds the cells before "kpi", and `suffix` the end of the row.
void append_rows(const plant::PlantDefinition& plant, const pb::KpiTable& table,
                 std::size_t row, const std::string& prefix,
                 const std::string& suffix, std::string& csv) {
  const auto has_view = [&table](View view) {
    return view == kScenarioView || table.has_baseline();
  };
  for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric) {
    csv.append(prefix).append(kMetricNames[metric]);
    for (const View view : {kScenarioView, kBaselineView, kDifferenceView}) {
      const Estimate estimate =
          has_view(view) ? get_estimate(table, view, row, metric) : Estimate();
      for (const auto& value : {estimate.mean, estimate.low, estimate.high}) {
        append_number_cell(value, csv);
      }
    }
    csv.append(",,").append(suffix);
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
      objects += format_text_cell(plant.objects[*estimate.object].name);
  }
  csv.append(",,,").append(objects).append(suffix);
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
  std::vector<std::string> times = {format_time(request.fork_time())};
  for (const Time time : list_sample_times(request))
    times.push_back(format_time(time));
  const std::string name =
      format_text_cell(request.name().empty() ? request.id() : request.name());

  std::string csv(kHeader);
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
  csv += format_suffix("", "question");
  const std::string suffix = format_suffix(partial_cells, "");
  const std::string plant_suffix =
      format_suffix(partial_cells, format_text_cell(request.question()));
  for (int scope = 0; scope <= area_series.areas_size(); ++scope) {
    if (scope > 0 && !plant.area_profiles[scope - 1].has_objects) continue;
    const std::string area =
        scope == 0 ? "" : format_text_cell(plant.areas[scope - 1]);
    append_rows(plant, result.totals(), scope,
                fmt::format("{},{},total,{},{},", name, area, times.front(),
                            times.back()),
                scope == 0 ? plant_suffix : suffix, csv);
    const pb::KpiTable& series =
        scope == 0 ? result.plant_series() : area_series.areas(scope - 1);
    for (std::size_t row = 0; row + 1 < times.size(); ++row) {
      append_rows(plant, series, row,
                  fmt::format("{},{},interval,{},{},", name, area, times[row],
                              times[row + 1]),
                  suffix, csv);
    }
  }
  return csv;
}

}  // namespace twinwarp
