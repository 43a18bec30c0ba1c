#include "placement/primary_selection.h"

#include <algorithm>
#include <cstddef>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "placement/placement.h"

namespace twinwarp {
namespace {

class PrimarySelector {
 public:
  explicit PrimarySelector(pb::Configuration& configuration)
      : configuration_(configuration) {}

  bool is_eligible(LpIndex lp, NodeIndex node) const {
    return is_replica(configuration_, lp, node) &&
           !find_member(configuration_, node)->is_silent();
  }

  void assign_lp(LpIndex lp, NodeIndex node) {
    auto& replicas =
        *configuration_.mutable_lps(static_cast<int>(lp))->mutable_replicas();
    lps_[replicas[0]].erase(lp);
    std::iter_swap(replicas.begin(), std::ranges::find(replicas, node));
    lps_[node].insert(lp);
  }

  void assign_to_least_loaded(LpIndex lp) {
    assign_lp(lp, std::ranges::min(get_replicas(configuration_, lp), {},
                                   [&](NodeIndex node) {
                                     return std::pair(!is_eligible(lp, node),
                                                      lps_[node].size());
                                   }));
  }

  void limit_lp_counts(std::size_t limit) {
    for (const pb::Member& member : configuration_.members()) {
      while (lps_[member.index()].size() > limit &&
             shed_lp(member.index(), limit)) {
      }
    }
  }

 private:
  // Moves one LP along each edge of the shortest path from `source` to a node
  // below `limit`. Returns false if there is no such path.
  bool shed_lp(NodeIndex source, std::size_t limit) {
    // The LP that each visited node would gain.
    std::map<NodeIndex, LpIndex> gains = {{source, 0}};
    for (std::deque queue = {source}; !queue.empty(); queue.pop_front()) {
      if (NodeIndex node = queue.front(); lps_[node].size() < limit) {
        while (node != source) {
          const LpIndex lp = gains.at(node);
          assign_lp(lp, std::exchange(node, get_primary(configuration_, lp)));
        }
        return true;
      }
      for (const LpIndex lp : lps_[queue.front()]) {
        for (const NodeIndex node : get_replicas(configuration_, lp)) {
          if (is_eligible(lp, node) && gains.emplace(node, lp).second)
            queue.push_back(node);
        }
      }
    }
    return false;
  }

  pb::Configuration& configuration_;
  // By primary.
  std::map<NodeIndex, std::set<LpIndex>> lps_;
};

}  // namespace

void select_primaries(const pb::Configuration& previous,
                      pb::Configuration& next) {
  PrimarySelector selector(next);
  std::vector<LpIndex> orphans;
  std::set<NodeIndex> nodes;
  for (LpIndex lp = 0; std::cmp_less(lp, next.lps_size()); ++lp) {
    nodes.insert(get_replicas(next, lp).begin(), get_replicas(next, lp).end());
    NodeIndex primary = get_primary(next, lp);
    if (find_member(next, primary)->is_demoted() && !previous.lps().empty())
      primary = get_primary(previous, lp);
    if (selector.is_eligible(lp, primary)) {
      selector.assign_lp(lp, primary);
    } else {
      orphans.push_back(lp);
    }
  }
  for (const LpIndex lp : orphans) selector.assign_to_least_loaded(lp);
  selector.limit_lp_counts(
      std::max<std::size_t>(1, 2 * next.lps_size() / nodes.size()));
}

bool has_replaceable_primary(const pb::Configuration& configuration,
                             const std::set<NodeIndex>& silent_nodes) {
  const auto is_silent = [&](NodeIndex node) {
    return silent_nodes.contains(node);
  };
  return !silent_nodes.empty() &&
         std::ranges::any_of(
             configuration.lps(), [&](const pb::LpPlacement& placement) {
               return is_silent(placement.replicas(0)) &&
                      !std::ranges::all_of(placement.replicas(), is_silent);
             });
}

}  // namespace twinwarp
