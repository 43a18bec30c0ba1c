#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "scenario/context.h"
#include "scenario/metrics.h"
#include "scenario/scenario.pb.h"
#include "scenario/statistics/statistics.h"

namespace twinwarp {

// In how many replications a station was the bottleneck, and a candidate.
struct BottleneckCount {
  std::uint16_t first_count = 0;
  std::uint16_t candidate_count = 0;
  // Of its indexes among the candidates.
  std::int32_t rank_sum = 0;
};
using BottleneckCounts = absl::btree_map<ObjectIndex, BottleneckCount>;

// Returns the size of the samples that the percentiles of `request` need.
std::size_t count_sample_bytes(const pb::ScenarioRequest& request,
                               std::size_t area_count);
// Returns the memory in which its result is aggregated, or else rendered.
std::size_t estimate_result_bytes(const pb::ScenarioRequest& request,
                                  std::size_t area_count);

// Reduces the runs of a scenario to its result. Floating-point sums depend on
// their order, so a final result needs the replications in order.
class ResultAggregator {
 public:
  ResultAggregator(SharedDefinition definition, pb::ScenarioRequest request,
                   int alternative_index = 0);

  // `runs` are in the order of specify_run.
  void add_replication(std::uint32_t replication,
                       std::span<const pb::RunResult> runs);

  // Sets record.result and record.area_series from the replications so far.
  void encode_result(pb::ScenarioRecord& record, bool includes_state) const;

  // Whether each alternative has settled. Requires a replication.
  bool is_settled() const;

  // Returns the widest interval that request.precision covers, relative to its
  // half width. Infinite if one is undefined.
  double compute_precision_ratio() const;

  // Continues from a record that was encoded with its state. Must be the first
  // call.
  void restore_state(const pb::ScenarioRecord& record);

 private:
  // By metric and view, with NaN for an absent value.
  using Samples = std::array<float, 3 * kMetricNames.size()>;

  // The KPIs of one scope and interval. Arrays are indexed by View.
  struct Row {
    std::array<std::array<MeanEstimator, kMetricNames.size()>, 3> metrics;
    std::array<BottleneckCounts, 2> bottleneck_counts;
    // By replication; empty in a series. Copies of the aggregator share them.
    std::vector<const Samples*> samples;
  };
  // The first intervals. Those of the series follow.
  enum Period : std::uint8_t { kWindowPeriod, kBeyondPeriod, kOverallPeriod };

  std::size_t get_row_index(std::size_t scope, std::size_t interval) const {
    return scope * interval_count_ + interval;
  }
  // `runs` is indexed by View.
  void add_runs(std::uint32_t replication,
                const std::vector<const pb::RunResult*>& runs);
  std::vector<MetricValues> derive_rows(const pb::RunResult& run) const;
  void count_bottlenecks(const pb::RunResult& run, std::size_t view);
  bool meets_target(const std::vector<MetricValues>& rows) const;
  void append_row(const Row& row, std::size_t max_candidate_count,
                  pb::KpiTable& table) const;
  pb::ScenarioResult encode_totals() const;
  void append_state(std::string& state) const;
  void consume_state(const pb::ScenarioResult& result, std::string_view& state);
  pb::ScenarioResult::Onset find_onset(std::size_t scope) const;

  SharedDefinition definition_;
  pb::ScenarioRequest request_;
  int alternative_index_;
  // The indexes in RunResult::samples of the first and last time of the series.
  int first_sample_;
  int last_sample_;
  std::size_t scope_count_;
  std::size_t period_count_;
  std::size_t interval_count_;
  std::vector<Row> rows_;
  // Owns what Row::samples points to.
  std::vector<std::shared_ptr<const std::vector<Samples>>> sample_blocks_;
  // Holds only the outcomes and replications of the runs.
  pb::ScenarioResult outcomes_;
  std::vector<ResultAggregator> later_alternatives_;
};

}  // namespace twinwarp
