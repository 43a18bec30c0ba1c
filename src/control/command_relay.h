#pragma once

#include <utility>

#include "cluster/cluster_view.h"
#include "cluster/control.pb.h"
#include "cluster/coordinator_client.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Passes the closes of sources up a commit tree. All gateways may close at
// once, and direct calls would cost the coordinator of a large cluster four
// packets and a handshake for each. See journal/thousand-nodes.md.
class CommandRelay {
 public:
  CommandRelay(const NodeContext& context, const ClusterView& view,
               CoordinatorClient& coordinator)
      : context_(context), view_(view), coordinator_(coordinator) {
    // A ControlNode serves these types itself.
    if (context.voters.contains_node(context.get_index())) return;
    register_relay<pb::CommandFenceRequest, pb::CommandFence>();
    register_relay<pb::CloseSourceRequest, pb::Empty>();
  }

  // Like CoordinatorClient::call_coordinator, which it uses for the rest of
  // `timeout` if the tree fails or takes half of it.
  template <typename Reply, typename Request>
  void call_coordinator(const Request& request, Duration timeout,
                        Callback<Reply> done) {
    if (context_.get_member_count() <= kMaxDirectMemberCount || !has_parent())
      return coordinator_.call_coordinator(request, timeout, std::move(done));
    context_.messenger.call_peer<Reply>(
        view_.parents.front(), Lane::kLive, request, timeout / 2,
        [this, request, done = std::move(done),
         deadline = context_.get_running_time() +
                    timeout](absl::StatusOr<Reply> reply) {
          if (!absl::IsUnavailable(reply.status()))
            return done(std::move(reply));
          coordinator_.call_coordinator(
              request, deadline - context_.get_running_time(), done);
        });
  }

 private:
  // Up to this size, all nodes keep connections to each other.
  static constexpr std::uint32_t kMaxDirectMemberCount = 128;

  bool has_parent() const {
    return view_.is_connected && !view_.parents.empty();
  }

  template <typename Request, typename Reply>
  void register_relay() {
    context_.messenger.register_service<Request, Reply>(
        [this](Peer, Request& request, Callback<Reply> reply) {
          // The requests that arrive until the next tick share a packet.
          context_.tasks.schedule_timer(
              0, [this, request, reply = std::move(reply)] {
                if (!has_parent())
                  return reply(absl::UnavailableError("the epoch has ended"));
                context_.messenger.call_peer<Reply>(view_.parents.front(),
                                                    Lane::kLive, request,
                                                    kRequestTimeout, reply);
              });
        });
  }

  const NodeContext& context_;
  const ClusterView& view_;
  CoordinatorClient& coordinator_;
};

}  // namespace twinwarp
