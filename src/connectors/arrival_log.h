#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <span>

#include "connectors/mqtt_session.h"
#include "formats/mqtt_state.pb.h"

namespace twinwarp {

// The first deliveries of the messages that the broker may deliver again. That
// includes acknowledged ones, since a broker that crashes returns to its last
// save. See journal/mqtt-bridge.md.
class ArrivalLog {
 public:
  struct Match {
    // Null if the message is new.
    const pb::MqttArrival* first_delivery = nullptr;
    // Whether it could also be a new message with the same content.
    bool is_ambiguous = false;
  };

  // Call this before the first message of each connection.
  void start_connection(bool is_session_resumed);

  // Call this next, with the content hashes of the redeliveries with which the
  // connection starts if their packet IDs count from 1. The longest end of the
  // log that they repeat gets those IDs.
  void renumber_entries(std::span<const std::size_t> content_hashes);

  // Call this for each message. A new one ends the earlier use of its packet
  // ID.
  Match match_message(const ReceivedMessage& message);

  // Returns the new entry. Requires: `message` has QoS 1.
  pb::MqttArrival& add_message(const ReceivedMessage& message,
                               Time arrival_time);

  // Returns null if there is no such entry.
  pb::MqttArrival* modify_entry(std::uint16_t packet_id);

  // Appends the entries that have changed since the last call, or all.
  void export_state(bool exports_all, pb::MqttState& state);
  void import_state(const pb::MqttState& state);

 private:
  void forget_packet_ids();
  Match match_content(const ReceivedMessage& message);
  void erase_all_entries();
  void erase_entry(std::uint16_t packet_id);

  std::map<std::uint16_t, pb::MqttArrival> entries_by_packet_id_;
  std::set<std::uint16_t> changed_packet_ids_;
  // What a broker that has changed the packet IDs may still deliver again, in
  // order of arrival.
  std::deque<pb::MqttArrival> unnumbered_entries_;
  // Whether renumber_entries has found entries, and a marker among them.
  bool is_renumbered_ = false;
  bool has_renumbered_marker_ = false;
  // Of the last message that was no redelivery.
  std::uint16_t last_packet_id_ = 0;
  bool has_new_message_ = false;
  bool is_first_message_ = true;
  // As in pb::MqttState.
  bool keeps_packet_ids_ = false;
};

}  // namespace twinwarp
