#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "cluster/cluster.pb.h"
#include "cluster/voter_set.h"
#include "placement/placement.h"

namespace twinwarp {

// Returns how many voters stand for election before `voter` when `leader` is
// silent. Each stall of a coordinator stops commit, so those that stalled least
// by `configuration` go first, and equal ones follow `leader` in a ring.
inline std::uint32_t get_successor_rank(const pb::Configuration& configuration,
                                        const VoterSet& voters,
                                        NodeIndex leader, NodeIndex voter) {
  // Smaller differences are noise.
  constexpr std::uint32_t kStallUnitMilliseconds = 200;
  const auto get_key = [&](NodeIndex node) {
    const pb::Member* const found = find_member(configuration, node);
    const pb::Member& member =
        found != nullptr ? *found : pb::Member::default_instance();
    return std::tuple(
        node == leader, member.state() != pb::Member::ACTIVE,
        member.load().stall_milliseconds() / kStallUnitMilliseconds,
        (voters.get_rank(node) + voters.size() - voters.get_rank(leader)) %
            voters.size());
  };
  return std::ranges::count_if(
      voters, [&](NodeIndex other) { return get_key(other) < get_key(voter); });
}

}  // namespace twinwarp
