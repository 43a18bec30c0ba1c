#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "formats/batch_builder.h"
#include "formats/mqtt/mqtt_message.h"
#include "formats/mqtt/sensor_tracker.h"
#include "formats/sparkplug.pb.h"

namespace twinwarp {

inline bool is_sparkplug_topic(std::string_view topic) {
  return topic.starts_with("spBv1.0/");
}

// All messages of an edge node share one sequence. Returns a filter for them if
// the Sparkplug filter `filter` matches only some.
std::optional<std::string> widen_sparkplug_filter(const std::string& filter);

// Decodes Sparkplug B messages in order of sequence, and keeps what the births
// of each edge node declared. Performs no I/O and reads no clock.
//
// Each `earliest_time` is after the bridge's watermark, and no later than any
// following message. A death without a usable timestamp takes effect then.
class SparkplugDecoder {
 public:
  // The minimum time between requests for a rebirth of one edge node.
  static constexpr Duration kRebirthInterval = 5 * kSecond;

  // How long a message waits for those with lower sequence numbers.
  static constexpr Duration kReorderTimeout = 250 * kMillisecond;

  // How long after an NBIRTH a sensor that no birth has named keeps its
  // quality.
  static constexpr Duration kBirthTimeout = 2 * kSecond;

  // Both arguments must outlive this object.
  SparkplugDecoder(BatchBuilder& builder, SensorTracker& tracker)
      : builder_(builder), tracker_(tracker) {}

  // Tells whether the messages of a topic are certain to arrive, which is the
  // default. The broker may deny the result of widen_sparkplug_filter silently.
  using TopicPredicate = std::function<bool(const std::string& topic)>;
  void set_subscribed_topics(TopicPredicate is_subscribed) {
    is_subscribed_ = std::move(is_subscribed);
  }

  std::vector<std::string> take_warnings() {
    return std::exchange(warnings_, {});
  }

  // Declares that an earlier run has read `sensor` from a message on `topic`.
  void restore_sensor(const std::string& topic, SensorIndex sensor,
                      bool is_dead);

  // No death affects `sensor` until its next value.
  void release_sensor(SensorIndex sensor);

  // Unless `reads_metrics`, the message only advances its edge node's session.
  void decode_message(const MqttMessage& message, bool reads_metrics,
                      Time earliest_time, Time now);

  // Decodes the messages that wait for a missing one and whose timeout ends at
  // or before `deadline`. One with QoS 1 has a timeout of 0. Also repeats
  // the unanswered requests for rebirths, and applies kBirthTimeout.
  void expire_messages(Time deadline, Time earliest_time, Time now);

  // Returns the lowest `earliest_time` of a waiting message, or kMaxTime.
  Time get_earliest_waiting_time() const;

  // Returns the requests for rebirths that are to be published.
  std::vector<MqttMessage> take_commands() {
    return std::exchange(commands_, {});
  }

  // Call this when messages may have been missed. Reports bad quality for all
  // metrics, forgets the aliases, and requests rebirths.
  void end_sessions(Time earliest_time, Time now);

  // Makes the edge nodes that are online send their current values.
  void request_rebirths(Time now);

 private:
  class PayloadDecoder;

  struct Device {
    absl::flat_hash_map<std::uint64_t, std::string> alias_names;
    absl::flat_hash_map<std::string, std::uint32_t> datatypes;
    // The sensors that a death affects.
    std::set<SensorIndex> sensors;
    // Those of them that no message has named since the last NBIRTH.
    std::set<SensorIndex> missing_sensors;
  };

  struct Message {
    std::string topic;
    // "BIRTH", "DATA" or "DEATH".
    std::string action;
    // Absent for a message of the edge node itself.
    std::optional<std::string> device_id;
    pb::SparkplugPayload payload;
    std::size_t payload_hash = 0;
    bool reads_metrics = true;
    Time earliest_time = 0;
    // When it stops waiting.
    Time deadline = 0;
  };

  struct EdgeNode {
    // Returns how many messages are missing before `message`, modulo 256.
    std::uint64_t count_missing_messages(const Message& message) const;

    // By device ID; the edge node's own metrics have the empty ID.
    std::map<std::string, Device> devices;
    // Whether no message has been missed since an NBIRTH.
    bool is_in_session = false;
    std::optional<std::uint64_t> last_sequence;
    std::size_t last_payload_hash = 0;
    // Absent before the first NBIRTH.
    std::optional<std::uint64_t> birth_sequence;
    Time next_rebirth_time = kMinTime;
    // Whether a message has arrived only to complete the sequence.
    bool has_skipped_message = false;
    bool has_gap_warning = false;
  };

  // The group ID and the edge node ID.
  using NodeId = std::pair<std::string, std::string>;

  void order_message(const NodeId& id, Message message, Time now);
  // Applies waiting messages in order, up to the first gap unless `skips_gaps`.
  void release_messages(const NodeId& id, bool skips_gaps, Time now);
  void apply_message(const NodeId& id, const Message& message, Time now);
  void apply_gap(const NodeId& id, EdgeNode& node, Time time);
  Device& get_device(const std::string& topic);
  void end_sensor(const Device& device, SensorIndex sensor, Time time);
  void end_device(Device& device, Time time);
  void end_missing_sensors(EdgeNode& node, Time time);
  void end_node(EdgeNode& node, Time time);
  void apply_node_death(EdgeNode& node, std::optional<std::uint64_t> sequence,
                        Time time);
  // Sends the request now, or when kRebirthInterval has passed.
  void request_rebirth(const NodeId& id, EdgeNode& node, Time now);

  BatchBuilder& builder_;
  SensorTracker& tracker_;
  std::map<NodeId, EdgeNode> edge_nodes_;
  std::set<NodeId> nodes_without_birth_;
  std::map<NodeId, Time> birth_deadlines_;
  // No entry is empty.
  std::map<NodeId, std::vector<Message>> waiting_messages_;
  std::vector<MqttMessage> commands_;
  std::vector<std::string> warnings_;
  TopicPredicate is_subscribed_ = [](const std::string&) { return true; };
};

}  // namespace twinwarp
