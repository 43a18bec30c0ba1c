#include "scenario/scheduler/result_aggregator.h"

#include <algorithm>
#include <cmath>

#include "base/compression.h"
#include "base/cooperative_yield.h"
#include "base/record_codec.h"
#include "rpc/message_codec.h"
#include "scenario/request.h"
#include "scenario/run/run_result.h"

namespace twinwarp {
namespace {

// The excess share of time over the baseline that marks an onset.
constexpr double kOnsetShare = 0.1;

void append_estimate(const MeanEstimator& estimator, bool has_intervals,
                     pb::Estimates& estimates) {
  count_work_steps();
  estimates.add_means(static_cast<float>(estimator.get_mean().value_or(NAN)));
  if (!has_intervals) return;
  estimates.add_half_widths(
      static_cast<float>(estimator.compute_half_width().value_or(NAN)));
}

void append_bottleneck(const std::map<ObjectIndex, std::uint32_t>& counts,
                       int replication_count,
                       pb::BottleneckEstimates& estimates) {
  std::pair<ObjectIndex, std::uint32_t> mode = {0, 0};
  for (const auto& entry : counts) {
    if (entry.second > mode.second) mode = entry;
  }
  estimates.add_objects(mode.first);
  estimates.add_probabilities(static_cast<float>(mode.second) /
                              static_cast<float>(replication_count));
}

}  // namespace

ResultAggregator::ResultAggregator(SharedDefinition definition,
                                   pb::ScenarioRequest request)
    : definition_(std::move(definition)),
      request_(std::move(request)),
      scope_count_(definition_->areas.size() + 1),
      interval_count_(list_sample_times(request_).size() + 1),
      rows_(scope_count_ * interval_count_) {}

void ResultAggregator::add_replication(std::uint32_t replication,
                                       std::span<const pb::RunResult> runs) {
  auto& replications = *outcomes_.mutable_replications();
  const auto position = std::ranges::lower_bound(replications, replication) -
                        replications.begin();
  replications.Add(replication);
  std::ranges::sort(replications);
  std::vector<std::vector<MetricValues>> values;
  for (const pb::RunResult& run : runs) {
    const std::size_t view = values.size();
    values.push_back(derive_rows(run));
    count_bottlenecks(run, view);
    auto& outcomes = view == kScenarioView ? *outcomes_.mutable_scenario_runs()
                                           : *outcomes_.mutable_baseline_runs();
    pb::RunOutcome& outcome = *outcomes.Add();
    outcome = run.outcome();
    outcome.set_meets_target(meets_target(values.back()));
    std::rotate(outcomes.pointer_begin() + position, outcomes.pointer_end() - 1,
                outcomes.pointer_end());
  }
  for (std::size_t row = 0; row < rows_.size(); ++row) {
    for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric) {
      auto& views = rows_[row].metrics;
      const auto& scenario = values[kScenarioView][row][metric];
      if (scenario) views[kScenarioView][metric].add_sample(*scenario);
      if (!request_.includes_baseline()) continue;
      const auto& baseline = values[kBaselineView][row][metric];
      if (baseline) views[kBaselineView][metric].add_sample(*baseline);
      if (scenario && baseline) {
        views[kDifferenceView][metric].add_sample(*scenario - *baseline);
      }
    }
  }
}

std::vector<MetricValues> ResultAggregator::derive_rows(
    const pb::RunResult& run) const {
  std::vector<MetricValues> rows(rows_.size());
  const auto derive_interval = [&](std::size_t interval,
                                   const plant::KpiTotals& from,
                                   const plant::KpiTotals& to) {
    const Duration length = to.time - from.time;
    rows[get_row_index(0, interval)] =
        list_metric_values(plant::derive_kpis(from.plant, to.plant, length));
    for (const auto& [area, counters] : to.areas) {
      rows[get_row_index(area + 1, interval)] = list_metric_values(
          plant::derive_kpis(from.areas.at(area), counters, length));
    }
  };
  const plant::KpiTotals first = get_sample_totals(run, 0);
  plant::KpiTotals previous = first;
  for (int sample = 1; sample < run.samples_size(); ++sample) {
    plant::KpiTotals current = get_sample_totals(run, sample);
    derive_interval(sample, previous, current);
    previous = std::move(current);
  }
  derive_interval(0, first, previous);
  return rows;
}

void ResultAggregator::count_bottlenecks(const pb::RunResult& run,
                                         std::size_t view) {
  for (int interval = 0; interval < run.intervals_size(); ++interval) {
    const auto count_bottleneck = [&](std::size_t scope,
                                      const pb::Bottleneck& bottleneck) {
      if (bottleneck.milliseconds() == 0) return;
      ++rows_[get_row_index(scope, interval)]
            .bottleneck_counts[view][bottleneck.object()];
    };
    pb::Bottleneck longest;
    for (const auto& entry : run.intervals(interval).area_bottlenecks()) {
      count_bottleneck(entry.first + 1, entry.second);
      update_longest_active(entry.second, longest);
    }
    count_bottleneck(0, longest);
  }
}

bool ResultAggregator::meets_target(
    const std::vector<MetricValues>& rows) const {
  if (!request_.has_target()) return false;
  const pb::ScenarioTarget& target = request_.target();
  const auto area = definition_->find_area(target.area());
  const std::optional<double> value = rows[get_row_index(
      area ? *area + 1 : 0, 0)][get_metric_index(target.kpi())];
  return value && !(target.has_at_least() && *value < target.at_least()) &&
         !(target.has_at_most() && *value > target.at_most());
}

std::string ResultAggregator::encode_state() const {
  std::string state;
  for (const Row& row : rows_) {
    append_record(state, row.metrics);
    for (const auto& counts : row.bottleneck_counts) {
      append_record(state, static_cast<std::uint32_t>(counts.size()));
      for (const auto& [object, count] : counts) {
        count_work_steps();
        append_record(state, object);
        append_record(state, count);
      }
    }
  }
  return state;
}

void ResultAggregator::restore_state(const pb::ScenarioRecord& record) {
  const auto result = parse_message<pb::ScenarioResult>(
      decompress_bytes(record.result()).value());
  *outcomes_.mutable_scenario_runs() = result.scenario_runs();
  *outcomes_.mutable_baseline_runs() = result.baseline_runs();
  for (int index = 0; index < result.scenario_runs_size(); ++index)
    outcomes_.add_replications(index);
  const auto area_series = parse_message<pb::AreaSeries>(
      decompress_bytes(record.area_series()).value());
  std::string_view state = area_series.aggregator_state();
  for (Row& row : rows_) {
    row.metrics = consume_record<decltype(row.metrics)>(state);
    for (auto& counts : row.bottleneck_counts) {
      for (auto size = consume_record<std::uint32_t>(state); size > 0; --size) {
        count_work_steps();
        const auto object = consume_record<ObjectIndex>(state);
        counts[object] = consume_record<std::uint32_t>(state);
      }
    }
  }
  TWINWARP_CHECK(state.empty());
}

void ResultAggregator::encode_result(pb::ScenarioRecord& record,
                                     bool includes_state) const {
  pb::ScenarioResult result = outcomes_;
  pb::AreaSeries area_series;
  for (std::size_t scope = 0; scope < scope_count_; ++scope) {
    append_row(rows_[get_row_index(scope, 0)], *result.mutable_totals());
    pb::KpiTable& series =
        scope == 0 ? *result.mutable_plant_series() : *area_series.add_areas();
    for (std::size_t interval = 1; interval < interval_count_; ++interval) {
      append_row(rows_[get_row_index(scope, interval)], series);
    }
    if (request_.includes_baseline()) *result.add_onsets() = find_onset(scope);
  }
  if (includes_state) area_series.set_aggregator_state(encode_state());
  record.set_result(compress_bytes(result.SerializeAsString()));
  record.set_area_series(compress_bytes(area_series.SerializeAsString()));
}

void ResultAggregator::append_row(const Row& row, pb::KpiTable& table) const {
  const int replication_count = outcomes_.scenario_runs_size();
  const auto append_view = [&](std::size_t view, pb::Estimates& estimates) {
    for (const MeanEstimator& estimator : row.metrics[view]) {
      append_estimate(estimator, replication_count > 1, estimates);
    }
  };
  append_view(kScenarioView, *table.mutable_scenario());
  append_bottleneck(row.bottleneck_counts[kScenarioView], replication_count,
                    *table.mutable_scenario_bottlenecks());
  if (!request_.includes_baseline()) return;
  append_view(kBaselineView, *table.mutable_baseline());
  append_view(kDifferenceView, *table.mutable_difference());
  append_bottleneck(row.bottleneck_counts[kBaselineView], replication_count,
                    *table.mutable_baseline_bottlenecks());
}

pb::ScenarioResult::Onset ResultAggregator::find_onset(
    std::size_t scope) const {
  pb::ScenarioResult::Onset onset;
  for (std::size_t interval = interval_count_ - 1; interval > 0; --interval) {
    const auto exceeds_baseline = [&](std::string_view metric) {
      return rows_[get_row_index(scope, interval)]
                 .metrics[kDifferenceView][get_metric_index(metric)]
                 .get_mean() >= kOnsetShare;
    };
    if (exceeds_baseline("starved_share"))
      onset.set_starved_interval(interval - 1);
    if (exceeds_baseline("blocked_share"))
      onset.set_blocked_interval(interval - 1);
  }
  return onset;
}

}  // namespace twinwarp
