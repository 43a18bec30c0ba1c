#include "control/planned_move.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "cluster/control.pb.h"
#include "membership/peer_connector.h"
#include "placement/placement.h"

namespace twinwarp {

PlannedMove::PlannedMove(const NodeContext& context, const Proposer& proposer,
                         LinkMonitor& links, std::vector<pb::Member> members,
                         const std::set<NodeIndex>& drained_nodes)
    : members_(std::move(members)) {
  const pb::Configuration& current = proposer.get_state().configuration();
  pb::Configuration next;
  next.mutable_members()->Add(members_.begin(), members_.end());
  *next.mutable_voters() = current.voters();
  place_lps(current, drained_nodes, context.model.lp_count,
            context.get_replica_count(), next);
  std::map<NodeIndex, pb::PrefetchRequest> requests;
  for (LpIndex lp = 0; lp < context.model.lp_count; ++lp) {
    // A backup has less work than the primary.
    const NodeIndex source = *get_replicas(current, lp).rbegin();
    for (const NodeIndex node : get_replicas(next, lp)) {
      if (is_replica(current, lp, node)) continue;
      pb::PrefetchRequest::Tail& tail = *requests[node].add_tails();
      tail.set_lp(lp);
      tail.set_source(source);
      tail.set_source_incarnation(find_member(current, source)->incarnation());
    }
  }
  for (const pb::Member& member : members_) {
    const NodeIndex node = member.index();
    if (!is_participant(next, node) || is_participant(current, node)) continue;
    ++pending_count_;
    context.messenger.call_peer<pb::ConnectionReport>(
        node, Lane::kLive,
        plan_connections(next, node, context.get_replica_count()),
        kRecoveryTimeout,
        lifetime_.guard_callback(
            [this, &links,
             node](const absl::StatusOr<pb::ConnectionReport>& report) {
              --pending_count_;
              if (!report.ok()) return;
              for (const NodeIndex peer : report->unreachable_peers())
                links.mark_broken(std::minmax(node, peer));
            }));
  }
  for (auto& [node, request] : requests) {
    request.set_epoch(current.epoch());
    request.set_commit_time(proposer.get_commit_time());
    *request.mutable_epoch_ends() = current.epoch_ends();
    *request.mutable_switches() = context.genesis.switches();
    ++pending_count_;
    context.messenger.call_peer<pb::Empty>(
        node, Lane::kLive, request, kRecoveryTimeout,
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
