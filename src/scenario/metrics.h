#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <string_view>

#include "plant/kpi/kpi.h"

namespace twinwarp {

// The numeric KPIs of a result, and the order of every array indexed by metric.
inline constexpr std::array<std::string_view, 12> kMetricNames = {
    "job_count",         "jobs_per_hour",    "work_in_progress",
    "lead_time_seconds", "first_pass_yield", "oee",
    "working_share",     "starved_share",    "blocked_share",
    "down_share",        "setup_share",      "off_shift_share"};

// Requires: `name` is one of kMetricNames.
inline std::size_t get_metric_index(std::string_view name) {
  return std::ranges::find(kMetricNames, name) - kMetricNames.begin();
}

// Whether a higher value of the KPI `name` is better.
inline bool is_maximized(std::string_view name) {
  return name.starts_with("job") || name == "first_pass_yield" ||
         name == "oee" || name == "working_share";
}

inline constexpr std::array<int, 3> kPercentiles = {10, 50, 90};

// Which runs an estimate describes.
enum View : std::size_t { kScenarioView, kBaselineView, kDifferenceView };

using MetricValues = std::array<std::optional<double>, kMetricNames.size()>;

inline MetricValues list_metric_values(const plant::Kpis& kpis) {
  const auto& shares = kpis.activity_shares;
  return {static_cast<double>(kpis.job_count),
          kpis.jobs_per_hour,
          kpis.work_in_progress,
          kpis.lead_time_seconds,
          kpis.first_pass_yield,
          kpis.oee,
          shares[0],
          shares[1],
          shares[2],
          shares[3],
          shares[4],
          shares[5]};
}

}  // namespace twinwarp
