#include "placement/tree.h"

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "base/check.h"
#include "cluster/voter_set.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

// Five in each tree.
constexpr std::size_t kRootChildCount = 10;
constexpr std::size_t kRelayChildCount = 16;
// One in this many nodes is a relay.
constexpr std::size_t kRelayStride = kRelayChildCount / 2;
// A relay is starved if it stalls this much more than the median candidate. Its
// own packets cause less.
constexpr std::uint32_t kStarvedStallFactor = 4;
constexpr std::uint32_t kStarvedStallMarginMilliseconds = 1000;

bool is_healthy(const pb::Member& member) {
  return member.state() == pb::Member::ACTIVE && !member.is_silent();
}

// Moves the members that become relays to the front. Neighbors share their logs
// and take over each other's LPs, so no two of them should have that work.
void spread_relays(std::vector<const pb::Member*>& members) {
  const NodeIndex last_index = members.front()->index();
  std::stable_partition(
      members.begin(), members.end(), [&](const pb::Member* member) {
        return (last_index - member->index()) % kRelayStride == 0;
      });
}

// Returns the participants except the root, the best relays first.
std::vector<NodeIndex> list_candidates(const pb::Configuration& configuration) {
  const VoterSet voters(configuration);
  std::vector<const pb::Member*> members;
  for (const pb::Member& member : configuration.members()) {
    if (!voters.contains_node(member.index())) members.push_back(&member);
  }
  std::ranges::reverse(members);
  if (members.size() >= kLargeClusterNodeCount) spread_relays(members);
  std::vector<NodeIndex> order;
  // The last leaf fills each gap. Closing it by a shift would give most nodes
  // new neighbors, to which they would have to connect during the recovery.
  for (int first = 0, last = static_cast<int>(members.size()) - 1;
       first <= last; ++first) {
    int index = first;
    while (!is_healthy(*members[index]) && first < last) index = last--;
    if (is_healthy(*members[index])) order.push_back(members[index]->index());
  }
  // Control nodes, which have other work, and nodes that may be slow or about
  // to leave come last, as leaves.
  std::vector<NodeIndex> unhealthy_nodes;
  for (int index = configuration.members_size() - 1; index >= 0; --index) {
    const pb::Member& member = configuration.members(index);
    const NodeIndex node = member.index();
    if (node == configuration.coordinator()) continue;
    if (!is_healthy(member)) {
      if (is_participant(configuration, node)) unhealthy_nodes.push_back(node);
    } else if (voters.contains_node(node)) {
      order.push_back(node);
    }
  }
  order.insert(order.end(), unhealthy_nodes.begin(), unhealthy_nodes.end());
  return order;
}

// The candidates 2i and 2i + 1 are the relays with index i in the two trees.
class TreeLayout {
 public:
  explicit TreeLayout(const pb::Configuration& configuration)
      : nodes_(list_candidates(configuration)),
        relay_count_(
            (nodes_.size() - get_root_child_count() + kRelayChildCount - 1) /
            kRelayChildCount) {
    separate_zones(configuration);
    replace_starved_relays(configuration);
  }

  const std::vector<NodeIndex>& get_nodes() const { return nodes_; }
  // Of both trees. They are the first nodes.
  std::size_t get_relay_count() const { return 2 * relay_count_; }
  std::size_t get_root_child_count() const {
    return std::min(kRootChildCount, nodes_.size());
  }

  // Returns the parent of nodes_[rank] in `tree`, which is 0 or 1.
  // Requires: rank >= kRootChildCount.
  NodeIndex find_parent(std::size_t rank, std::size_t tree) const {
    std::size_t index = rank - kRootChildCount;
    // The tree's own relays precede those of the other tree.
    if (rank < get_relay_count()) {
      index = index / 2 +
              (rank % 2 == tree ? 0 : relay_count_ - kRootChildCount / 2);
    }
    return nodes_[2 * (index / kRelayChildCount) + tree];
  }

 private:
  // Gives the two relays of each index different zones, as far as possible.
  void separate_zones(const pb::Configuration& configuration) {
    const VoterSet voters(configuration);
    for (std::size_t rank = 0; rank < get_relay_count(); rank += 2) {
      const std::string& zone =
          find_member(configuration, nodes_[rank])->zone();
      const auto partner = nodes_.begin() + static_cast<int>(rank) + 1;
      const auto other = std::find_if(partner, nodes_.end(), [&](auto node) {
        const pb::Member& member = *find_member(configuration, node);
        return (zone.empty() || member.zone() != zone) && is_healthy(member) &&
               !voters.contains_node(node);
      });
      if (other != nodes_.end()) std::iter_swap(partner, other);
    }
  }

  // Each relay has its own substitutes, so a replacement changes no other one.
  void replace_starved_relays(const pb::Configuration& configuration) {
    if (relay_count_ == 0) return;
    const auto get_member = [&](std::size_t rank) -> const pb::Member& {
      return *find_member(configuration, nodes_[rank]);
    };
    std::vector<std::uint32_t> stalls;
    for (std::size_t rank = 0; rank < nodes_.size(); ++rank)
      stalls.push_back(get_member(rank).load().stall_milliseconds());
    const auto median = stalls.begin() + std::ssize(stalls) / 2;
    std::ranges::nth_element(stalls, median);
    const auto is_starved = [&](std::size_t rank) {
      return get_member(rank).load().stall_milliseconds() >
             kStarvedStallFactor * *median + kStarvedStallMarginMilliseconds;
    };
    const VoterSet voters(configuration);
    for (std::size_t rank = 0; rank < get_relay_count(); ++rank) {
      const std::string& partner_zone = get_member(rank ^ 1).zone();
      for (std::size_t leaf = rank + get_relay_count();
           is_starved(rank) && leaf < nodes_.size();
           leaf += get_relay_count()) {
        const pb::Member& member = get_member(leaf);
        if (!is_starved(leaf) && is_healthy(member) &&
            !voters.contains_node(member.index()) &&
            (partner_zone.empty() || member.zone() != partner_zone)) {
          std::swap(nodes_[rank], nodes_[leaf]);
        }
      }
    }
  }

  std::vector<NodeIndex> nodes_;
  // In each tree.
  const std::size_t relay_count_;
};

}  // namespace

TreePosition find_tree_position(const pb::Configuration& configuration,
                                NodeIndex node) {
  TWINWARP_CHECK(is_participant(configuration, node));
  const TreeLayout layout(configuration);
  const NodeIndex root = configuration.coordinator();
  TreePosition position;
  for (std::size_t rank = 0; rank < layout.get_nodes().size(); ++rank) {
    const NodeIndex child = layout.get_nodes()[rank];
    std::vector<NodeIndex> parents =
        rank < kRootChildCount
            ? std::vector{root}
            : std::vector{layout.find_parent(rank, rank % 2),
                          layout.find_parent(rank, 1 - rank % 2)};
    if (std::ranges::count(parents, node) > 0)
      position.children.push_back(child);
    if (child == node) position.parents = std::move(parents);
  }
  return position;
}

std::vector<NodeIndex> list_inner_tree_nodes(
    const pb::Configuration& configuration) {
  const TreeLayout layout(configuration);
  std::vector<NodeIndex> nodes = layout.get_nodes();
  nodes.resize(layout.get_relay_count());
  nodes.push_back(configuration.coordinator());
  return nodes;
}

}  // namespace twinwarp
