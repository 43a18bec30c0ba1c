#include "membership/bulk_lane_monitor.h"

#include <algorithm>
#include <map>

#include "membership/bulk_ping.h"
#include "placement/placement.h"

namespace twinwarp {

void BulkLaneMonitor::tick(bool is_overloaded) {
  const Time now = context_.get_running_time();
  if (now < next_probe_time_) return;
  start_time_ = std::min(start_time_, now);
  next_probe_time_ = now + context_.get_silent_link_timeout() / 6;
  Messenger& messenger = context_.messenger;
  const std::map<NodeIndex, Time> failures = messenger.get_bulk_failure_times();
  for (const auto& failure : failures) {
    const NodeIndex peer = failure.first;
    if (is_overloaded || peer == context_.get_index() ||
        !is_participant(configuration_, peer)) {
      messenger.forget_bulk_failure(peer);
      continue;
    }
    messenger.call_peer<pb::PingReply>(
        peer, Lane::kLive, pb::PingRequest(),
        context_.get_failure_timeout(peer),
        lifetime_.guard_callback(
            [this, peer](const absl::StatusOr<pb::PingReply>& reply) {
              if (reply.ok()) return probe_lane(peer);
              // Calls are relayed around a link that is cut.
              context_.messenger.forget_bulk_failure(peer);
            }));
  }
}

void BulkLaneMonitor::probe_lane(NodeIndex peer) {
  const auto& failures = context_.messenger.get_bulk_failure_times();
  const auto failure = failures.find(peer);
  if (failure == failures.end()) return;
  // The failures before this epoch may have had another cause.
  const Duration duration =
      context_.get_running_time() - std::max(failure->second, start_time_);
  const Duration timeout = std::max(context_.get_silent_link_timeout(),
                                    2 * context_.get_failure_timeout(peer));
  if (duration >= 2 * timeout) {
    peers_.watch_peer(peer);
    return peers_.report_failed_transfer(peer);
  }
  // The Messenger records the outcome.
  send_bulk_ping(context_.messenger, peer, timeout, [](bool) {});
  if (duration < timeout / 3) return;
  // Either end may be faulty. Relayed pings fail on its other links, whose
  // reports then show the coordinator which one to evict.
  for (const PeerRoute route : list_relayed_routes(
           context_.get_index(), peer, context_.configured_node_count, 0)) {
    send_bulk_ping(context_.messenger, route, timeout / 3, [](bool) {});
  }
}

}  // namespace twinwarp
