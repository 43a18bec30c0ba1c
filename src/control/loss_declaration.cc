#include "control/loss_declaration.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/control.pb.h"
#include "consensus/crash_vector.h"

namespace twinwarp {
namespace {

Duration get_probe_timeout(const NodeContext& context) {
  return std::min(context.get_failure_timeout(), kRequestTimeout / 4);
}

void notify_voter(const NodeContext& context, NodeIndex voter, NodeIndex lost,
                  std::uint64_t command_id, const RequestCheck& check_awaited) {
  context.messenger.call_peer<pb::VoterReply>(
      voter, Lane::kLive, pb::PollRequest(), kRequestTimeout / 4,
      [=, &context](const absl::StatusOr<pb::VoterReply>& reply) {
        // The reply is the fence of the notice.
        if (!reply.ok() || reply->is_voting() || !check_awaited().ok()) return;
        pb::LostVoterNotice notice;
        *notice.mutable_generation() =
            get_generation(reply->voter().crash_vector(), voter);
        notice.set_lost_voter(lost);
        notice.set_command_id(command_id);
        notice.set_poll_time(reply->monotonic_time());
        context.messenger.send_message(voter, notice);
      });
}

// A coordinator that waits for a lost node keeps its role, even if its link to
// this node is broken. Only a relay that has just answered gets the request,
// since a paused one could deliver it after the lost node has been replaced.
template <typename Reply, typename Request>
void relay_declaration(const NodeContext& context, NodeIndex voter,
                       const Request& request,
                       const Callback<Reply>& on_success) {
  send_hedged_call<pb::PingReply>(
      context.messenger, context.list_routes(voter, 0), pb::PingRequest(),
      get_probe_timeout(context), [=, &context](const auto& ping) {
        if (!ping.ok() || ping->route.first_hop == voter) return;
        context.messenger.call_peer<Reply>(
            ping->route, Lane::kLive, request, context.get_call_timeout(),
            [on_success](const absl::StatusOr<Reply>& reply) {
              if (reply.ok()) on_success(reply);
            });
      });
}

// `deadline` is a running time.
template <typename Reply, typename Request>
void send_declaration(const NodeContext& context,
                      CoordinatorClient& coordinator, const Request& request,
                      Time deadline, Callback<Reply> done) {
  const auto finish_once =
      [pending = std::make_shared<Callback<Reply>>(std::move(done))](
          const absl::StatusOr<Reply>& reply) {
        if (*pending) std::exchange(*pending, nullptr)(reply);
      };
  for (const NodeIndex voter : context.voters) {
    if (voter == request.node() || voter == context.get_index()) continue;
    relay_declaration<Reply>(context, voter, request, finish_once);
  }
  coordinator.call_coordinator<Reply>(
      request, deadline - context.get_running_time(), finish_once);
}

// Gets the node's disk and a fence, and then acts like send_fenced_request.
void record_declaration(const NodeContext& context,
                        CoordinatorClient& coordinator, NodeIndex node,
                        const std::set<NodeIndex>& command_nodes, Time deadline,
                        const RequestCheck& check_awaited,
                        const StatusCallback& done) {
  const auto handle_reply =
      [=, &context, &coordinator](const absl::StatusOr<pb::LostNode>& reply) {
        if (!absl::IsAborted(reply.status())) return done(reply.status());
        if (context.get_running_time() >= deadline)
          return done(absl::UnavailableError(reply.status().message()));
        record_declaration(context, coordinator, node, command_nodes, deadline,
                           check_awaited, done);
      };
  pb::DeclarationDraftRequest request;
  request.set_node(node);
  send_declaration<pb::DeclareLostRequest>(
      context, coordinator, request, deadline,
      [=, &context,
       &coordinator](const absl::StatusOr<pb::DeclareLostRequest>& draft) {
        const absl::Status status =
            draft.ok() ? check_awaited() : draft.status();
        if (!status.ok()) return done(status);
        pb::DeclareLostRequest declaration = *draft;
        declaration.mutable_command_nodes()->Assign(command_nodes.begin(),
                                                    command_nodes.end());
        declaration.set_deadline(draft->fence().issue_time() + deadline -
                                 context.get_running_time());
        send_declaration<pb::LostNode>(context, coordinator, declaration,
                                       deadline, handle_reply);
      });
}

}  // namespace

void check_node_absent(const NodeContext& context, NodeIndex node,
                       StatusCallback done) {
  send_hedged_call<pb::PingReply>(
      context.messenger, context.list_routes(node, 0), pb::PingRequest(),
      get_probe_timeout(context),
      [node, done = std::move(done)](const auto& probe) {
        if (!probe.ok()) return done(absl::OkStatus());
        done(absl::FailedPreconditionError(fmt::format(
            "node {} responds, so it is not lost; stop it first", node)));
      });
}

void declare_node_lost(const NodeContext& context,
                       CoordinatorClient& coordinator, NodeIndex node,
                       std::uint64_t command_id,
                       const std::set<NodeIndex>& command_nodes,
                       const RequestCheck& check_awaited, StatusCallback done) {
  const Time deadline = context.get_running_time() + kRequestTimeout;
  check_node_absent(
      context, node,
      [=, &context, &coordinator, done = std::move(done)](absl::Status status) {
        status.Update(check_awaited());
        if (!status.ok()) return done(status);
        for (const NodeIndex voter : context.voters) {
          if (voter != node && context.voters.contains_node(node))
            notify_voter(context, voter, node, command_id, check_awaited);
        }
        record_declaration(context, coordinator, node, command_nodes, deadline,
                           check_awaited, done);
      });
}

}  // namespace twinwarp
