#include "scenario/store/result_reader.h"

#include <array>
#include <charconv>
#include <cmath>
#include <utility>

#include "base/compression.h"
#include "rpc/message_codec.h"

namespace twinwarp {
namespace {

// Converts 0.1F to 0.1, not to 0.10000000149011612.
std::optional<double> convert_to_shortest_double(float value) {
  if (std::isnan(value)) return std::nullopt;
  std::array<char, 32> text{};
  const char* const end = std::to_chars(text.begin(), text.end(), value).ptr;
  double result = 0;
  std::from_chars(text.data(), end, result);
  return result;
}

}  // namespace

pb::ScenarioResult decode_result(const pb::ScenarioRecord& record) {
  return parse_message<pb::ScenarioResult>(
      decompress_bytes(record.result()).value());
}

pb::AreaSeries decode_area_series(const pb::ScenarioRecord& record) {
  return parse_message<pb::AreaSeries>(
      decompress_bytes(record.area_series()).value());
}

Estimate create_estimate(float mean, float half_width) {
  return {convert_to_shortest_double(mean),
          convert_to_shortest_double(mean - half_width),
          convert_to_shortest_double(mean + half_width)};
}

Estimate get_estimate(const pb::KpiTable& table, View view, std::size_t row,
                      std::size_t metric) {
  const pb::Estimates& estimates =
      *std::array{&table.scenario(), &table.baseline(), &table.difference()}.at(
          view);
  const auto index = static_cast<int>(row * kMetricNames.size() + metric);
  if (index >= estimates.means_size()) return {};
  const float mean = estimates.means(index);
  const float half_width =
      estimates.half_widths().empty() ? NAN : estimates.half_widths(index);
  Estimate estimate = create_estimate(mean, half_width);
  if (!has_percentiles(table)) return estimate;
  std::transform(
      estimates.percentiles().begin() + index * std::ssize(kPercentiles),
      estimates.percentiles().begin() + (index + 1) * std::ssize(kPercentiles),
      estimate.percentiles.begin(), convert_to_shortest_double);
  return estimate;
}

BottleneckEstimate get_bottleneck(const pb::KpiTable& table, View view,
                                  std::size_t row) {
  const pb::BottleneckEstimates& estimates = view == kScenarioView
                                                 ? table.scenario_bottlenecks()
                                                 : table.baseline_bottlenecks();
  if (std::cmp_greater_equal(row, estimates.probabilities_size())) return {};
  const float probability = estimates.probabilities(static_cast<int>(row));
  BottleneckEstimate estimate;
  if (probability > 0) {
    estimate = {estimates.objects(static_cast<int>(row)),
                convert_to_shortest_double(probability).value_or(0)};
  }
  if (!estimates.candidates().empty()) {
    const auto& objects = estimates.candidates(static_cast<int>(row)).objects();
    estimate.candidates.assign(objects.begin(), objects.end());
  }
  return estimate;
}

}  // namespace twinwarp
