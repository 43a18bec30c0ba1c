#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "cluster/cluster.pb.h"
#include "history/segment.h"
#include "transport/network.h"

namespace twinwarp {

// A cluster of this size can do without the LPs or what-ifs of a few nodes.
inline constexpr std::uint32_t kLargeClusterNodeCount = 32;

// Whether each member's share of the LPs takes much of a core.
inline bool has_large_shares(std::uint32_t member_count, LpIndex lp_count) {
  constexpr LpIndex kMinLpsPerMember = 16;
  return lp_count >= kMinLpsPerMember * member_count;
}

// Returns null if `configuration` has no such member.
const pb::Member* find_member(const pb::Configuration& configuration,
                              NodeIndex node);

// Returns whether `node` takes part in the epoch, with or without LPs.
bool is_participant(const pb::Configuration& configuration, NodeIndex node);

inline const auto& get_replicas(const pb::Configuration& configuration,
                                LpIndex lp) {
  return configuration.lps(static_cast<int>(lp)).replicas();
}
inline NodeIndex get_primary(const pb::Configuration& configuration,
                             LpIndex lp) {
  return get_replicas(configuration, lp)[0];
}
// The replicas, followed by the witnesses.
std::vector<NodeIndex> list_log_members(const pb::Configuration& configuration,
                                        LpIndex lp);
// Whether each LP has the same replicas and witnesses in both, in any order.
bool has_same_log_members(const pb::Configuration& left,
                          const pb::Configuration& right);
// Has no effect unless `node` is a replica of `lp`.
void prefer_primary(pb::Configuration& configuration, LpIndex lp,
                    NodeIndex node);
bool is_replica(const pb::Configuration& configuration, LpIndex lp,
                NodeIndex node);
std::vector<LpIndex> list_primary_lps(const pb::Configuration& configuration,
                                      NodeIndex node);
// Indexed by LP.
std::vector<NodeIndex> list_lp_primaries(
    const pb::Configuration& configuration);
std::set<NodeIndex> list_primaries(const pb::Configuration& configuration);
std::vector<LpIndex> list_replica_lps(const pb::Configuration& configuration,
                                      NodeIndex node);
std::vector<LpIndex> list_witness_lps(const pb::Configuration& configuration,
                                      NodeIndex node);

// Fills next.lps, given next.members. An LP keeps its home node unless nodes
// were added or drained. Its replicas are the first `replica_count` active
// nodes from its home onward, so a node has few replica partners and a failure
// moves only the LPs that it affects. After many failures of neighbors, the
// search skips the nodes that are full. The control nodes of a large cluster
// get no LPs of a large plant. With zones, PlacementPolicy selects the
// replicas. The next two active nodes whose zones allow it are the witnesses.
// Requires: at least `replica_count` active members.
void place_lps(const pb::Configuration& previous,
               const std::set<NodeIndex>& drained_nodes, LpIndex lp_count,
               std::uint32_t replica_count, pb::Configuration& next);

// Returns the `count` active nodes on each side of `node`, in the order of
// replicas. With zones, returns the nodes that share an LP with it.
std::vector<NodeIndex> list_ring_neighbors(
    const pb::Configuration& configuration, NodeIndex node, std::size_t count);

}  // namespace twinwarp
