#include "connectors/arrival_log.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinwarp {

void ArrivalLog::start_connection(bool is_session_resumed) {
  has_new_message_ = false;
  is_first_message_ = true;
  is_renumbered_ = has_renumbered_marker_ = false;
  keeps_packet_ids_ &= is_session_resumed;
  // The next use of an ID may first arrive as a redelivery. IDs are cyclic, and
  // the broker's window is smaller than this range.
  constexpr int kReusableIdCount = 1 << 14;
  constexpr int kIdCount = 1 << 16;
  if (!is_session_resumed) unnumbered_entries_.clear();
  const int id_count = is_session_resumed ? kReusableIdCount : kIdCount;
  for (int offset = 1; offset <= id_count; ++offset) {
    erase_entry(last_packet_id_ + offset);
  }
}

void ArrivalLog::renumber_entries(std::span<const std::size_t> content_hashes) {
  if (keeps_packet_ids_) return;
  std::vector<pb::MqttArrival> last_entries;
  for (std::uint16_t id = last_packet_id_;
       last_entries.size() < content_hashes.size() &&
       entries_by_packet_id_.contains(id);
       id = id == 1 ? UINT16_MAX : id - 1) {
    last_entries.push_back(entries_by_packet_id_[id]);
  }
  std::ranges::reverse(last_entries);
  std::span repeated(last_entries);
  while (!std::ranges::equal(repeated, content_hashes.first(repeated.size()),
                             {}, &pb::MqttArrival::content_hash)) {
    repeated = repeated.subspan(1);
  }
  if (repeated.empty()) return;
  erase_all_entries();
  last_packet_id_ = 0;
  is_renumbered_ = true;
  for (pb::MqttArrival& entry : repeated) {
    has_renumbered_marker_ |= entry.marker_time() != 0;
    entry.set_packet_id(++last_packet_id_);
    changed_packet_ids_.insert(last_packet_id_);
    entries_by_packet_id_[last_packet_id_] = std::move(entry);
  }
}

ArrivalLog::Match ArrivalLog::match_message(const ReceivedMessage& message) {
  if (message.packet_id == 0) return {};
  // RabbitMQ, for example, numbers the packets of each connection from 1.
  const bool is_first = std::exchange(is_first_message_, false);
  keeps_packet_ids_ |= is_first && message.packet_id != 1;
  const bool restarts_ids = is_first && !keeps_packet_ids_;
  has_new_message_ |= restarts_ids;
  if (restarts_ids && !is_renumbered_) forget_packet_ids();
  if (const auto entry = entries_by_packet_id_.find(message.packet_id);
      entry != entries_by_packet_id_.end()) {
    const pb::MqttArrival& first = entry->second;
    // A message that the broker saved in its queue returns without the DUP
    // flag, before any new one.
    if ((message.is_redelivery || (first.was_queued() && !has_new_message_)) &&
        first.content_hash() == compute_content_hash(message)) {
      return {&first, !message.is_redelivery ||
                          !(keeps_packet_ids_ || has_renumbered_marker_)};
    }
  }
  has_new_message_ |= !message.is_redelivery;
  erase_entry(message.packet_id);
  last_packet_id_ = message.packet_id;
  return match_content(message);
}

void ArrivalLog::forget_packet_ids() {
  // A marker follows the acknowledgements of all messages before its time.
  Time acknowledged_time = kMinTime;
  for (const auto& [packet_id, entry] : entries_by_packet_id_) {
    acknowledged_time = std::max<Time>(acknowledged_time, entry.marker_time());
    unnumbered_entries_.push_back(entry);
  }
  std::erase_if(unnumbered_entries_, [&](const pb::MqttArrival& entry) {
    return entry.arrival_time() < acknowledged_time;
  });
  std::ranges::sort(unnumbered_entries_, {}, &pb::MqttArrival::arrival_time);
  erase_all_entries();
}

// Redeliveries keep their order, and precede all new messages.
ArrivalLog::Match ArrivalLog::match_content(const ReceivedMessage& message) {
  if (!message.is_redelivery) unnumbered_entries_.clear();
  if (unnumbered_entries_.empty()) return {};
  unnumbered_entries_.erase(
      unnumbered_entries_.begin(),
      std::ranges::find(unnumbered_entries_, compute_content_hash(message),
                        &pb::MqttArrival::content_hash));
  if (unnumbered_entries_.empty()) return {};
  pb::MqttArrival& entry = entries_by_packet_id_[message.packet_id];
  entry = std::move(unnumbered_entries_.front());
  unnumbered_entries_.pop_front();
  entry.set_packet_id(message.packet_id);
  changed_packet_ids_.insert(message.packet_id);
  return {&entry, /*is_ambiguous=*/true};
}

pb::MqttArrival& ArrivalLog::add_message(const ReceivedMessage& message,
                                         Time arrival_time) {
  changed_packet_ids_.insert(message.packet_id);
  pb::MqttArrival& entry = entries_by_packet_id_[message.packet_id];
  entry.set_packet_id(message.packet_id);
  entry.set_arrival_time(arrival_time);
  entry.set_content_hash(compute_content_hash(message));
  entry.set_was_queued(message.was_queued);
  return entry;
}

pb::MqttArrival* ArrivalLog::modify_entry(std::uint16_t packet_id) {
  const auto entry = entries_by_packet_id_.find(packet_id);
  if (entry == entries_by_packet_id_.end()) return nullptr;
  changed_packet_ids_.insert(packet_id);
  return &entry->second;
}

void ArrivalLog::export_state(bool exports_all, pb::MqttState& state) {
  if (exports_all) {
    for (const auto& entry : entries_by_packet_id_) {
      changed_packet_ids_.insert(entry.first);
    }
  }
  auto& arrivals = *state.mutable_arrivals();
  for (const std::uint16_t packet_id : std::exchange(changed_packet_ids_, {})) {
    const auto entry = entries_by_packet_id_.find(packet_id);
    pb::MqttArrival& stored = *arrivals.Add();
    if (entry != entries_by_packet_id_.end()) stored = entry->second;
    stored.set_packet_id(packet_id);
  }
  std::sort(arrivals.pointer_begin(), arrivals.pointer_end(),
            [](const pb::MqttArrival* left, const pb::MqttArrival* right) {
              return left->arrival_time() < right->arrival_time();
            });
  state.set_last_packet_id(last_packet_id_);
  state.set_keeps_packet_ids(keeps_packet_ids_);
}

void ArrivalLog::import_state(const pb::MqttState& state) {
  for (const pb::MqttArrival& stored : state.arrivals()) {
    if (stored.arrival_time() == 0) {
      entries_by_packet_id_.erase(stored.packet_id());
    } else {
      entries_by_packet_id_[stored.packet_id()] = stored;
    }
  }
  last_packet_id_ = state.last_packet_id();
  keeps_packet_ids_ = state.keeps_packet_ids();
}

void ArrivalLog::erase_all_entries() {
  while (!entries_by_packet_id_.empty())
    erase_entry(entries_by_packet_id_.begin()->first);
}

void ArrivalLog::erase_entry(std::uint16_t packet_id) {
  if (entries_by_packet_id_.erase(packet_id) > 0) {
    changed_packet_ids_.insert(packet_id);
  }
}

}  // namespace twinwarp
