#include "control/planned_move.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/control.pb.h"
#include "membership/peer_connector.h"
#include "placement/placement.h"

namespace twinwarp {

PlannedMove::PlannedMove(const NodeContext& context, const Proposer& proposer,
                         std::vector<pb::Member> members,
                         const std::set<NodeIndex>& drained_nodes)
    : members_(std::move(members)) {
  const pb::Configuration& current = proposer.get_state().configuration();
  pb::Configuration next;
  next.mutable_members()->Add(members_.begin(), members_.end());
  *next.mutable_voters() = current.voters();
  place_lps(current, drained_nodes, context.model.lp_count,
            context.get_replica_count(), next);
  for (const pb::Member& member : members_) {
    const NodeIndex node = member.index();
    if (!is_participant(next, node) || is_participant(current, node)) continue;
    ++pending_count_;
    context.messenger.call_peer<pb::Empty>(
        node, Lane::kLive,
        plan_connections(next, node, context.get_replica_count()),
        kRecoveryTimeout,
        lifetime_.guard_callback(
            [this](const absl::StatusOr<pb::Empty>&) { --pending_count_; }));
  }
}

bool PlannedMove::has_members(const std::vector<pb::Member>& members) const {
  const auto get_identity = [](const pb::Member& member) {
    return std::tuple(member.index(), member.incarnation(), member.state());
  };
  return std::ranges::equal(members_, members, {}, get_identity, get_identity);
}

}  // namespace twinwarp
