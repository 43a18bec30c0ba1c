#include "membership/slow_node_detector.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

constexpr std::uint32_t kMaxSlowNodeCount = 2;
constexpr double kNearlySlow = 0.5;
constexpr double kMaxUtilization = 0.8;
constexpr Duration kConfirmationDuration = 500 * kMillisecond;

// A successor takes over up to all of a slow node's work. The CPU share of a
// starved node understates that work, so half a node's share is the minimum.
bool has_capacity(const pb::LoadReport& report) {
  const double utilization = report.max_utilization();
  return utilization +
             std::max<double>(report.slow_cpu_share(), utilization / 2) <
         kMaxUtilization;
}

}  // namespace

pb::LoadReport create_load_report(const NodeLoad& load) {
  pb::LoadReport report;
  if (load.is_ambiguous) {
    if (load.slowness >= 1) report.add_ambiguous_nodes(load.node);
    return report;
  }
  report.set_nearly_slow_count(load.slowness >= kNearlySlow ? 1 : 0);
  if (load.slowness >= 1) {
    report.add_slow_nodes(load.node);
    report.set_slow_cpu_share(static_cast<float>(load.cpu_share));
  } else {
    report.set_max_utilization(static_cast<float>(load.utilization));
  }
  return report;
}

void merge_load_report(const pb::LoadReport& report, pb::LoadReport& merged) {
  merged.set_nearly_slow_count(merged.nearly_slow_count() +
                               report.nearly_slow_count());
  if (merged.nearly_slow_count() > kMaxSlowNodeCount) {
    return merged.clear_slow_nodes();
  }
  for (const NodeIndex node : report.ambiguous_nodes()) {
    if (std::cmp_greater(merged.ambiguous_nodes_size(), kMaxSlowNodeCount))
      break;
    merged.add_ambiguous_nodes(node);
  }
  merged.mutable_slow_nodes()->MergeFrom(report.slow_nodes());
  merged.set_slow_cpu_share(merged.slow_cpu_share() + report.slow_cpu_share());
  merged.set_max_utilization(
      std::max(merged.max_utilization(), report.max_utilization()));
}

bool has_starved_nodes(const pb::LoadReport& report) {
  constexpr double kMaxStarvedCpuShare = 0.12;
  return report.slow_cpu_share() <
         kMaxStarvedCpuShare * report.slow_nodes_size();
}

std::vector<NodeIndex> SlowNodeDetector::record_report(
    const pb::LoadReport& report, Time commit_time, Time running_time) {
  const bool has_other_cause =
      report.nearly_slow_count() > 0 ||
      std::cmp_greater(report.ambiguous_nodes_size(), kMaxSlowNodeCount);
  const auto& slow_nodes =
      has_other_cause ? report.slow_nodes() : report.ambiguous_nodes();
  std::erase_if(onsets_, [&](const auto& entry) {
    const auto& [node, onset] = entry;
    const bool is_catching_up = commit_time - onset.commit_time >
                                running_time - onset.running_time + kSecond;
    return is_catching_up || !has_capacity(report) ||
           std::ranges::count(slow_nodes, node) == 0;
  });
  if (!has_capacity(report)) return {};
  std::vector<NodeIndex> nodes;
  for (const NodeIndex node : slow_nodes) {
    const Onset& onset =
        onsets_.try_emplace(node, Onset{commit_time, running_time})
            .first->second;
    if (running_time - onset.running_time >= kConfirmationDuration) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace twinwarp
