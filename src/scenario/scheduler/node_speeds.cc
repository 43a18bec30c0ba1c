#include "scenario/scheduler/node_speeds.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace twinwarp {
namespace {

constexpr Duration kHalfLife = 5 * kMinute;
constexpr double kSampleWeight = 0.5;
// A worker with fewer events mostly measures its start.
constexpr double kMinWorkerCost = 50'000;

}  // namespace

void NodeSpeeds::record_run(const pb::RunProfile& profile, Time now) {
  std::vector<std::pair<double, NodeIndex>> costs;
  std::vector<double> slowdowns;
  for (const pb::RunProfile::Worker& worker : profile.workers()) {
    if (worker.cost() < kMinWorkerCost) continue;
    costs.emplace_back(
        static_cast<double>(worker.busy_duration() + 1) / worker.cost(),
        worker.node());
    slowdowns.push_back(get_slowdown(worker.node(), now));
  }
  if (costs.empty()) return;
  std::ranges::sort(costs);
  std::ranges::sort(slowdowns);
  // The run's median node keeps its estimate, since it may be a fast one.
  const std::size_t median = (costs.size() - 1) / 2;
  for (const auto& [cost, node] : costs) {
    const double sample = cost / costs[median].first * slowdowns[median];
    const double weight = estimates_.contains(node) ? kSampleWeight : 1;
    const double slowdown = std::lerp(get_slowdown(node, now), sample, weight);
    estimates_[node] = {slowdown, now};
  }
}

double NodeSpeeds::get_slowdown(NodeIndex node, Time now) const {
  const auto estimate = estimates_.find(node);
  if (estimate == estimates_.end()) return 1;
  const double age = static_cast<double>(now - estimate->second.time);
  return std::lerp(1, estimate->second.slowdown, std::exp2(-age / kHalfLife));
}

}  // namespace twinwarp
