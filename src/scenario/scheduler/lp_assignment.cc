#include "scenario/scheduler/lp_assignment.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/check.h"

namespace twinwarp {
namespace {

constexpr int kBisectionStepCount = 24;

// Fills each worker up to `load_limit`. Returns nothing if LPs remain.
std::optional<std::vector<std::uint32_t>> fill_workers(
    std::span<const double> lp_costs, std::span<const double> slowdowns,
    double load_limit) {
  std::vector<std::uint32_t> lp_counts;
  std::size_t lp = 0;
  for (const double slowdown : slowdowns) {
    const std::size_t first_lp = lp;
    const std::size_t later_worker_count =
        slowdowns.size() - lp_counts.size() - 1;
    double cost = lp_costs[lp++];
    while (lp + later_worker_count < lp_costs.size() &&
           (cost + lp_costs[lp]) * slowdown <= load_limit) {
      cost += lp_costs[lp++];
    }
    lp_counts.push_back(lp - first_lp);
  }
  if (lp < lp_costs.size()) return std::nullopt;
  return lp_counts;
}

}  // namespace

std::vector<std::uint32_t> assign_consecutive_lps(
    std::span<const double> lp_costs, std::span<const double> slowdowns) {
  TWINWARP_CHECK(!slowdowns.empty() && slowdowns.size() <= lp_costs.size());
  double low_limit = 0;
  double high_limit = 2 * std::ranges::max(slowdowns) *
                      std::accumulate(lp_costs.begin(), lp_costs.end(), 0.0);
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double limit = std::midpoint(low_limit, high_limit);
    (fill_workers(lp_costs, slowdowns, limit) ? high_limit : low_limit) = limit;
  }
  return fill_workers(lp_costs, slowdowns, high_limit).value();
}

}  // namespace twinwarp
