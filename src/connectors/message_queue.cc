#include "connectors/message_queue.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

constexpr std::size_t kMaxQueuedBytes = 64 << 20;
// Arrival times follow a clock that steps back by more than this.
constexpr Duration kMaxArrivalLead = kSecond;
// Redeliveries have ended if none arrives for this long.
constexpr Duration kRedeliveryTimeout = 200 * kMillisecond;

std::size_t count_entry_bytes(const MessageQueue::Entry& entry) {
  return sizeof(entry) + entry.message.topic.size() +
         entry.message.payload.size();
}

bool is_blocking_entry(const MessageQueue::Entry& entry) {
  return entry.message.packet_id != 0 && !entry.is_marker;
}

}  // namespace

void MessageQueue::push_entry(Entry entry) {
  entry.arrival_time = take_arrival_time();
  entry.monotonic_time = clock_.get_monotonic_time();
  byte_count_ += count_entry_bytes(entry);
  if (is_blocking_entry(entry)) ++blocking_count_;
  entries_.push_back(std::move(entry));
}

std::optional<MessageQueue::Entry> MessageQueue::pop_entry(
    Time monotonic_time) {
  if (entries_.empty() || ((entries_.front().monotonic_time > monotonic_time ||
                            awaits_redeliveries()) &&
                           byte_count_ <= kMaxQueuedBytes)) {
    return std::nullopt;
  }
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  byte_count_ -= count_entry_bytes(entry);
  if (is_blocking_entry(entry)) --blocking_count_;
  return entry;
}

std::vector<std::size_t> MessageQueue::list_renumbered_hashes() const {
  std::vector<std::size_t> hashes;
  for (const Entry& entry : entries_) {
    if (entry.is_session_resumed) break;
    if (entry.message.packet_id == 0) continue;
    if (!entry.message.is_redelivery ||
        entry.message.packet_id != hashes.size() + 1)
      break;
    hashes.push_back(compute_content_hash(entry.message));
  }
  return hashes;
}

bool MessageQueue::awaits_redeliveries() const {
  if (!entries_.front().is_session_resumed.value_or(false)) return false;
  Time last_time = entries_.front().monotonic_time;
  std::size_t count = 0;
  for (auto entry = entries_.begin() + 1; entry != entries_.end(); ++entry) {
    if (entry->is_session_resumed) return false;
    if (entry->message.packet_id == 0) continue;
    if (!entry->message.is_redelivery || entry->message.packet_id != ++count)
      return false;
    last_time = entry->monotonic_time;
  }
  return clock_.get_monotonic_time() - last_time < kRedeliveryTimeout;
}

Time MessageQueue::take_front_time() {
  return entries_.empty() ? take_arrival_time() : entries_.front().arrival_time;
}

Time MessageQueue::take_arrival_time() {
  // Strictly increasing, so that arrival times do not conflict.
  const Time now = clock_.get_wall_time();
  arrival_time_ = arrival_time_ - now > kMaxArrivalLead
                      ? now
                      : std::max(arrival_time_ + 1, now);
  return arrival_time_;
}

}  // namespace twinwarp
