#pragma once

#include <cstddef>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "cluster/node_context.h"
#include "consensus/proposer.h"

namespace twinwarp {

// Prepares a change of placement that no failure forces, such as a drain or a
// join: the nodes that join open their connections while the epoch still
// commits.
class PlannedMove {
 public:
  // `proposer` has activated its epoch. `members` are expected in the next.
  // `links` learns of the peers that a joining node cannot reach.
  PlannedMove(const NodeContext& context, const Proposer& proposer,
              std::vector<pb::Member> members,
              const std::set<NodeIndex>& drained_nodes);

  bool has_members(const std::vector<pb::Member>& members) const;
  // Whether every connection attempt has ended, successfully or not.
  bool is_prepared() const { return pending_count_ == 0; }

 private:
  const std::vector<pb::Member> members_;
  std::size_t pending_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
