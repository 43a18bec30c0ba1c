#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "formats/mqtt/mqtt_message.h"

struct mosquitto;

namespace twinwarp {

struct MqttOptions {
  std::string host;
  int port = 1883;
  // The broker keeps this client's subscriptions and messages while it is away.
  std::string client_id;
  std::vector<std::string> topic_filters;
  // The broker may deny these.
  std::vector<std::string> optional_filters;
  // Those of `topic_filters` whose retained messages each connection reads.
  std::vector<std::string> retained_filters;
  bool is_persistent = true;
  // Set it to the result of probe_delivers_copies.
  bool uses_subscription_ids = false;
  std::string username;
  std::string password;
  // If set, the connection uses TLS.
  std::string ca_file;
};

struct ReceivedMessage : MqttMessage {
  // 0 if the broker sent none. See compute_subscription_id.
  std::uint32_t subscription_id = 0;
  // The DUP flag.
  bool is_redelivery = false;
  // Whether it may have waited in the broker's queue.
  bool was_queued = false;
};

// One connection to an MQTT 5 broker, with a persistent session and QoS 1
// subscriptions. It acknowledges no message until the caller says so.
// Not thread-safe. An error ends the connection; it is kUnavailable if another
// connection may succeed.
class MqttSession {
 public:
  // The broker sends no more unacknowledged messages than this.
  static constexpr int kMaxBatchSize = 10000;

  // Blocks until the TCP connection is open.
  static absl::StatusOr<std::unique_ptr<MqttSession>> connect_to_broker(
      const MqttOptions& options);

  // Waits up to `timeout` for messages, and returns them in the broker's order.
  // Sends nothing while a received message is unacknowledged.
  absl::StatusOr<std::vector<ReceivedMessage>> receive_messages(
      Duration timeout);

  // Lets receive_messages acknowledge all messages that it has returned.
  void acknowledge_messages();
  void acknowledge_and_disconnect();

  // Call this at least once a second while messages are unacknowledged.
  void send_keepalive();

  // Queues a message, which is sent with the next acknowledgements. Returns its
  // packet ID.
  absl::StatusOr<int> publish_message(const MqttMessage& message, int qos);
  bool is_published(int packet_id) const {
    return !unpublished_packet_ids_.contains(packet_id);
  }
  // Of the last acknowledged message; kPermissionDenied if the broker does not
  // allow its topic.
  const absl::Status& get_publish_status() const { return publish_status_; }

  const absl::Status& get_first_publish_error() const {
    return first_publish_error_;
  }
  bool has_unpublished_messages() const {
    return !unpublished_packet_ids_.empty();
  }
  // The number of published messages that the broker has acknowledged since it
  // last delivered one with QoS 1.
  int get_consecutive_puback_count() const { return consecutive_puback_count_; }

  // Whether the broker has accepted the connection.
  bool is_connected() const { return is_connected_; }
  // Whether it still had the session then.
  bool is_resumed() const { return is_resumed_; }
  // Whether the broker has answered all subscriptions.
  bool is_subscribed() const { return suback_count_ == filters_.size(); }
  // The same, or whether it sends the backlog that precedes those answers.
  bool is_delivering() const { return is_subscribed() || has_message_; }
  bool has_received_message() const { return has_message_; }

 private:
  explicit MqttSession(MqttOptions options);

  absl::Status open_connection();
  absl::Status enable_tls();
  void set_callbacks();
  void handle_connack(int reason, bool supports_subscription_ids);
  void handle_suback(int reason);
  void handle_puback(int packet_id, int reason);
  void handle_message(ReceivedMessage message);
  void write_packets();
  // Returns whether one of the poll(2) `events` occurs within `timeout`.
  bool poll_socket(std::int16_t events, Duration timeout) const;
  absl::Status convert_result(int result) const;

  MqttOptions options_;
  // The required ones, then the optional ones.
  std::vector<std::string> filters_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
  std::vector<ReceivedMessage> received_;
  std::size_t suback_count_ = 0;
  std::size_t unacknowledged_count_ = 0;
  int consecutive_puback_count_ = 0;
  std::set<int> unpublished_packet_ids_;
  Time next_keepalive_time_ = 0;
  bool is_connected_ = false;
  bool is_resumed_ = false;
  bool has_message_ = false;
  bool was_window_full_ = false;
  // Whether the last write may have ended within a packet.
  bool has_partial_output_ = false;
  // Of the PUBLISH packet that was read last.
  bool has_dup_flag_ = false;
  absl::Status publish_status_;
  absl::Status first_publish_error_;
  // An error that a callback has met.
  absl::Status status_;
};

// Returns the options of the bridge's second connection, which has no session
// and no subscriptions.
MqttOptions create_probe_options(MqttOptions options);

// Whether the broker delivers a message once for each matching subscription.
// Other brokers deliver it once with all subscription identifiers, which
// libmosquitto rejects as a duplicate property. Uses a connection of its own.
absl::StatusOr<bool> probe_delivers_copies(MqttOptions options,
                                           const std::string& topic);

}  // namespace twinwarp
