#include "placement/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "cluster/voter_set.h"
#include "placement/placement_policy.h"
#include "placement/zones.h"

namespace twinwarp {
namespace {

// With more members, the control nodes hold no LPs. Up to the second limit they
// remain their homes, so that no other LP moves. See journal/lag-tail.md.
constexpr std::uint32_t kMaxSharedMemberCount = 63;
constexpr std::uint32_t kMaxSharedHomeCount = 128;

bool spans_zones(const pb::Configuration& configuration,
                 const std::vector<NodeIndex>& nodes) {
  std::set<std::string_view> zones;
  for (const NodeIndex node : nodes) {
    const pb::Member& member = *find_member(configuration, node);
    if (!member.is_tiebreaker()) zones.insert(member.zone());
    if (zones.size() > 1) return true;
  }
  return false;
}

// Waves take much of a control node's core in a large cluster, and so does a
// share of a large plant. With few nodes and few LPs for each, an even split
// is worth more. See journal/large-plant-lag.md.
void erase_dedicated_nodes(const pb::Configuration& configuration,
                           LpIndex lp_count, std::uint32_t max_member_count,
                           std::vector<NodeIndex>& sorted_nodes) {
  const std::uint32_t member_count = configuration.members_size();
  const VoterSet voters(configuration);
  std::vector<NodeIndex> others;
  std::ranges::set_difference(sorted_nodes, voters, std::back_inserter(others));
  if (member_count >= kLargeClusterNodeCount &&
      (has_large_shares(member_count, lp_count) ||
       member_count > max_member_count) &&
      others.size() >= voters.size() &&
      spans_zones(configuration, others) ==
          spans_zones(configuration, sorted_nodes)) {
    sorted_nodes = std::move(others);
  }
}

// Returns the nodes that can hold replicas, in ascending order.
std::vector<NodeIndex> list_ring_nodes(const pb::Configuration& configuration,
                                       LpIndex lp_count) {
  std::vector<NodeIndex> nodes;
  for (const pb::Member& member : configuration.members()) {
    if (member.state() == pb::Member::ACTIVE) nodes.push_back(member.index());
  }
  erase_dedicated_nodes(configuration, lp_count, kMaxSharedMemberCount, nodes);
  return nodes;
}

// Returns the home of each LP, moving as few as balance allows.
std::vector<NodeIndex> assign_homes(const pb::Configuration& previous,
                                    const std::vector<NodeIndex>& candidates,
                                    LpIndex lp_count) {
  std::vector<NodeIndex> homes(lp_count);
  std::map<NodeIndex, LpIndex> vacancies;
  for (LpIndex lp = 0; lp < lp_count; ++lp) {
    homes[lp] = candidates[std::size_t{lp} * candidates.size() / lp_count];
    ++vacancies[homes[lp]];
  }
  if (previous.lps().empty()) return homes;

  std::vector<LpIndex> displaced;
  for (LpIndex lp = 0; lp < lp_count; ++lp) {
    homes[lp] = previous.lps(static_cast<int>(lp)).home();
    if (LpIndex& vacancy = vacancies[homes[lp]]; vacancy > 0) {
      --vacancy;
    } else {
      displaced.push_back(lp);
    }
  }
  auto next = displaced.begin();
  for (const auto& [node, vacancy] : vacancies) {
    for (LpIndex index = 0; index < vacancy; ++index) homes[*next++] = node;
  }
  TWINWARP_CHECK(next == displaced.end());
  return homes;
}

// The first two replicas share the simulation work of an absent home node.
void assign_primaries(std::vector<ReplicaGroup>& groups) {
  std::map<NodeIndex, LpIndex> primary_counts;
  for (const ReplicaGroup& group : groups) ++primary_counts[group.home];
  for (auto& [home, nodes, pinned_count] : groups) {
    if (nodes[0] == home) continue;
    if (primary_counts[nodes[1]] < primary_counts[nodes[0]])
      std::swap(nodes[0], nodes[1]);
    ++primary_counts[nodes[0]];
  }
}

// Completes next.lps, given their homes.
void place_on_ring(const std::vector<NodeIndex>& active,
                   std::uint32_t replica_count, pb::Configuration& next) {
  std::map<NodeIndex, std::size_t> home_sizes;
  std::size_t capacity = (replica_count + 1) * next.lps_size() / active.size();
  // It is at least what a node holds after its two predecessors have failed.
  for (const pb::LpPlacement& placement : next.lps()) {
    capacity = std::max(capacity, (replica_count + kMaxFaultCount) *
                                      ++home_sizes[placement.home()]);
  }
  std::vector<std::size_t> counts(active.size());
  std::vector<int> lps(next.lps_size());
  std::iota(lps.begin(), lps.end(), 0);
  std::stable_partition(lps.begin(), lps.end(), [&](int lp) {
    return std::ranges::binary_search(active, next.lps(lp).home());
  });
  for (const int lp : lps) {
    pb::LpPlacement& placement = *next.mutable_lps(lp);
    const std::size_t first =
        std::ranges::lower_bound(active, placement.home()) - active.begin();
    for (std::size_t offset = 0;
         std::cmp_less(placement.replicas_size(), replica_count); ++offset) {
      const std::size_t index = (first + offset) % active.size();
      // A second pass around the ring takes full nodes too.
      if ((counts[index] < capacity || offset >= active.size()) &&
          !is_replica(next, lp, active[index])) {
        placement.add_replicas(active[index]);
        ++counts[index];
      }
    }
    // Two successors share the simulation work of an absent home node.
    if (placement.replicas(0) != placement.home() && lp % 2 == 1) {
      placement.mutable_replicas()->SwapElements(0, 1);
    }
  }
}

// Whether most of the nodes outside the largest zone are not active. Drained
// nodes are not expected back.
bool are_small_zones_absent(const pb::Configuration& configuration) {
  const ZoneMap zones = create_zone_map(configuration);
  const std::set<NodeIndex>& largest =
      std::ranges::max_element(zones, {}, [](const auto& zone) {
        return zone.second.size();
      })->second;
  int balance = 0;
  for (const pb::Member& member : configuration.members()) {
    if (!largest.contains(member.index()) &&
        member.state() != pb::Member::DRAINED && !member.is_tiebreaker()) {
      balance += member.state() == pb::Member::ACTIVE ? 1 : -1;
    }
  }
  return balance < 0;
}

// Completes next.lps, given their homes. The home backups ignore evictions, so
// a node that returns gets the LPs whose history it has.
void place_in_zones(const pb::Configuration& previous,
                    std::vector<NodeIndex> candidates,
                    const std::vector<NodeIndex>& active,
                    std::uint32_t replica_count, pb::Configuration& next) {
  // The substitute of a dedicated node could be in the other replicas' zone.
  erase_dedicated_nodes(next, next.lps_size(), kMaxSharedMemberCount,
                        candidates);
  std::vector<ReplicaGroup> groups;
  for (const pb::LpPlacement& placement : next.lps())
    groups.push_back({placement.home(), {placement.home()}, 1});
  for (int lp = 0; lp < previous.lps_size(); ++lp) {
    const pb::LpPlacement& placement = previous.lps(lp);
    std::vector<NodeIndex>& nodes = groups[lp].nodes;
    std::ranges::copy(placement.home_backups(), std::back_inserter(nodes));
    nodes.push_back(placement.home());
    std::ranges::copy(placement.replicas(), std::back_inserter(nodes));
  }
  PlacementPolicy home_policy(next, candidates, replica_count);
  // Two zones are worth an overload, unless the absence of nodes doubles it.
  const std::size_t zone_limit =
      std::min(home_policy.find_zone_limit(), kMaxFaultCount);
  home_policy.select_replicas(zone_limit, groups);

  for (int lp = 0; lp < next.lps_size(); ++lp) {
    std::vector<NodeIndex>& nodes = groups[lp].nodes;
    pb::LpPlacement& placement = *next.mutable_lps(lp);
    for (const NodeIndex node : nodes) {
      if (node != placement.home()) placement.add_home_backups(node);
    }
    groups[lp].pinned_count = nodes.size();
    if (!previous.lps().empty())
      std::ranges::copy(previous.lps(lp).replicas(), std::back_inserter(nodes));
  }
  PlacementPolicy policy(next, active, replica_count);
  const std::size_t max_zone_limit =
      are_small_zones_absent(next) ? replica_count : kMaxFaultCount;
  policy.select_replicas(
      std::max(zone_limit, std::min(policy.find_zone_limit(), max_zone_limit)),
      groups);
  assign_primaries(groups);
  for (int lp = 0; lp < next.lps_size(); ++lp) {
    next.mutable_lps(lp)->mutable_replicas()->Assign(groups[lp].nodes.begin(),
                                                     groups[lp].nodes.end());
  }
}

}  // namespace

const pb::Member* find_member(const pb::Configuration& configuration,
                              NodeIndex node) {
  const auto& members = configuration.members();
  // The indexes usually have no gap.
  if (const auto position = static_cast<int>(node);
      std::cmp_less(node, members.size()) && members[position].index() == node)
    return &members[position];
  const auto member =
      std::lower_bound(members.begin(), members.end(), node,
                       [](const pb::Member& entry, NodeIndex index) {
                         return entry.index() < index;
                       });
  return member != members.end() && member->index() == node ? &*member
                                                            : nullptr;
}

bool is_participant(const pb::Configuration& configuration, NodeIndex node) {
  const pb::Member* member = find_member(configuration, node);
  return member != nullptr && member->state() != pb::Member::EVICTED;
}

std::vector<NodeIndex> list_log_members(const pb::Configuration& configuration,
                                        LpIndex lp) {
  const pb::LpPlacement& placement = configuration.lps(static_cast<int>(lp));
  std::vector<NodeIndex> members(placement.replicas().begin(),
                                 placement.replicas().end());
  std::ranges::copy(placement.witnesses(), std::back_inserter(members));
  return members;
}

bool has_same_log_members(const pb::Configuration& left,
                          const pb::Configuration& right) {
  return std::ranges::equal(left.lps(), right.lps(),
                            [](const auto& first, const auto& second) {
                              return std::ranges::is_permutation(
                                         first.replicas(), second.replicas()) &&
                                     std::ranges::is_permutation(
                                         first.witnesses(), second.witnesses());
                            });
}

void prefer_primary(pb::Configuration& configuration, LpIndex lp,
                    NodeIndex node) {
  auto& replicas =
      *configuration.mutable_lps(static_cast<int>(lp))->mutable_replicas();
  if (const auto replica = std::ranges::find(replicas, node);
      replica != replicas.end())
    std::iter_swap(replicas.begin(), replica);
}

bool is_replica(const pb::Configuration& configuration, LpIndex lp,
                NodeIndex node) {
  if (configuration.lps().empty()) return false;
  const auto& replicas = get_replicas(configuration, lp);
  return std::find(replicas.begin(), replicas.end(), node) != replicas.end();
}

std::vector<LpIndex> list_primary_lps(const pb::Configuration& configuration,
                                      NodeIndex node) {
  std::vector<LpIndex> lps = list_replica_lps(configuration, node);
  std::erase_if(
      lps, [&](LpIndex lp) { return get_primary(configuration, lp) != node; });
  return lps;
}

std::vector<NodeIndex> list_lp_primaries(
    const pb::Configuration& configuration) {
  std::vector<NodeIndex> primaries;
  primaries.reserve(configuration.lps_size());
  for (const pb::LpPlacement& placement : configuration.lps())
    primaries.push_back(placement.replicas(0));
  return primaries;
}

std::set<NodeIndex> list_primaries(const pb::Configuration& configuration) {
  const std::vector<NodeIndex> primaries = list_lp_primaries(configuration);
  return {primaries.begin(), primaries.end()};
}

std::vector<LpIndex> list_replica_lps(const pb::Configuration& configuration,
                                      NodeIndex node) {
  std::vector<LpIndex> lps;
  for (LpIndex lp = 0; std::cmp_less(lp, configuration.lps_size()); ++lp) {
    if (is_replica(configuration, lp, node)) lps.push_back(lp);
  }
  return lps;
}

std::vector<LpIndex> list_witness_lps(const pb::Configuration& configuration,
                                      NodeIndex node) {
  std::vector<LpIndex> lps;
  for (int lp = 0; lp < configuration.lps_size(); ++lp) {
    if (std::ranges::count(configuration.lps(lp).witnesses(), node) > 0)
      lps.push_back(lp);
  }
  return lps;
}

void place_lps(const pb::Configuration& previous,
               const std::set<NodeIndex>& drained_nodes, LpIndex lp_count,
               std::uint32_t replica_count, pb::Configuration& next) {
  std::vector<NodeIndex> candidates;
  for (const pb::Member& member : next.members()) {
    if (!drained_nodes.contains(member.index()) && !member.is_tiebreaker()) {
      candidates.push_back(member.index());
    }
  }
  erase_dedicated_nodes(next, lp_count, kMaxSharedHomeCount, candidates);
  const std::vector<NodeIndex> active = list_ring_nodes(next, lp_count);
  // Otherwise one node would hold two replicas of an LP.
  TWINWARP_CHECK(active.size() >= replica_count && next.lps().empty());
  const std::vector<NodeIndex> homes =
      assign_homes(previous, candidates, lp_count);
  for (const NodeIndex home : homes) next.add_lps()->set_home(home);
  if (create_zone_map(next).empty()) {
    place_on_ring(active, replica_count, next);
  } else {
    place_in_zones(previous, std::move(candidates), active, replica_count,
                   next);
  }
  // A move between two substitutes of a home node would gain nothing.
  for (LpIndex lp = 0; std::cmp_less(lp, previous.lps_size()); ++lp) {
    if (!is_replica(next, lp, homes[lp]))
      prefer_primary(next, lp, get_primary(previous, lp));
  }
  const PlacementPolicy policy(next, active, replica_count);
  for (pb::LpPlacement& placement : *next.mutable_lps())
    policy.select_witnesses(placement);
}

std::vector<NodeIndex> list_ring_neighbors(
    const pb::Configuration& configuration, NodeIndex node, std::size_t count) {
  if (!create_zone_map(configuration).empty()) {
    std::set<NodeIndex> partners;
    for (const LpIndex lp : list_replica_lps(configuration, node)) {
      const auto& replicas = get_replicas(configuration, lp);
      partners.insert(replicas.begin(), replicas.end());
    }
    partners.erase(node);
    return {partners.begin(), partners.end()};
  }
  std::vector<NodeIndex> nodes =
      list_ring_nodes(configuration, configuration.lps_size());
  std::erase(nodes, node);
  std::rotate(nodes.begin(), std::ranges::lower_bound(nodes, node),
              nodes.end());
  if (nodes.size() > 2 * count) {
    const auto offset = static_cast<std::ptrdiff_t>(count);
    nodes.erase(nodes.begin() + offset, nodes.end() - offset);
  }
  return nodes;
}

}  // namespace twinwarp
