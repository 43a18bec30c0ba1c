#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "connectors/mqtt_session.h"

namespace twinwarp {

// What an MQTT bridge has received but not decoded, with the arrival times.
class MessageQueue {
 public:
  struct Entry {
    ReceivedMessage message;
    // Set if the entry is the start of a connection instead of a message.
    std::optional<bool> is_session_resumed;
    // For that start: the earliest time of a value that may have been lost.
    std::optional<Time> gap_start_time = std::nullopt;
    bool is_marker = false;
    // Set for a marker that the watermark may follow.
    std::optional<Time> marker_time;
    // As in MqttDecoder::Times.
    bool is_backlog = false;
    Time arrival_time = 0;
    Time monotonic_time = 0;
  };

  // `clock` must outlive this object.
  explicit MessageQueue(const Clock& clock) : clock_(clock) {}

  // Sets the last two fields of `entry`.
  void push_entry(Entry entry);

  // Returns the first entry if it arrived by `monotonic_time`, or if the queue
  // is full. The start of a connection waits for its renumbered redeliveries.
  std::optional<Entry> pop_entry(Time monotonic_time);

  // Returns the content hashes of the redeliveries at the front whose packet
  // IDs count from 1.
  std::vector<std::size_t> list_renumbered_hashes() const;

  // Returns a time after that of each popped entry, and not after any other's.
  Time take_front_time();

  bool is_empty() const { return entries_.empty(); }
  bool blocks_acknowledgement() const { return blocking_count_ > 0; }

 private:
  Time take_arrival_time();
  bool awaits_redeliveries() const;

  const Clock& clock_;
  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  std::size_t blocking_count_ = 0;
  Time arrival_time_ = 0;
};

}  // namespace twinwarp
