#include "membership/link_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/control.pb.h"
#include "membership/bulk_ping.h"

namespace twinwarp {
namespace {

constexpr Duration kInitialLinkQuarantine = 500 * kMillisecond;
constexpr Duration kLinkQuarantineLimit = 2 * kMinute;
// A second failure within this time breaks a link.
constexpr Duration kFailureWindow = 3 * kSecond;
constexpr Duration kShareInterval = 500 * kMillisecond;

}  // namespace

LinkMonitor::LinkMonitor(const NodeContext& context) : context_(context) {
  context.messenger.register_receiver<pb::BrokenLinks>(
      [this](Peer, pb::BrokenLinks& links) {
        received_links_ = std::move(links);
        receive_time_ = context_.get_running_time();
      });
}

void LinkMonitor::record_failure(NodePair link) {
  const Time now = context_.get_running_time();
  std::erase_if(links_, [now](const auto& entry) {
    return !entry.second.is_broken &&
           now - entry.second.failure_time > 5 * kLinkQuarantineLimit;
  });
  // Detection takes one failure timeout, which may have backed off.
  const Duration window =
      std::max(kFailureWindow, 3 * context_.get_failure_timeout());
  if (now - std::exchange(links_[link].failure_time, now) <= window)
    mark_broken(link);
}

void LinkMonitor::mark_broken(NodePair link) {
  const Time now = context_.get_running_time();
  Link& state = links_[link];
  state.failure_time = now;
  state.is_broken = true;
  state.quarantine.start_period(now, kInitialLinkQuarantine,
                                kLinkQuarantineLimit);
  spdlog::warn("the link between nodes {} and {} is broken", link.first,
               link.second);
}

void LinkMonitor::adopt_received_links() {
  const Time time = std::exchange(receive_time_, kInfinitePast);
  if (context_.get_running_time() - time >
      2 * context_.get_silent_link_timeout())
    return;
  for (auto& [link, state] : links_) state.is_broken = false;
  for (const pb::BrokenLinks::Link& link : received_links_.links()) {
    links_[{link.first(), link.second()}] = {
        .failure_time = time,
        .is_broken = true,
        .quarantine = {time, link.quarantine_duration()}};
  }
}

void LinkMonitor::send_probes(NodePredicate is_responsive,
                              bool ignores_quarantine) {
  const Time now = context_.get_running_time();
  const Duration timeout = context_.get_failure_timeout();
  const std::vector<NodePair> broken = list_broken_links(is_responsive);
  share_links(broken);
  for (const NodePair& link : broken) {
    Link& state = links_[link];
    if (now < state.next_probe_time ||
        (now < state.quarantine.end_time && !ignores_quarantine)) {
      continue;
    }
    state.next_probe_time = now + timeout;
    // One end may not know the address of the other, if that was added later.
    state.is_reversed = !state.is_reversed;
    const PeerRoute route = state.is_reversed
                                ? PeerRoute(link.first, link.second)
                                : PeerRoute(link.second, link.first);
    send_probe(link, route);
  }
}

void LinkMonitor::send_probe(NodePair link, PeerRoute route) {
  const Duration timeout = context_.get_failure_timeout();
  const auto record_reply = [this, link, now = context_.get_running_time(),
                             lane_count =
                                 std::make_shared<int>()](bool has_reply) {
    Link& probed = links_[link];
    if (has_reply && ++*lane_count == 2 && probed.failure_time <= now)
      probed.is_broken = false;
  };
  context_.messenger.call_peer<pb::PingReply>(
      route, Lane::kLive, pb::PingRequest(), timeout,
      [record_reply](const auto& reply) { record_reply(reply.ok()); });
  send_bulk_ping(context_.messenger, route, context_.get_silent_link_timeout(),
                 record_reply);
}

void LinkMonitor::share_links(const std::vector<NodePair>& broken) {
  const Time now = context_.get_running_time();
  if (broken == shared_links_ && (broken.empty() || now < next_share_time_))
    return;
  shared_links_ = broken;
  next_share_time_ = now + kShareInterval;
  pb::BrokenLinks message;
  for (const NodePair& link : broken) {
    pb::BrokenLinks::Link& entry = *message.add_links();
    entry.set_first(link.first);
    entry.set_second(link.second);
    entry.set_quarantine_duration(links_.at(link).quarantine.duration);
  }
  for (const NodeIndex voter : context_.voters) {
    if (voter != context_.get_index())
      context_.messenger.send_message(voter, message);
  }
}

std::vector<NodePair> LinkMonitor::list_broken_links(
    NodePredicate is_responsive) const {
  std::vector<NodePair> broken;
  for (const auto& [link, state] : links_) {
    if (state.is_broken && is_responsive(link.first) &&
        is_responsive(link.second)) {
      broken.push_back(link);
    }
  }
  std::ranges::stable_sort(
      broken, std::greater(),
      [this](const NodePair& link) { return links_.at(link).failure_time; });
  return broken;
}

}  // namespace twinwarp
