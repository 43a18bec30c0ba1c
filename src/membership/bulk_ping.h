#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <utility>

#include "membership/membership.pb.h"
#include "rpc/messenger.h"

namespace twinwarp {

// Checks that `route` can carry a tail in both directions. A PingRequest shows
// less: it uses another connection, and fits any MTU. `done` learns whether the
// reply came within `timeout`.
inline void send_bulk_ping(Messenger& messenger, PeerRoute route,
                           Duration timeout, std::function<void(bool)> done) {
  pb::BulkPing ping;
  ping.set_padding(std::string(kJumboFrameBytes, '\0'));
  messenger.call_peer<pb::BulkPing>(
      route, Lane::kBulk, ping, timeout,
      [done = std::move(done)](const auto& reply) { done(reply.ok()); });
}

}  // namespace twinwarp
