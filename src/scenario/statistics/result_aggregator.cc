#include "scenario/statistics/result_aggregator.h"

#include <algorithm>
#include <cmath>

#include "base/compression.h"
#include "base/cooperative_yield.h"
#include "base/record_codec.h"
#include "plant/kpi/bottleneck.h"
#include "rpc/message_codec.h"
#include "scenario/request.h"
#include "scenario/run/run_result.h"
#include "scenario/statistics/due_estimates.h"
#include "scenario/statistics/settling.h"
#include "scenario/store/result_reader.h"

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

// Takes the value at `index` from each of `samples`.
void append_percentiles(const auto& samples, std::size_t index,
                        pb::Estimates& estimates) {
  std::vector<double> values;
  for (const auto* replication : samples) {
    if (!std::isnan((*replication)[index]))
      values.push_back((*replication)[index]);
  }
  count_work_steps(values.size() / 4);
  std::ranges::sort(values);
  for (const int percent : kPercentiles)
    estimates.add_percentiles(
        static_cast<float>(compute_percentile(values, percent)));
}

// A candidate of the result is one in at least half as many replications as the
// most frequent candidate.
void append_candidates(const BottleneckCounts& counts, ObjectIndex bottleneck,
                       std::size_t max_count,
                       pb::BottleneckEstimates::Candidates& candidates) {
  int highest_count = 0;
  for (const auto& entry : counts)
    highest_count = std::max<int>(highest_count, entry.second.candidate_count);
  std::vector<std::pair<ObjectIndex, BottleneckCount>> entries;
  for (const auto& [object, count] : counts) {
    if (object == bottleneck || 2 * count.candidate_count >= highest_count)
      entries.emplace_back(object, count);
  }
  count_work_steps(counts.size());
  std::ranges::stable_sort(entries, std::greater(), [&](const auto& entry) {
    return std::tuple(entry.first == bottleneck, entry.second.candidate_count,
                      -entry.second.rank_sum);
  });
  entries.resize(std::min(entries.size(), max_count));
  for (const auto& entry : entries) candidates.add_objects(entry.first);
}

void append_bottleneck(const BottleneckCounts& counts, int replication_count,
                       std::size_t max_candidate_count,
                       pb::BottleneckEstimates& estimates) {
  std::pair<ObjectIndex, std::uint32_t> mode = {0, 0};
  for (const auto& [object, count] : counts) {
    if (count.first_count > mode.second) mode = {object, count.first_count};
  }
  // A series has no candidates: its intervals are too short to decide.
  if (max_candidate_count == 0 ||
      2 * static_cast<int>(mode.second) <= replication_count)
    mode = {plant::kNoObject, 0};
  estimates.add_objects(mode.first);
  estimates.add_probabilities(static_cast<float>(mode.second) /
                              static_cast<float>(replication_count));
  if (max_candidate_count == 0) return;
  append_candidates(counts, mode.first, max_candidate_count,
                    *estimates.add_candidates());
}

// Counts the rows that are not in a series, of all alternatives.
std::size_t count_total_rows(const pb::ScenarioRequest& request,
                             std::size_t area_count) {
  return (area_count + 1) *
         (request.extension() > 0 || request.settling().is_extensible() ? 3
                                                                        : 1) *
         std::max(request.alternatives_size(), 1);
}

}  // namespace

std::size_t count_sample_bytes(const pb::ScenarioRequest& request,
                               std::size_t area_count) {
  // The last stage of a study may have the most.
  return count_total_rows(request, area_count) *
         std::max(request.replication_count(),
                  request.study().replication_count()) *
         3 * kMetricNames.size() * sizeof(float);
}

std::size_t estimate_result_bytes(const pb::ScenarioRequest& request,
                                  std::size_t area_count) {
  // Two aggregators have each row, and so does the encoded result.
  constexpr std::size_t kBytesPerRow = 3000;
  // For the candidates of a row outside the series.
  constexpr std::size_t kCandidateBytesPerRow = 3000;
  constexpr std::size_t kJsonBytesPerView = 10'000;
  const std::size_t row_count =
      count_total_rows(request, area_count) +
      (area_count + 1) * (list_series_times(request).size() - 1);
  return std::max(
      row_count * kBytesPerRow +
          count_total_rows(request, area_count) * kCandidateBytesPerRow +
          count_sample_bytes(request, area_count),
      area_count * kJsonBytesPerView * (request.includes_baseline() ? 3 : 1));
}

ResultAggregator::ResultAggregator(SharedDefinition definition,
                                   pb::ScenarioRequest request,
                                   int alternative_index)
    : definition_(std::move(definition)),
      request_(std::move(request)),
      alternative_index_(alternative_index),
      first_sample_(get_window(request_).begin > request_.fork_time() ? 1 : 0),
      last_sample_(first_sample_ +
                   static_cast<int>(list_series_times(request_).size()) - 1),
      scope_count_(definition_->areas.size() + 1),
      period_count_(request_.extension() > 0 ? 3 : 1),
      interval_count_(period_count_ + (alternative_index > 0
                                           ? 0
                                           : last_sample_ - first_sample_)),
      rows_(scope_count_ * interval_count_) {
  if (alternative_index > 0) return;
  for (int index = 1; index < request_.alternatives_size(); ++index)
    later_alternatives_.emplace_back(definition_, request_, index);
}

void ResultAggregator::add_replication(std::uint32_t replication,
                                       std::span<const pb::RunResult> runs) {
  TWINWARP_CHECK(runs.size() == count_runs_per_replication(request_));
  std::vector<const pb::RunResult*> views = {runs.data()};
  if (request_.includes_baseline()) views.push_back(&runs[kBaselineView]);
  add_runs(replication, views);
  for (std::size_t index = 0; index < later_alternatives_.size(); ++index) {
    views[kScenarioView] = &runs[views.size() + index];
    later_alternatives_[index].add_runs(replication, views);
  }
}

void ResultAggregator::add_runs(std::uint32_t replication,
                                const std::vector<const pb::RunResult*>& runs) {
  auto& replications = *outcomes_.mutable_replications();
  const auto position = std::ranges::lower_bound(replications, replication) -
                        replications.begin();
  replications.Add(replication);
  std::ranges::sort(replications);
  std::vector<std::vector<MetricValues>> values;
  for (std::size_t view = 0; view < runs.size(); ++view) {
    const pb::RunResult& run = *runs[view];
    values.push_back(derive_rows(run));
    count_bottlenecks(run, view);
    auto& outcomes = view == kScenarioView ? *outcomes_.mutable_scenario_runs()
                                           : *outcomes_.mutable_baseline_runs();
    pb::RunOutcome& outcome = *outcomes.Add();
    outcome = run.outcome();
    limit_due_orders(request_, outcome);
    outcome.set_start_job_count(get_sample_totals(run, 0).plant.job_count);
    outcome.set_meets_target(meets_target(values.back()));
    if (view == kScenarioView && request_.has_settling()) {
      *outcome.mutable_settling() = measure_settling(
          request_, alternative_index_, run, *runs[kBaselineView]);
    }
    if (!request_.rank_kpi().empty()) {
      const auto value =
          values
              .back()[period_count_ - 1][get_metric_index(request_.rank_kpi())];
      if (value) outcome.set_rank_value(*value);
    }
    std::rotate(outcomes.pointer_begin() + position, outcomes.pointer_end() - 1,
                outcomes.pointer_end());
  }
  values.resize(2, std::vector<MetricValues>(rows_.size()));
  const auto block =
      std::make_shared<std::vector<Samples>>(scope_count_ * period_count_);
  sample_blocks_.push_back(block);
  Samples* next_samples = block->data();
  for (std::size_t row = 0; row < rows_.size(); ++row) {
    Samples* const row_samples =
        row % interval_count_ < period_count_ ? next_samples++ : nullptr;
    if (row_samples != nullptr) rows_[row].samples.push_back(row_samples);
    for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric) {
      const double scenario = values[kScenarioView][row][metric].value_or(NAN);
      const double baseline = values[kBaselineView][row][metric].value_or(NAN);
      const std::array samples = {scenario, baseline, scenario - baseline};
      for (std::size_t view = 0; view < samples.size(); ++view) {
        if (!std::isnan(samples[view]))
          rows_[row].metrics[view][metric].add_sample(samples[view]);
        if (row_samples != nullptr)
          (*row_samples)[metric * samples.size() + view] =
              static_cast<float>(samples[view]);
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
  plant::KpiTotals previous = get_sample_totals(run, first_sample_);
  const plant::KpiTotals start =
      request_.window_start_totals().empty()
          ? previous
          : plant::decode_kpi_totals(request_.window_start_totals()).value();
  int sample = first_sample_;
  for (auto interval = period_count_; interval < interval_count_; ++interval) {
    plant::KpiTotals current = get_sample_totals(run, ++sample);
    derive_interval(interval, previous, current);
    previous = std::move(current);
  }
  const plant::KpiTotals window_end = get_sample_totals(run, last_sample_);
  derive_interval(kWindowPeriod, start, window_end);
  if (period_count_ > 1) {
    const plant::KpiTotals end = get_sample_totals(run, run.samples_size() - 1);
    derive_interval(kBeyondPeriod, window_end, end);
    derive_interval(kOverallPeriod, start, end);
  }
  return rows;
}

void ResultAggregator::count_bottlenecks(const pb::RunResult& run,
                                         std::size_t view) {
  for (std::size_t period = 0; period < period_count_; ++period) {
    // A shared baseline may have an extension that this request lacks.
    const auto& scopes =
        run.periods()
            .rbegin()[static_cast<int>(period_count_ - 1 - period)]
            .scopes();
    for (int scope = 0; scope < scopes.size(); ++scope) {
      BottleneckCounts& counts =
          rows_[get_row_index(scope, period)].bottleneck_counts[view];
      const auto& candidates = scopes[scope].objects();
      count_work_steps(candidates.size());
      for (int rank = 0; rank < candidates.size(); ++rank) {
        BottleneckCount& count = counts[candidates[rank]];
        if (rank == 0 && scopes[scope].is_decided()) ++count.first_count;
        ++count.candidate_count;
        count.rank_sum += rank;
      }
    }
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

void ResultAggregator::append_state(std::string& state) const {
  for (const Row& row : rows_) {
    append_record(state, row.metrics);
    std::string samples;
    for (const Samples* replication : row.samples)
      append_record(samples, *replication);
    append_sized_bytes(state, samples);
    for (const auto& counts : row.bottleneck_counts) {
      append_record(state, static_cast<std::uint32_t>(counts.size()));
      for (const auto& [object, count] : counts) {
        count_work_steps();
        append_record(state, object);
        append_record(state, count);
      }
    }
  }
  for (const auto& alternative : later_alternatives_)
    alternative.append_state(state);
}

void ResultAggregator::restore_state(const pb::ScenarioRecord& record) {
  const pb::AreaSeries area_series = decode_area_series(record);
  std::string_view state = area_series.aggregator_state();
  consume_state(decode_result(record), state);
  TWINWARP_CHECK(state.empty());
}

void ResultAggregator::consume_state(const pb::ScenarioResult& result,
                                     std::string_view& state) {
  *outcomes_.mutable_scenario_runs() = result.scenario_runs();
  *outcomes_.mutable_baseline_runs() = result.baseline_runs();
  for (int index = 0; index < result.scenario_runs_size(); ++index)
    outcomes_.add_replications(index);
  for (Row& row : rows_) {
    row.metrics = consume_record<decltype(row.metrics)>(state);
    sample_blocks_.push_back(std::make_shared<std::vector<Samples>>(
        decode_array<Samples>(consume_sized_bytes(state))));
    for (const Samples& replication : *sample_blocks_.back())
      row.samples.push_back(&replication);
    for (auto& counts : row.bottleneck_counts) {
      for (auto size = consume_record<std::uint32_t>(state); size > 0; --size) {
        count_work_steps();
        const auto object = consume_record<ObjectIndex>(state);
        counts[object] = consume_record<BottleneckCount>(state);
      }
    }
  }
  for (int index = 0; index < result.later_alternatives_size(); ++index)
    later_alternatives_.at(index).consume_state(
        result.later_alternatives(index), state);
}

pb::ScenarioResult ResultAggregator::encode_totals() const {
  pb::ScenarioResult totals = outcomes_;
  *totals.mutable_settling() =
      evaluate_settling(request_, alternative_index_, outcomes_);
  for (std::size_t scope = 0; scope < scope_count_; ++scope) {
    const Row* const rows = &rows_[get_row_index(scope, 0)];
    const std::size_t max_count = scope == 0 ? plant::kMaxPlantCandidateCount
                                             : plant::kMaxAreaCandidateCount;
    append_row(rows[kWindowPeriod], max_count, *totals.mutable_totals());
    if (period_count_ == 1) continue;
    append_row(rows[kBeyondPeriod], max_count, *totals.mutable_beyond_totals());
    append_row(rows[kOverallPeriod], max_count,
               *totals.mutable_overall_totals());
  }
  for (const auto& alternative : later_alternatives_)
    *totals.add_later_alternatives() = alternative.encode_totals();
  return totals;
}

bool ResultAggregator::is_settled() const {
  return evaluate_settling(request_, alternative_index_, outcomes_)
             .is_settled() &&
         std::ranges::all_of(later_alternatives_,
                             &ResultAggregator::is_settled);
}

double ResultAggregator::compute_precision_ratio() const {
  const pb::ScenarioPrecision& precision = request_.precision();
  const View view =
      request_.includes_baseline() ? kDifferenceView : kScenarioView;
  double ratio = 0;
  for (const std::size_t period : {std::size_t{0}, period_count_ - 1}) {
    const MeanEstimator& estimator =
        rows_[get_row_index(0, period)]
            .metrics[view][get_metric_index(precision.kpi())];
    ratio = std::max(ratio, estimator.compute_half_width().value_or(INFINITY) /
                                precision.half_width());
  }
  for (const ResultAggregator& alternative : later_alternatives_)
    ratio = std::max(ratio, alternative.compute_precision_ratio());
  return ratio;
}

void ResultAggregator::encode_result(pb::ScenarioRecord& record,
                                     bool includes_state) const {
  pb::ScenarioResult result = encode_totals();
  pb::AreaSeries area_series;
  for (std::size_t scope = 0; scope < scope_count_; ++scope) {
    pb::KpiTable& series =
        scope == 0 ? *result.mutable_plant_series() : *area_series.add_areas();
    for (std::size_t interval = period_count_; interval < interval_count_;
         ++interval) {
      append_row(rows_[get_row_index(scope, interval)],
                 /*max_candidate_count=*/0, series);
    }
    if (request_.includes_baseline()) *result.add_onsets() = find_onset(scope);
  }
  if (includes_state) append_state(*area_series.mutable_aggregator_state());
  record.set_result(compress_bytes(serialize_message(result)));
  record.set_area_series(compress_bytes(area_series.SerializeAsString()));
}

void ResultAggregator::append_row(const Row& row,
                                  std::size_t max_candidate_count,
                                  pb::KpiTable& table) const {
  const int replication_count = outcomes_.scenario_runs_size();
  const auto append_view = [&](std::size_t view, pb::Estimates& estimates) {
    for (const MeanEstimator& estimator : row.metrics[view]) {
      append_estimate(estimator, replication_count > 1, estimates);
    }
    if (row.samples.empty()) return;
    for (std::size_t metric = 0; metric < kMetricNames.size(); ++metric)
      append_percentiles(row.samples, metric * row.metrics.size() + view,
                         estimates);
  };
  append_view(kScenarioView, *table.mutable_scenario());
  append_bottleneck(row.bottleneck_counts[kScenarioView], replication_count,
                    max_candidate_count, *table.mutable_scenario_bottlenecks());
  if (!request_.includes_baseline()) return;
  append_view(kBaselineView, *table.mutable_baseline());
  append_view(kDifferenceView, *table.mutable_difference());
  append_bottleneck(row.bottleneck_counts[kBaselineView], replication_count,
                    max_candidate_count, *table.mutable_baseline_bottlenecks());
}

pb::ScenarioResult::Onset ResultAggregator::find_onset(
    std::size_t scope) const {
  pb::ScenarioResult::Onset onset;
  for (std::size_t interval = interval_count_ - 1; interval >= period_count_;
       --interval) {
    const auto exceeds_baseline = [&](std::string_view metric) {
      return rows_[get_row_index(scope, interval)]
                 .metrics[kDifferenceView][get_metric_index(metric)]
                 .get_mean() >= kOnsetShare;
    };
    if (exceeds_baseline("starved_share"))
      onset.set_starved_interval(interval - period_count_);
    if (exceeds_baseline("blocked_share"))
      onset.set_blocked_interval(interval - period_count_);
  }
  return onset;
}

}  // namespace twinwarp
