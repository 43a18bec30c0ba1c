#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "scenario/context.h"
#include "scenario/metrics.h"
#include "scenario/scenario.pb.h"
#include "scenario/scheduler/statistics.h"

namespace twinwarp {

// Reduces the runs of a scenario to its result. Floating-point sums depend on
// their order, so a final result needs the replications in order.
class ResultAggregator {
 public:
  ResultAggregator(SharedDefinition definition, pb::ScenarioRequest request);

  // `runs` are the scenario's run and, if the request has one, the baseline.
  void add_replication(std::uint32_t replication,
                       std::span<const pb::RunResult> runs);

  // Sets record.result and record.area_series from the replications so far.
  void encode_result(pb::ScenarioRecord& record, bool includes_state) const;

  // Continues from a record that was encoded with its state. Must be the first
  // call.
  void restore_state(const pb::ScenarioRecord& record);

 private:
  // The KPIs of one scope and interval. Arrays are indexed by View.
  struct Row {
    std::array<std::array<MeanEstimator, kMetricNames.size()>, 3> metrics;
    std::array<std::map<ObjectIndex, std::uint32_t>, 2> bottleneck_counts;
  };

  // Interval 0 is the whole horizon, and 1 + i is sample interval i.
  std::size_t get_row_index(std::size_t scope, std::size_t interval) const {
    return scope * interval_count_ + interval;
  }
  std::vector<MetricValues> derive_rows(const pb::RunResult& run) const;
  void count_bottlenecks(const pb::RunResult& run, std::size_t view);
  bool meets_target(const std::vector<MetricValues>& rows) const;
  void append_row(const Row& row, pb::KpiTable& table) const;
  std::string encode_state() const;
  pb::ScenarioResult::Onset find_onset(std::size_t scope) const;

  SharedDefinition definition_;
  pb::ScenarioRequest request_;
  std::size_t scope_count_;
  std::size_t interval_count_;
  std::vector<Row> rows_;
  // Holds only the outcomes and replications of the runs.
  pb::ScenarioResult outcomes_;
};

}  // namespace twinwarp
