#include "cluster/route_finder.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/control.pb.h"

namespace twinwarp {

PeerRoute RouteFinder::choose_route(NodeIndex target) {
  const auto entry = targets_.find(target);
  const std::optional<NodeIndex> relay =
      entry == targets_.end() ? std::nullopt : entry->second.relay;
  if (!relay) return target;
  const Time now = context_.get_running_time();
  if (now >= entry->second.next_direct_ping_time) {
    entry->second.next_direct_ping_time = now + context_.get_call_timeout();
    send_ping(target, [this, target](bool has_reply) {
      if (has_reply) targets_[target].relay.reset();
    });
  }
  return {target, *relay};
}

void RouteFinder::check_route(NodeIndex target, Listener on_checked) {
  Target& state = targets_[target];
  const Time now = context_.get_running_time();
  if (now < state.next_check_time) return;
  state.next_check_time = now + context_.get_call_timeout();
  send_ping({target, state.relay.value_or(target)},
            [this, target, on_checked = std::move(on_checked)](bool has_reply) {
              if (!has_reply) search_relay(target, on_checked);
            });
}

void RouteFinder::send_ping(PeerRoute route, std::function<void(bool)> done) {
  context_.messenger.call_peer<pb::PingReply>(
      route, Lane::kLive, pb::PingRequest(), context_.get_failure_timeout() / 2,
      [done = std::move(done)](const auto& reply) { done(reply.ok()); });
}

void RouteFinder::search_relay(NodeIndex target, const Listener& on_checked) {
  // The direct route is the fastest one to a target that was only slow.
  send_hedged_call<pb::PingReply>(
      context_.messenger,
      context_.list_routes(target, targets_[target].failed_search_count),
      pb::PingRequest(), context_.get_failure_timeout(),
      [this, target, on_checked](const auto& reply) {
        Target& state = targets_[target];
        const auto previous_relay = std::exchange(state.relay, std::nullopt);
        if (!reply.ok()) {
          ++state.failed_search_count;
          return on_checked(Outcome::kUnreachable);
        }
        const NodeIndex relay = reply->route.first_hop;
        if (relay == target) return;
        state.relay = relay;
        if (relay == previous_relay) return;
        spdlog::warn("node {} answers only through node {}", target, relay);
        on_checked(Outcome::kNewRelay);
      });
}

}  // namespace twinwarp
