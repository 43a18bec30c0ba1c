#include "twin/event_links.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/compression.h"
#include "kernel/batch_exchange.h"
#include "placement/terms.h"

namespace twinwarp {
namespace {

// Sending a byte costs several times as much as compressing it.
constexpr std::size_t kMinCompressedBatchBytes = 4096;

}  // namespace

std::vector<bool> EventLinks::start_epoch(
    const pb::Configuration& configuration, PeerMonitor& monitor) {
  monitor_ = &monitor;
  const std::uint64_t term = get_term(configuration, context_.get_index());
  link_terms_.resize(std::max<std::size_t>(
      link_terms_.size(), configuration.members().rbegin()->index() + 1));
  std::vector<bool> is_restarted(link_terms_.size());
  for (NodeIndex peer = 0; peer < link_terms_.size(); ++peer) {
    const std::uint64_t link_term =
        std::max(term, get_term(configuration, peer));
    if (std::exchange(link_terms_[peer], link_term) == link_term) continue;
    is_restarted[peer] = true;
    outgoing_links_.erase(peer);
    received_counts_.erase(peer);
    received_times_.erase(peer);
    failed_peers_.erase(peer);
  }
  for (const auto& [peer, link] : outgoing_links_) monitor.watch_link(peer);
  for (const NodeIndex peer : failed_peers_) report_failure(peer);
  return is_restarted;
}

void EventLinks::report_failure(NodeIndex peer) {
  monitor_->watch_link(peer);
  monitor_->suspect_peer(peer);
}

void EventLinks::send_batch(NodeIndex receiver, std::string messages) {
  OutgoingLink& link = outgoing_links_[receiver];
  link.unacknowledged_times.push_back(get_earliest_send_time(messages));
  pb::EventBatch batch;
  batch.set_link_term(get_link_term(receiver));
  batch.set_sequence(link.sent_count++);
  batch.set_is_compressed(messages.size() >= kMinCompressedBatchBytes);
  batch.set_messages(batch.is_compressed()
                         ? compress_bytes(messages, kFastCompressionLevel)
                         : std::move(messages));
  monitor_->watch_link(receiver);
  context_.messenger.send_message(receiver, batch);
}

std::optional<std::string> EventLinks::accept_batch(
    NodeIndex sender, const pb::EventBatch& batch) {
  std::uint64_t& received_count = received_counts_[sender];
  if (batch.sequence() != received_count) {
    failed_peers_.insert(sender);
    report_failure(sender);
    return std::nullopt;
  }
  ++received_count;
  std::string messages = batch.is_compressed()
                             ? decompress_bytes(batch.messages()).value()
                             : batch.messages();
  Time& time = received_times_.try_emplace(sender, kMaxTime).first->second;
  time = std::min(time, get_earliest_send_time(messages));
  return messages;
}

void EventLinks::acknowledge_batches(GrantIssuer& grants) {
  Time earliest_time = kMaxTime;
  std::erase_if(received_times_, [&](const auto& entry) {
    const auto& [sender, time] = entry;
    earliest_time = std::min(earliest_time, time);
    if (time <= grants.get_granted_time()) return false;
    pb::EventAcknowledgement acknowledgement;
    acknowledgement.set_link_term(get_link_term(sender));
    acknowledgement.set_batch_count(received_counts_.at(sender));
    context_.messenger.send_message(sender, acknowledgement);
    return true;
  });
  grants.revoke_grant(earliest_time);
}

void EventLinks::record_acknowledgement(NodeIndex receiver,
                                        std::uint64_t batch_count) {
  OutgoingLink& link = outgoing_links_.at(receiver);
  TWINWARP_CHECK(batch_count <= link.sent_count);
  while (link.unacknowledged_times.size() > link.sent_count - batch_count) {
    link.unacknowledged_times.pop_front();
  }
}

Time EventLinks::get_unacknowledged_time() const {
  Time earliest_time = kMaxTime;
  for (const auto& [receiver, link] : outgoing_links_) {
    for (const Time time : link.unacknowledged_times) {
      earliest_time = std::min(earliest_time, time);
    }
  }
  return earliest_time;
}

void EventLinks::release_through(Time time) {
  for (auto& [receiver, link] : outgoing_links_) {
    std::deque<Time>& times = link.unacknowledged_times;
    // The last of them stays, for their messages with later send times.
    while (times.size() > 1 && times[0] <= time && times[1] <= time) {
      times.pop_front();
    }
  }
}

}  // namespace twinwarp
