#include "cluster/peer_monitor.h"

#include <algorithm>

#include "cluster/placement.h"

namespace twinwarp {

void PeerMonitor::watch_peer(NodeIndex peer) {
  if (peer == context_.get_index()) return;
  watches_.try_emplace(peer, Watch{.reply_time = context_.get_running_time()});
}

void PeerMonitor::suspect_peer(NodeIndex peer) {
  if (watches_.contains(peer) && suspects_.insert(peer).second) {
    next_complaint_time_ = 0;
  }
}

void PeerMonitor::tick(bool is_impaired) {
  const Time now = context_.get_running_time();
  for (auto& [peer, watch] : watches_) {
    if (now - watch.reply_time > context_.get_failure_timeout()) {
      suspect_peer(peer);
    }
    if (now >= watch.next_ping_time) {
      watch.next_ping_time = now + context_.get_heartbeat_interval();
      send_ping(peer);
    }
  }
  if ((suspects_.empty() && !is_impaired) || now < next_complaint_time_) return;
  next_complaint_time_ = now + context_.get_heartbeat_interval();
  pb::Complaint complaint;
  complaint.set_epoch(configuration_.epoch());
  complaint.mutable_suspects()->Add(suspects_.begin(), suspects_.end());
  complaint.set_is_impaired(is_impaired);
  for (NodeIndex voter = 0; voter < context_.get_voter_count(); ++voter) {
    context_.messenger.send_message(voter, complaint);
  }
  // The first complaint usually ends the epoch.
  if (complaint_count_++ == 0) return;
  pb::RelayedComplaint relayed;
  relayed.set_sender(context_.get_index());
  relayed.set_coordinator(configuration_.coordinator());
  *relayed.mutable_complaint() = std::move(complaint);
  context_.messenger.send_message(complaint_count_ % context_.get_voter_count(),
                                  relayed);
}

bool PeerMonitor::is_connected() const {
  const Time now = context_.get_running_time();
  std::size_t responsive_count = 0;
  for (const auto& [peer, watch] : watches_) {
    if (watch.has_newer_epoch) return false;
    if (now - watch.reply_time <= context_.get_failure_timeout()) {
      ++responsive_count;
    }
  }
  // One responsive peer may be cut off together with this node.
  return responsive_count >= std::min<std::size_t>(2, watches_.size());
}

void PeerMonitor::send_ping(NodeIndex peer) {
  context_.messenger.call_peer<pb::PingReply>(
      peer, Lane::kLive, pb::PingRequest(), context_.get_failure_timeout(),
      lifetime_.guard_callback(
          [this, peer](absl::StatusOr<pb::PingReply> reply) {
            if (!reply.ok()) return;
            if (reply->incarnation() !=
                find_member(configuration_, peer)->incarnation()) {
              return suspect_peer(peer);
            }
            Watch& watch = watches_[peer];
            watch.reply_time = context_.get_running_time();
            watch.has_newer_epoch = reply->epoch() > configuration_.epoch();
          }));
}

}  // namespace twinwarp
