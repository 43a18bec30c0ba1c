#include "placement/primary_selection.h"

#include <algorithm>
#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <numeric>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "placement/placement.h"
#include "placement/tree.h"
#include "placement/zones.h"

namespace twinwarp {
namespace {

// A primary moves to a replica that stalls less than half as much, and by this
// margin. It returns at half of the margin.
constexpr std::uint32_t kStallMarginMilliseconds = 200;
// Twice the LPs then leave a node below the share at which the LoadBalancer
// relieves it.
constexpr std::uint32_t kMaxTargetCpuPercent = 30;

// Two such shares of the LPs saturate a node. See journal/lag-tail.md.
bool has_heavy_shares(const pb::Configuration& configuration) {
  const std::uint32_t member_count = configuration.members_size();
  return member_count >= kLargeClusterNodeCount &&
         has_large_shares(member_count, configuration.lps_size());
}

// A predicate for the members of a set that is not empty, without a search.
class NodeMask {
 public:
  explicit NodeMask(const std::set<NodeIndex>& nodes)
      : mask_(*nodes.rbegin() + 1) {
    for (const NodeIndex node : nodes) mask_[node] = true;
  }
  bool operator()(NodeIndex node) const {
    return node < mask_.size() && mask_[node];
  }

 private:
  std::vector<bool> mask_;
};

class PrimarySelector {
 public:
  PrimarySelector(const pb::Configuration& previous, pb::Configuration& next)
      : previous_(previous), configuration_(next) {
    if (!has_heavy_shares(next)) return;
    for (const NodeIndex node : list_inner_tree_nodes(next))
      relays_.insert(node);
  }

  bool has_tail(LpIndex lp, NodeIndex node) const {
    return !previous_.lps().empty() &&
           std::ranges::count(list_log_members(previous_, lp), node) > 0 &&
           find_member(previous_, node)->incarnation() ==
               find_member(configuration_, node)->incarnation();
  }

  // Returns whether a previous replica has replaced a member of `lp`, because
  // no replica has the tail.
  bool retain_replica(LpIndex lp) {
    const auto can_lead = std::bind_front(&PrimarySelector::can_stay, this, lp);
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
    assign_members(members, placement);
    return true;
  }

  // Returns whether previous members have replaced new ones of `lp`, because
  // its start record would otherwise wait for a copy of the tail.
  bool retain_quorum(LpIndex lp) {
    pb::LpPlacement& placement =
        *configuration_.mutable_lps(static_cast<int>(lp));
    // Without a witness, each new member is needed.
    if (previous_.lps().empty() || placement.witnesses().empty()) return false;
    std::vector<NodeIndex> members = list_log_members(configuration_, lp);
    const std::ptrdiff_t replica_count = placement.replicas_size();
    const auto has_lp_tail =
        std::bind_front(&PrimarySelector::has_tail, this, lp);
    bool has_retained = false;
    for (auto index = std::ssize(members) - 1;
         index > 0 &&
         std::ranges::count_if(members, has_lp_tail) < replica_count;
         --index) {
      if (has_lp_tail(members[index])) continue;
      std::vector<NodeIndex> candidates = list_log_members(previous_, lp);
      // A witness would have to copy the sealed history.
      if (index < replica_count) candidates.resize(replica_count);
      const auto retained =
          std::ranges::find_if(candidates, [&](NodeIndex node) {
            return can_stay(lp, node) &&
                   can_replace(members, members[index], node);
          });
      if (retained == candidates.end()) continue;
      members[index] = *retained;
      has_retained = true;
    }
    assign_members(members, placement);
    return has_retained;
  }

  bool is_eligible(LpIndex lp, NodeIndex node) const {
    return is_replica(configuration_, lp, node) &&
           !find_member(configuration_, node)->is_silent();
  }

  void assign_lp(LpIndex lp, NodeIndex node) {
    auto& replicas =
        *configuration_.mutable_lps(static_cast<int>(lp))->mutable_replicas();
    lps_[replicas[0]].erase(lp);
    changed_nodes_.insert({replicas[0], node});
    std::iter_swap(replicas.begin(), std::ranges::find(replicas, node));
    lps_[node].insert(lp);
  }

  // Whether an LP should not return from `node` to `preferred`.
  bool is_still_quieter(NodeIndex node, NodeIndex preferred) const {
    return is_quieter(node, preferred, kStallMarginMilliseconds / 2,
                      2 * kMaxTargetCpuPercent);
  }

  void assign_to_best_replica(LpIndex lp, std::size_t limit) {
    const auto& replicas = get_replicas(configuration_, lp);
    assign_lp(lp, std::ranges::min(replicas, {}, [&](NodeIndex node) {
                const auto is_better = [&](NodeIndex other) {
                  return is_eligible(lp, other) && can_relieve(other, node);
                };
                return std::tuple(
                    !is_eligible(lp, node), !has_tail(lp, node),
                    lps_[node].size() >= limit,
                    find_member(configuration_, node)->is_demoted(),
                    !has_capacity(node),
                    std::ranges::any_of(replicas, is_better),
                    lps_[node].size());
              }));
  }

  // The noisiest primaries get the room on the quiet nodes.
  void move_to_quiet_nodes(std::size_t limit, std::size_t max_node_count) {
    changed_nodes_.clear();
    std::vector<NodeIndex> nodes;
    for (const auto& [node, lps] : lps_) nodes.push_back(node);
    std::ranges::stable_sort(nodes, std::greater(), [this](NodeIndex node) {
      return get_stall_score(node);
    });
    for (const NodeIndex source : nodes) {
      if (changed_nodes_.size() >= max_node_count) return;
      const auto can_gain = [&](LpIndex lp, NodeIndex node) {
        return can_relieve(node, source) && is_eligible(lp, node) &&
               has_tail(lp, node);
      };
      while (!lps_[source].empty() && shed_lp(source, limit, can_gain)) {
      }
    }
  }

  void limit_lp_counts(std::size_t limit) {
    // The activation would wait for a copy of the tail.
    const auto can_gain = [this](LpIndex lp, NodeIndex node) {
      return is_eligible(lp, node) &&
             (has_tail(lp, node) ||
              !has_tail(lp, get_primary(configuration_, lp)));
    };
    for (const pb::Member& member : configuration_.members()) {
      while (lps_[member.index()].size() > limit &&
             shed_lp(member.index(), limit, can_gain)) {
      }
    }
  }

 private:
  static void assign_members(const std::vector<NodeIndex>& members,
                             pb::LpPlacement& placement) {
    const auto first_witness = members.begin() + placement.replicas_size();
    placement.mutable_replicas()->Assign(members.begin(), first_witness);
    placement.mutable_witnesses()->Assign(first_witness, members.end());
  }

  bool can_stay(LpIndex lp, NodeIndex node) const {
    const pb::Member& member = *find_member(configuration_, node);
    return member.state() == pb::Member::ACTIVE && !member.is_silent() &&
           has_tail(lp, node);
  }

  // Whether the log would still survive the loss of the zone of `node`.
  bool can_replace(const std::vector<NodeIndex>& members, NodeIndex replaced,
                   NodeIndex node) const {
    const std::string& zone = find_member(configuration_, node)->zone();
    const auto shares_zone = [&](NodeIndex other) {
      return other != replaced && !zone.empty() &&
             find_member(configuration_, other)->zone() == zone;
    };
    return std::ranges::count(members, node) == 0 &&
           std::cmp_less(std::ranges::count_if(members, shares_zone),
                         kMaxFaultCount);
  }

  const pb::MachineLoad& get_load(NodeIndex node) const {
    return find_member(configuration_, node)->load();
  }

  // A silence may have had its cause in the network.
  std::uint32_t get_stall_score(NodeIndex node) const {
    return std::max(get_load(node).stall_milliseconds(),
                    find_member(configuration_, node)->is_demoted()
                        ? kStallMarginMilliseconds
                        : 0);
  }

  bool has_capacity(NodeIndex node) const {
    return !get_load(node).is_saturated() && !relays_.contains(node);
  }

  // A saturated node keeps such LPs, since a hot one may saturate any node.
  bool can_relieve(NodeIndex node, NodeIndex other) const {
    return has_capacity(node) &&
           is_quieter(node, other, kStallMarginMilliseconds,
                      kMaxTargetCpuPercent);
  }

  bool is_quieter(NodeIndex node, NodeIndex other, std::uint32_t margin,
                  std::uint32_t max_cpu_percent) const {
    return get_load(node).cpu_percent() <= max_cpu_percent &&
           2 * get_stall_score(node) + margin <
               get_load(other).stall_milliseconds();
  }

  // Moves one LP along each edge of the shortest path from `source` to a node
  // below `limit`. Returns false if there is no such path.
  bool shed_lp(NodeIndex source, std::size_t limit,
               absl::FunctionRef<bool(LpIndex, NodeIndex)> can_gain) {
    // The LP that each visited node would gain.
    std::map<NodeIndex, LpIndex> gains = {{source, 0}};
    for (std::deque queue = {source}; !queue.empty(); queue.pop_front()) {
      if (NodeIndex node = queue.front();
          node != source && lps_[node].size() < limit) {
        while (node != source) {
          const LpIndex lp = gains.at(node);
          assign_lp(lp, std::exchange(node, get_primary(configuration_, lp)));
        }
        return true;
      }
      for (const LpIndex lp : lps_[queue.front()]) {
        for (const NodeIndex node : get_replicas(configuration_, lp)) {
          if (can_gain(lp, node) && gains.emplace(node, lp).second)
            queue.push_back(node);
        }
      }
    }
    return false;
  }

  const pb::Configuration& previous_;
  pb::Configuration& configuration_;
  // Empty unless the shares are heavy.
  std::set<NodeIndex> relays_;
  // By primary.
  std::map<NodeIndex, std::set<LpIndex>> lps_;
  // By assign_lp.
  std::set<NodeIndex> changed_nodes_;
};

}  // namespace

bool select_primaries(const pb::Configuration& previous,
                      bool is_previous_complete, pb::Configuration& next,
                      const MoveLimits& limits) {
  PrimarySelector selector(previous, next);
  bool has_deferred_move = false;
  std::vector<LpIndex> orphans;
  std::set<NodeIndex> nodes;
  std::set<NodeIndex> returning_nodes;
  const auto reserve_return = [&](NodeIndex source, NodeIndex target) {
    if (returning_nodes.size() + 2 - returning_nodes.count(source) -
            returning_nodes.count(target) >
        limits.return_node_count) {
      return false;
    }
    returning_nodes.insert({source, target});
    return true;
  };
  for (LpIndex lp = 0; std::cmp_less(lp, next.lps_size()); ++lp) {
    has_deferred_move |= selector.retain_replica(lp);
    has_deferred_move |= selector.retain_quorum(lp);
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
      const bool is_demoted =
          find_member(next, primary)->is_demoted() ||
          (can_lead(former) && selector.is_still_quieter(former, primary));
      // Only the previous primary is sure to have all of the tail.
      const bool is_ready =
          selector.has_tail(lp, primary) &&
          (is_previous_complete || primary == former || !can_lead(former));
      // Any replica is as good a substitute for the home node as another.
      has_deferred_move |= !is_ready && !is_demoted &&
                           primary == next.lps(static_cast<int>(lp)).home();
      if (is_demoted || !is_ready ||
          (primary != former && can_lead(primary) && can_lead(former) &&
           !reserve_return(former, primary))) {
        primary = former;
      }
    }
    if (has_candidate ? can_lead(primary) : selector.is_eligible(lp, primary)) {
      selector.assign_lp(lp, primary);
    } else {
      orphans.push_back(lp);
    }
  }
  const std::size_t max_count =
      std::max<std::size_t>(1, 2 * next.lps_size() / nodes.size());
  // Two substitutes have room for all of the largest share, because a node that
  // keeps one LP still delays each commit.
  const std::size_t max_share =
      (next.lps_size() + nodes.size() - 1) / nodes.size();
  const std::size_t limit =
      has_heavy_shares(next) ? max_share + (max_share + 1) / 2 : max_count;
  for (const LpIndex lp : orphans) selector.assign_to_best_replica(lp, limit);
  selector.limit_lp_counts(max_count);
  if (is_previous_complete)
    selector.move_to_quiet_nodes(limit, limits.relief_node_count);
  return has_deferred_move;
}

bool has_replaceable_primary(const pb::Configuration& configuration,
                             const std::set<NodeIndex>& silent_nodes) {
  if (silent_nodes.empty()) return false;
  const NodeMask is_silent(silent_nodes);
  return std::ranges::any_of(
      configuration.lps(), [&](const pb::LpPlacement& placement) {
        return is_silent(placement.replicas(0)) &&
               !std::ranges::all_of(placement.replicas(), std::cref(is_silent));
      });
}

bool has_blocked_log(const pb::Configuration& configuration,
                     const std::set<NodeIndex>& silent_nodes) {
  if (silent_nodes.empty()) return false;
  const NodeMask is_silent(silent_nodes);
  // A quorum is as large as the number of replicas.
  return std::ranges::any_of(
      configuration.lps(), [&](const pb::LpPlacement& placement) {
        return std::ranges::count_if(placement.replicas(),
                                     std::cref(is_silent)) +
                   std::ranges::count_if(placement.witnesses(),
                                         std::cref(is_silent)) >
               placement.witnesses_size();
      });
}

}  // namespace twinwarp
