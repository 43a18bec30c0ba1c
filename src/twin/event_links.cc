#include "twin/event_links.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/compression.h"
#include "kernel/batch_exchange.h"

namespace twinwarp {
namespace {

// Sending a byte costs several times as much as compressing it.
constexpr std::size_t kMinCompressedBatchBytes = 4096;

}  // namespace

void EventLinks::send_batch(NodeIndex receiver, std::string messages) {
  OutgoingLink& link = outgoing_links_[receiver];
  link.unacknowledged_times.push_back(get_earliest_send_time(messages));
  pb::EventBatch batch;
  batch.set_epoch(epoch_);
  batch.set_sequence(link.sent_count++);
  batch.set_is_compressed(messages.size() >= kMinCompressedBatchBytes);
  batch.set_messages(batch.is_compressed()
                         ? compress_bytes(messages, kFastCompressionLevel)
                         : std::move(messages));
  monitor_.watch_link(receiver);
  context_.messenger.send_message(receiver, batch);
}

std::optional<std::string> EventLinks::accept_batch(
    NodeIndex sender, const pb::EventBatch& batch) {
  std::uint64_t& received_count = received_counts_[sender];
  if (batch.sequence() != received_count) {
    monitor_.watch_link(sender);
    monitor_.suspect_peer(sender);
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
    acknowledgement.set_epoch(epoch_);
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
