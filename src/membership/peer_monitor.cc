#include "membership/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/placement.h"

namespace twinwarp {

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
  for (const NodeIndex peer : linked_peers_) probe_peer(peer);
}

void PeerMonitor::probe_peer(NodeIndex peer) {
  if (!is_participant(configuration_, peer)) return;
  watches_.try_emplace(
      peer, Watch{.reply_time = context_.get_running_time(), .is_probe = true});
}

void PeerMonitor::record_reply(NodeIndex peer) {
  if (const auto watch = watches_.find(peer); watch != watches_.end()) {
    watch->second.reply_time = context_.get_running_time();
    watch->second.wait_start_time.reset();
    watch->second.is_reported_silent = false;
  }
}

void PeerMonitor::suspect_peer(NodeIndex peer) {
  if ((watches_.contains(peer) || linked_peers_.contains(peer)) &&
      suspects_.insert(peer).second) {
    spdlog::info("node {} is suspected in epoch {}", peer,
                 configuration_.epoch());
    next_report_time_ = 0;
  }
}

void PeerMonitor::report_failed_transfer(NodeIndex peer) {
  if (!watches_.contains(peer)) return;
  failed_transfer_peers_.insert(peer);
  suspect_peer(peer);
}

void PeerMonitor::replace_connections() {
  if (suspects_.empty() || std::exchange(has_replaced_connections_, true))
    return;
  for (const pb::Member& member : configuration_.members()) {
    if (member.index() != context_.get_index()) {
      context_.messenger.reset_link(member.index());
    }
  }
}

void PeerMonitor::tick(bool has_disk_problem) {
  const Time now = context_.get_running_time();
  constexpr Duration kMaxObservedGap = 25 * kMillisecond;
  const Duration gap = context_.clock.get_monotonic_time() - tick_time_;
  tick_time_ += gap;
  observed_time_ += std::min(gap, kMaxObservedGap);
  record_delay(gap, context_.get_index());
  for (auto& [peer, watch] : watches_) check_peer(peer, watch);
  if ((suspects_.empty() && !has_disk_problem) || now < next_report_time_)
    return;
  next_report_time_ = now + context_.get_heartbeat_interval();
  pb::FailureReport report;
  report.set_epoch(configuration_.epoch());
  report.mutable_suspects()->Add(suspects_.begin(), suspects_.end());
  report.mutable_failed_transfer_peers()->Add(failed_transfer_peers_.begin(),
                                              failed_transfer_peers_.end());
  report.set_is_degraded(has_disk_problem);
  for (const NodeIndex voter : context_.voters) {
    context_.messenger.send_message(voter, report);
  }
  // The first report usually ends the epoch.
  if (report_count_++ == 0) return;
  pb::RelayedFailureReport relayed;
  relayed.set_sender(context_.get_index());
  relayed.set_coordinator(configuration_.coordinator());
  *relayed.mutable_report() = std::move(report);
  context_.messenger.send_message(context_.voters.get_node(report_count_),
                                  relayed);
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

void PeerMonitor::record_delay(Duration duration, NodeIndex peer) {
  if (duration <= max_delay_.duration()) return;
  max_delay_ = create_delay(duration, context_.get_index(), peer);
}

void PeerMonitor::check_peer(NodeIndex peer, Watch& watch) {
  const Time now = context_.get_running_time();
  const Duration heartbeat = context_.get_heartbeat_interval();
  // A peer that is known to respond is pinged only to measure the delay.
  if (now - std::max(watch.ping_time, watch.reply_time) >=
          (watch.is_neighbor ? 1 : 2) * heartbeat ||
      now - watch.ping_time >= context_.get_call_timeout()) {
    watch.ping_time = now;
    // Only a neighbor was expected to send anything before this ping.
    const Duration silence =
        watch.is_neighbor ? std::min(now - watch.reply_time, heartbeat) : 0;
    watch.wait_start_time =
        watch.wait_start_time.value_or(observed_time_ - silence);
    send_ping(peer);
  }
  if (!watch.wait_start_time) return;
  const Duration wait = observed_time_ - *watch.wait_start_time;
  if (wait > context_.get_failure_timeout(peer)) suspect_peer(peer);
  if (wait < 2 * heartbeat || std::exchange(watch.is_reported_silent, true))
    return;
  pb::SilenceReport report;
  report.set_node(peer);
  report.set_duration(wait);
  report.set_incarnation(find_member(configuration_, peer)->incarnation());
  for (const NodeIndex voter : context_.voters) {
    context_.messenger.send_message(voter, report);
  }
}

void PeerMonitor::send_ping(NodeIndex peer) {
  context_.messenger.call_peer<pb::PingReply>(
      peer, Lane::kLive, pb::PingRequest(), context_.get_call_timeout(),
      lifetime_.guard_callback(
          [this, peer, ping_time = context_.get_running_time()](
              const absl::StatusOr<pb::PingReply>& reply) {
            if (reply.ok()) handle_ping_reply(peer, ping_time, *reply);
          }));
}

void PeerMonitor::handle_ping_reply(NodeIndex peer, Time ping_time,
                                    const pb::PingReply& reply) {
  if (reply.incarnation() != find_member(configuration_, peer)->incarnation()) {
    return suspect_peer(peer);
  }
  const auto found = watches_.find(peer);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  record_reply(peer);
  record_delay(watch.reply_time - ping_time, peer);
  watch.has_newer_epoch = reply.epoch() > configuration_.epoch();
  // The cap keeps one long delay from making this node look slow.
  const Duration sample =
      std::min(watch.reply_time - ping_time, 2 * get_slow_round_trip_time());
  // So does counting only the first of the pings that waited for it.
  if (ping_time >= watch.sample_time) {
    watch.sample_time = watch.reply_time;
    watch.round_trip_time += (sample - watch.round_trip_time) / 4;
  }
  if (watch.is_probe) watches_.erase(found);
}

Duration PeerMonitor::get_slow_round_trip_time() const {
  return context_.get_settings().failure_timeout() / 7;
}

// A node whose every round trip is slow is itself the likely cause.
double PeerMonitor::get_slowness() const {
  if (watches_.empty()) return 0;
  const auto fastest = std::ranges::min_element(
      watches_, {},
      [](const auto& entry) { return entry.second.round_trip_time; });
  return static_cast<double>(fastest->second.round_trip_time) /
         static_cast<double>(get_slow_round_trip_time());
}

}  // namespace twinwarp
