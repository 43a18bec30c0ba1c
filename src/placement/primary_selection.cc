#include "placement/primary_selection.h"

#include <algorithm>
#include <cstddef>
#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "placement/placement.h"

namespace twinwarp {
namespace {

class PrimarySelector {
 public:
  PrimarySelector(const pb::Configuration& previous, pb::Configuration& next)
      : previous_(previous), configuration_(next) {}

  bool has_tail(LpIndex lp, NodeIndex node) const {
    return !previous_.lps().empty() &&
           std::ranges::count(list_log_members(previous_, lp), node) > 0 &&
           find_member(previous_, node)->incarnation() ==
               find_member(configuration_, node)->incarnation();
  }

  // Returns whether a previous replica has replaced a member of `lp`, because
  // no replica has the tail.
  bool retain_replica(LpIndex lp) {
    const auto can_lead = [&](NodeIndex node) {
      const pb::Member& member = *find_member(configuration_, node);
      return member.state() == pb::Member::ACTIVE && !member.is_silent() &&
             has_tail(lp, node);
    };
    if (previous_.lps().empty() ||
        std::ranges::any_of(get_replicas(configuration_, lp), can_lead)) {
      return false;
    }
    const auto& candidates = get_replicas(previous_, lp);
    const auto retained = std::ranges::find_if(candidates, can_lead);
    if (retained == candidates.end()) return false;
    pb::LpPlacement& placement =
        *configuration_.mutable_lps(static_cast<int>(lp));
    std::vector<NodeIndex> members = list_log_members(configuration_, lp);
    const auto last_replica = members.begin() + placement.replicas_size() - 1;
    // No zone gains a member if it has one besides the preferred primary.
    auto replaced = std::ranges::find(members, *retained);
    if (const std::string& zone =
            find_member(configuration_, *retained)->zone();
        replaced == members.end() && !zone.empty()) {
      replaced =
          std::find_if(members.begin() + 1, members.end(), [&](NodeIndex node) {
            return find_member(configuration_, node)->zone() == zone;
          });
    }
    if (replaced == members.end()) replaced = last_replica;
    *replaced = *retained;
    if (replaced > last_replica) std::iter_swap(replaced, last_replica);
    placement.mutable_replicas()->Assign(members.begin(), last_replica + 1);
    placement.mutable_witnesses()->Assign(last_replica + 1, members.end());
    return true;
  }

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
    assign_lp(lp,
              std::ranges::min(
                  get_replicas(configuration_, lp), {}, [&](NodeIndex node) {
                    return std::tuple(
                        !is_eligible(lp, node), !has_tail(lp, node),
                        find_member(configuration_, node)->is_demoted(),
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

  const pb::Configuration& previous_;
  pb::Configuration& configuration_;
  // By primary.
  std::map<NodeIndex, std::set<LpIndex>> lps_;
};

}  // namespace

bool select_primaries(const pb::Configuration& previous,
                      bool is_previous_complete, pb::Configuration& next) {
  PrimarySelector selector(previous, next);
  bool has_deferred_move = false;
  std::vector<LpIndex> orphans;
  std::set<NodeIndex> nodes;
  for (LpIndex lp = 0; std::cmp_less(lp, next.lps_size()); ++lp) {
    has_deferred_move |= selector.retain_replica(lp);
    const auto& replicas = get_replicas(next, lp);
    nodes.insert(replicas.begin(), replicas.end());
    const auto can_lead = [&](NodeIndex node) {
      return selector.is_eligible(lp, node) && selector.has_tail(lp, node);
    };
    NodeIndex primary = replicas[0];
    // After a cold start, no replica is known to have the tail.
    const bool has_candidate = std::ranges::any_of(replicas, can_lead);
    if (has_candidate) {
      const NodeIndex former = get_primary(previous, lp);
      const bool is_demoted = find_member(next, primary)->is_demoted();
      // Only the previous primary is sure to have all of the tail.
      const bool is_ready =
          selector.has_tail(lp, primary) &&
          (is_previous_complete || primary == former || !can_lead(former));
      // Any replica is as good a substitute for the home node as another.
      has_deferred_move |= !is_ready && !is_demoted &&
                           primary == next.lps(static_cast<int>(lp)).home();
      if (is_demoted || !is_ready) primary = former;
    }
    if (has_candidate ? can_lead(primary) : selector.is_eligible(lp, primary)) {
      selector.assign_lp(lp, primary);
    } else {
      orphans.push_back(lp);
    }
  }
  for (const LpIndex lp : orphans) selector.assign_to_least_loaded(lp);
  selector.limit_lp_counts(
      std::max<std::size_t>(1, 2 * next.lps_size() / nodes.size()));
  return has_deferred_move;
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

std::set<NodeIndex> list_blocking_nodes(
    const pb::Configuration& configuration,
    const std::set<NodeIndex>& silent_nodes) {
  std::set<NodeIndex> nodes;
  if (silent_nodes.empty()) return nodes;
  for (LpIndex lp = 0; std::cmp_less(lp, configuration.lps_size()); ++lp) {
    std::vector<NodeIndex> members = list_log_members(configuration, lp);
    // A quorum is as large as the number of replicas.
    const std::size_t responsive_count = std::erase_if(
        members, [&](NodeIndex node) { return !silent_nodes.contains(node); });
    if (std::cmp_less(responsive_count, get_replicas(configuration, lp).size()))
      nodes.insert(members.begin(), members.end());
  }
  return nodes;
}

}  // namespace twinwarp
