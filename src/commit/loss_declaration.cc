#include "commit/loss_declaration.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/control.pb.h"
#include "consensus/crash_vector.h"

namespace twinwarp {
namespace {

void notify_voter(const NodeContext& context, NodeIndex voter, NodeIndex lost) {
  context.messenger.call_peer<pb::VoterReply>(
      voter, Lane::kLive, pb::PollRequest(), context.get_call_timeout(),
      [&context, voter, lost](const absl::StatusOr<pb::VoterReply>& reply) {
        if (!reply.ok() || reply->is_voting()) return;
        pb::LostVoterNotice notice;
        *notice.mutable_generation() =
            get_generation(reply->voter().crash_vector(), voter);
        notice.set_lost_voter(lost);
        context.messenger.send_message(voter, notice);
      });
}

// A coordinator that waits for a lost node keeps its role, even if its link to
// this node is broken. Only a relay that has just answered gets the request,
// since a paused one could deliver it after the lost node has been replaced.
void relay_declaration(const NodeContext& context, NodeIndex voter,
                       const pb::DeclareLostRequest& request, Duration timeout,
                       const StatusCallback& on_success) {
  send_hedged_call<pb::PingReply>(
      context.messenger, context.list_routes(voter, 0), pb::PingRequest(),
      timeout, [=, &context](const auto& ping) {
        if (!ping.ok() || ping->route.first_hop == voter) return;
        context.messenger.call_peer<pb::Empty>(
            ping->route, Lane::kLive, request, context.get_call_timeout(),
            [on_success](const absl::StatusOr<pb::Empty>& reply) {
              if (reply.ok()) on_success(reply.status());
            });
      });
}

}  // namespace

void declare_node_lost(const NodeContext& context,
                       CoordinatorClient& coordinator, NodeIndex node,
                       StatusCallback done) {
  const Duration probe_timeout =
      std::min(context.get_failure_timeout(), kRequestTimeout / 4);
  const auto declare = [&context, &coordinator, node, probe_timeout,
                        done = std::move(done)](const auto& probe) {
    if (probe.ok()) {
      return done(absl::FailedPreconditionError(fmt::format(
          "node {} responds, so it is not lost; stop it first", node)));
    }
    const NodeIndex voter_count = context.get_voter_count();
    for (NodeIndex voter = 0; node < voter_count && voter < voter_count;
         ++voter) {
      if (voter != node) notify_voter(context, voter, node);
    }
    pb::DeclareLostRequest request;
    request.set_node(node);
    const auto finish_once = [pending = std::make_shared<StatusCallback>(done)](
                                 const absl::Status& status) {
      if (*pending) std::exchange(*pending, nullptr)(status);
    };
    for (NodeIndex voter = 0; voter < voter_count; ++voter) {
      if (voter == node || voter == context.get_index()) continue;
      relay_declaration(context, voter, request, probe_timeout, finish_once);
    }
    coordinator.call_coordinator<pb::Empty>(
        request, kRequestTimeout - probe_timeout,
        [finish_once](const absl::StatusOr<pb::Empty>& reply) {
          finish_once(reply.status());
        });
  };
  send_hedged_call<pb::PingReply>(context.messenger,
                                  context.list_routes(node, 0),
                                  pb::PingRequest(), probe_timeout, declare);
}

}  // namespace twinwarp
