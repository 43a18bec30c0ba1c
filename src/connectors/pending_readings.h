#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/reading_writer.h"
#include "formats/mqtt_state.pb.h"

namespace twinwarp {

// Accounts for the undecided readings of an MQTT bridge, and bounds them.
//
// The broker's window bounds the readings that an acknowledgement waits for. Of
// the others, a full buffer keeps only the last of each sensor, and reports bad
// quality in place of the first that it drops. No broker delivers those others
// again, so they are saved until they are decided.
class PendingReadings {
 public:
  struct Options {
    std::size_t max_count = 0;
    std::function<void(OutgoingReading)> send_reading;
    // `is_first` says that this begins a gap in the sensor's readings.
    std::function<void(const std::string& topic, const NamedReading&,
                       bool is_first)>
        report_drop;
  };

  explicit PendingReadings(Options options) : options_(std::move(options)) {}

  void add_readings(const std::string& topic, bool blocks_acknowledgement,
                    std::vector<NamedReading> readings);

  // Requires: `reading` has not been removed.
  const std::string& get_topic(const OutgoingReading& reading) const {
    return messages_.at(reading.context).topic;
  }
  void remove_readings(std::span<const OutgoingReading> decided_readings);
  // Lets the message of a refused `reading` be acknowledged while that waits
  // for the late archive, once it is saved. Returns false if it is detached
  // already, or if the buffer is half full.
  bool detach_reading(OutgoingReading& reading);
  bool is_detached(const OutgoingReading& reading) const {
    return detached_readings_.contains(reading.context);
  }

  // Sends the detached and buffered readings of an earlier run.
  void import_state(const pb::MqttState& state);
  // Adds those readings, or their changes since confirm_save.
  void export_state(bool is_snapshot, pb::MqttState& state) const;
  // Call this once the exported readings are durable.
  void confirm_save();

  // Sends the last readings that a full buffer has kept, if there is room.
  // Returns false while there are any; the watermark must wait for them.
  bool send_kept_readings();

  bool is_empty() const { return count_ == 0; }
  bool blocks_acknowledgement() const {
    return blocking_count_ > 0 ||
           detached_readings_.upper_bound(saved_context_) !=
               detached_readings_.end();
  }

 private:
  struct Message {
    std::string topic;
    bool blocks_acknowledgement = false;
    std::size_t reading_count = 0;
  };

  struct KeptReading {
    std::string topic;
    NamedReading reading;
    bool follows_gap = false;
  };

  void send_readings(const std::string& topic, bool blocks_acknowledgement,
                     std::vector<NamedReading> readings);
  // Returns the context of `reading`.
  std::uint64_t add_detached_reading(std::string topic, NamedReading reading);
  void keep_reading(const std::string& topic, NamedReading reading);

  Options options_;
  // By OutgoingReading::context.
  absl::flat_hash_map<std::uint64_t, Message> messages_;
  std::map<std::string, KeptReading> kept_readings_by_sensor_;
  // By context.
  std::map<std::uint64_t, NamedReading> detached_readings_;
  // The serialized pb::MqttReadings of each message that blocks no
  // acknowledgement, by context.
  std::map<std::uint64_t, std::string> buffered_messages_;
  // Of the saved readings that are decided since the last confirm_save.
  std::vector<std::uint64_t> archived_contexts_;
  std::uint64_t last_context_ = 0;
  // The value of last_context_ at the last confirm_save.
  std::uint64_t saved_context_ = 0;
  std::size_t count_ = 0;
  std::size_t blocking_count_ = 0;
};

}  // namespace twinwarp
