#pragma once

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "rpc/messenger.h"

namespace twinwarp {

template <typename Reply>
struct RoutedReply {
  PeerRoute route;
  Reply reply;
};

// Sends the idempotent `request` on all `routes` at once, on Lane::kLive.
// `done` receives the first reply, or the last error if every route fails.
template <typename Reply, typename Request>
void send_hedged_call(Messenger& messenger,
                      const std::vector<PeerRoute>& routes,
                      const Request& request, Duration timeout,
                      Callback<RoutedReply<Reply>> done) {
  TWINWARP_CHECK(!routes.empty());
  struct State {
    std::size_t pending_count;
    Callback<RoutedReply<Reply>> done;
  };
  const auto state =
      std::make_shared<State>(State{routes.size(), std::move(done)});
  for (const PeerRoute route : routes) {
    messenger.call_peer<Reply>(
        route, Lane::kLive, request, timeout,
        [state, route](absl::StatusOr<Reply> reply) {
          --state->pending_count;
          if (!state->done || (!reply.ok() && state->pending_count > 0)) return;
          const auto finish = std::exchange(state->done, nullptr);
          if (!reply.ok()) return finish(reply.status());
          finish(RoutedReply<Reply>{route, *std::move(reply)});
        });
  }
}

}  // namespace twinwarp
