#pragma once

#include <optional>

#include "connectors/arrival_log.h"
#include "connectors/bridge_state_file.h"
#include "connectors/mqtt_bridge.h"
#include "connectors/subscription_filter.h"

namespace twinwarp {

// See BridgeWatermark.
std::string get_marker_topic(const BridgeOptions& options);
// Returns nothing unless `message` is one of this bridge's markers.
std::optional<Time> parse_marker_time(const BridgeOptions& options,
                                      const MqttMessage& message);

// Turns the broker's deliveries into readings. Each message yields the same
// readings as without copies, redeliveries, reconnects and restarts.
class MessageReader {
 public:
  // Loads options.state_file. Both arguments must outlive this object.
  MessageReader(const BridgeOptions& options,
                const plant::PlantDefinition& plant);

  // Call this before the first message of each connection. The last argument is
  // as for ArrivalLog::renumber_entries.
  MqttDecoder::Result start_connection(
      bool is_session_resumed, MqttDecoder::Times times,
      std::span<const std::size_t> redelivered_hashes = {});

  // Call this for each message, including markers, in order of arrival.
  MqttDecoder::Result read_message(const ReceivedMessage& message,
                                   MqttDecoder::Times times);

  // Call this before the messages are acknowledged. See
  // MqttDecoder::expire_messages.
  MqttDecoder::Result finish_batch(Time deadline, MqttDecoder::Times times);

  // Call this before the readings are sent. The cluster has `watermark`.
  // `state` has the caller's fields: all if needs_snapshot, else their changes.
  absl::Status save_state(std::optional<Time> watermark,
                          pb::MqttState state = {});
  bool needs_snapshot() const { return file_.needs_snapshot(); }

  // Returns the caller's fields of an earlier run, once.
  pb::MqttState take_loaded_state() { return std::move(loaded_state_); }

  // The last `watermark` of save_state, also of an earlier run.
  std::optional<Time> get_saved_watermark() const { return saved_watermark_; }

  // Of the last message with QoS 1 of an earlier run.
  std::optional<Time> get_saved_arrival_time() const {
    return saved_arrival_time_;
  }

  // Differs after a change of the options that select or name series.
  std::uint64_t get_options_hash() const;

  MqttDecoder& get_decoder() { return decoder_; }

 private:
  MqttDecoder::Result decode_message(const ReceivedMessage& message,
                                     MqttDecoder::Times times);
  MqttDecoder::Result decode_redelivery(const ReceivedMessage& message,
                                        ArrivalLog::Match match);
  bool is_json_topic(const std::string& topic) const;
  void record_readings(const ReceivedMessage& message,
                       const ReadingBatch& batch, pb::MqttArrival& arrival);
  void store_readings(
      const ReadingBatch& batch,
      google::protobuf::RepeatedPtrField<pb::MqttReading>& readings);

  const BridgeOptions& options_;
  const plant::PlantDefinition& plant_;
  MqttDecoder decoder_;
  ArrivalLog arrivals_;
  CopyDetector copies_;
  BridgeStateFile file_;
  pb::MqttState loaded_state_;
  std::optional<Time> saved_watermark_;
  std::optional<Time> saved_arrival_time_;
  // Of the current batch, without markers.
  std::uint16_t last_packet_id_ = 0;
  // Whether an unsaved change decides the identity of a reading.
  bool needs_durable_save_ = false;
};

}  // namespace twinwarp
