#include "placement/load_balancer.h"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "placement/placement.h"

namespace twinwarp {

void LoadBalancer::record_loads(const pb::Report& report) {
  for (const auto& [node, load] : report.node_loads()) {
    Load& entry = loads_[node];
    // The report of a node without LPs is repeated until its next one.
    if (load.window_number() == entry.last.window_number()) continue;
    entry.hot_count = load.is_hot() ? entry.hot_count + 1 : 0;
    entry.last = load;
  }
}

bool LoadBalancer::plan_primaries(const pb::Configuration& configuration) {
  bool has_plan = false;
  for (auto& [node, load] : loads_) {
    // One hot window may be the start of the epoch, or a burst.
    if (load.hot_count < 2) continue;
    load.hot_count = 1;
    has_plan |= plan_moves(configuration, node);
  }
  return has_plan;
}

bool LoadBalancer::plan_moves(const pb::Configuration& configuration,
                              NodeIndex hot_node) {
  const pb::NodeLoad& hot = loads_.at(hot_node).last;
  std::vector<std::pair<std::uint64_t, LpIndex>> lps;
  double reading_count = 0;
  for (const auto& [lp, count] : hot.reading_counts()) {
    if (get_primary(configuration, lp) != hot_node) continue;
    lps.emplace_back(count, lp);
    reading_count += static_cast<double>(count);
  }
  // Fewer readings in a window cannot be what keeps the node busy.
  constexpr double kMinReadingCount = 20'000;
  if (reading_count < kMinReadingCount) return false;
  std::ranges::sort(lps, std::greater());
  std::map<NodeIndex, double> shares;
  for (const auto& [node, load] : loads_) {
    if (!find_member(configuration, node)->is_demoted() || node == hot_node)
      shares[node] = load.last.cpu_share();
  }
  std::map<LpIndex, NodeIndex> moves;
  double max_target_share = 0;
  for (const auto& [count, lp] : lps) {
    const double cost =
        hot.cpu_share() * static_cast<double>(count) / reading_count;
    const NodeIndex target =
        std::ranges::min(get_replicas(configuration, lp), {}, [&](auto node) {
          return shares.contains(node) ? shares.at(node)
                                       : shares.at(hot_node) + 1;
        });
    if (shares.at(target) + cost >= shares.at(hot_node)) continue;
    shares.at(hot_node) -= cost;
    max_target_share = std::max(max_target_share, shares.at(target) += cost);
    moves[lp] = target;
  }
  // An epoch is not worth a smaller gain, and the estimates are rough.
  constexpr double kMaxRemainingFraction = 0.8;
  if (std::max(max_target_share, shares.at(hot_node)) >
      kMaxRemainingFraction * hot.cpu_share()) {
    return false;
  }
  for (const auto& [lp, target] : moves) {
    primaries_[lp] = target;
    loads_.at(target).last.set_cpu_share(static_cast<float>(shares.at(target)));
  }
  return true;
}

void LoadBalancer::apply_plan(pb::Configuration& configuration) const {
  for (const auto& [lp, primary] : primaries_)
    prefer_primary(configuration, lp, primary);
}

}  // namespace twinwarp
