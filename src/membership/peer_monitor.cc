#include "membership/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/placement.h"

namespace twinwarp {
namespace {

constexpr Duration kReportIntervalPerNode = 1500 * kMicrosecond;

}  // namespace

void PeerMonitor::watch_peer(NodeIndex peer) {
  if (peer == context_.get_index()) return;
  watches_.try_emplace(peer, Watch{.reply_time = context_.get_running_time()})
      .first->second.is_probe = false;
}

void PeerMonitor::watch_neighbor(NodeIndex peer) {
  watch_peer(peer);
  if (peer != context_.get_index()) watches_.at(peer).is_neighbor = true;
}

void PeerMonitor::probe_links() {
  for (const NodeIndex peer : linked_peers_) {
    watches_.try_emplace(peer, Watch{.reply_time = context_.get_running_time(),
                                     .is_probe = true});
  }
}

void PeerMonitor::record_reply(NodeIndex peer) {
  if (const auto watch = watches_.find(peer); watch != watches_.end()) {
    watch->second.reply_time = context_.get_running_time();
    watch->second.wait_start_time.reset();
    watch->second.is_reported = false;
    watch->second.is_confirmed = false;
  }
}

void PeerMonitor::suspect_peer(NodeIndex peer) {
  if ((watches_.contains(peer) || linked_peers_.contains(peer)) &&
      suspects_.insert(peer).second) {
    spdlog::info("node {} is suspected in epoch {}", peer,
                 configuration_.epoch());
    next_report_time_ = 0;
    // If the link is cut, this call starts the search for a relay.
    send_ping(peer);
  }
}

void PeerMonitor::tick(bool is_disk_full, bool is_slow) {
  const Time now = context_.get_running_time();
  pb::FailureReport report;
  for (auto& [peer, watch] : watches_) {
    const std::optional<Duration> duration = check_peer(peer, watch);
    if (!duration) continue;
    if (!std::exchange(watch.is_reported, true)) next_report_time_ = 0;
    if (*duration >= context_.get_silence_timeout() -
                         context_.get_heartbeat_interval() &&
        !std::exchange(watch.is_confirmed, true)) {
      next_report_time_ = 0;
    }
    pb::FailureReport::Silence& silence = *report.add_silences();
    silence.set_node(peer);
    silence.set_duration(*duration);
  }
  if (now < next_report_time_) return;
  report.mutable_suspects()->Add(suspects_.begin(), suspects_.end());
  for (const NodeIndex peer :
       context_.messenger.get_routes().list_unreachable_peers()) {
    if (is_participant(configuration_, peer))
      report.add_unreachable_peers(peer);
  }
  report.set_is_disk_full(is_disk_full);
  report.set_is_degraded(is_disk_full || is_slow);
  if (report.ByteSizeLong() == 0) return;
  report.set_epoch(configuration_.epoch());
  // All nodes may report at once, as after the loss of a zone.
  next_report_time_ =
      now + std::max(context_.get_silence_timeout() / 3,
                     configuration_.members_size() * kReportIntervalPerNode);
  quorum_.call_voters(report);
}

bool PeerMonitor::is_connected() const {
  const Time now = context_.get_running_time();
  std::size_t responsive_count = 0;
  for (const auto& [peer, watch] : watches_) {
    if (watch.has_newer_epoch) return false;
    if (now - watch.reply_time <= context_.get_call_timeout()) {
      ++responsive_count;
    }
  }
  // One responsive peer may be cut off together with this node.
  return responsive_count >= std::min<std::size_t>(2, watches_.size());
}

std::optional<Duration> PeerMonitor::check_peer(NodeIndex peer, Watch& watch) {
  const Time now = context_.get_running_time();
  const Time observed_time = context_.tasks.get_observed_time();
  const Duration heartbeat = context_.get_heartbeat_interval();
  const Duration interval = 2 * heartbeat;
  // A peer that is known to respond is pinged only to learn its epoch.
  if (now - std::max(watch.ping_time, watch.reply_time) >= interval ||
      now - watch.ping_time >= context_.get_call_timeout()) {
    watch.ping_time = now;
    if (!watch.wait_start_time) {
      watch.wait_start_time = observed_time;
      // Only a neighbor was expected to send anything before this ping.
      watch.silence_start_time =
          observed_time -
          (watch.is_neighbor ? std::min(now - watch.reply_time, interval) : 0);
    }
    send_ping(peer);
  }
  if (!watch.wait_start_time ||
      observed_time - *watch.wait_start_time < heartbeat) {
    return std::nullopt;
  }
  return observed_time - watch.silence_start_time;
}

void PeerMonitor::send_ping(NodeIndex peer) {
  context_.messenger.call_peer<pb::PingReply>(
      peer, Lane::kLive, pb::PingRequest(), context_.get_call_timeout(),
      lifetime_.guard_callback(
          [this, peer](const absl::StatusOr<pb::PingReply>& reply) {
            if (reply.ok()) handle_ping_reply(peer, *reply);
          }));
}

void PeerMonitor::handle_ping_reply(NodeIndex peer,
                                    const pb::PingReply& reply) {
  if (reply.incarnation() != find_member(configuration_, peer)->incarnation()) {
    return suspect_peer(peer);
  }
  const auto found = watches_.find(peer);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  record_reply(peer);
  watch.has_newer_epoch = reply.epoch() > configuration_.epoch();
  if (watch.is_probe) watches_.erase(found);
}

}  // namespace twinwarp
