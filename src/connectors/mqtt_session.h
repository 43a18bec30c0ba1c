#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "formats/mqtt_message.h"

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
};

// One connection to an MQTT 5 broker, with a persistent session and QoS 1
// subscriptions. It acknowledges no message until the caller says so.
// Not thread-safe. An error ends the connection; it is kUnavailable if another
// connection may succeed.
class MqttSession {
 public:
  // Blocks until the TCP connection is open.
  static absl::StatusOr<std::unique_ptr<MqttSession>> connect_to_broker(
      const MqttOptions& options);

  // Acknowledges the messages that the previous call returned. Then waits up to
  // `timeout` for more, and returns them in the broker's order.
  absl::StatusOr<std::vector<ReceivedMessage>> acknowledge_and_receive(
      Duration timeout);

  // Acknowledges the messages of the previous call, and disconnects.
  void acknowledge_and_disconnect();

  // Queues a message, which is sent with the next acknowledgements.
  absl::Status publish_message(const MqttMessage& message, int qos);

  // Whether the broker has answered all subscriptions.
  bool is_subscribed() const { return suback_count_ == filters_.size(); }

 private:
  explicit MqttSession(MqttOptions options);

  absl::Status open_connection();
  void set_callbacks();
  void handle_connack(int reason, bool supports_subscription_ids);
  void handle_suback(int reason);
  absl::Status convert_result(int result) const;

  MqttOptions options_;
  // The required ones, then the optional ones.
  std::vector<std::string> filters_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
  std::vector<ReceivedMessage> received_;
  std::size_t suback_count_ = 0;
  // Of the PUBLISH packet that was read last.
  bool has_dup_flag_ = false;
  // An error that a callback has met.
  absl::Status status_;
};

// Whether the broker delivers a message once for each matching subscription.
// Other brokers deliver it once with all subscription identifiers, which
// libmosquitto rejects as a duplicate property. Uses a connection of its own.
absl::StatusOr<bool> probe_delivers_copies(MqttOptions options,
                                           const std::string& topic);

}  // namespace twinwarp
