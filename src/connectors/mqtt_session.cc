#include "connectors/mqtt_session.h"

#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <poll.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/status.h"
#include "base/system_clock.h"
#include "connectors/subscription_filter.h"

// libmosquitto queues a PUBACK as soon as it reads a message. In its threaded
// mode only mosquitto_loop_write sends queued packets, so this file never calls
// that function while a message is undecided. See journal/mqtt-bridge.md.
namespace twinwarp {
namespace {

constexpr int kKeepaliveSeconds = 30;
constexpr std::uint32_t kSessionExpirySeconds = 24 * 3600;
// The broker sends no more unacknowledged messages than this.
constexpr int kMaxBatchSize = 10000;
// How long a batch waits for further messages after its first.
constexpr Duration kLingerDuration = 5 * kMillisecond;
constexpr Duration kProbeTimeout = 3 * kSecond;

mosquitto* create_client(const MqttOptions& options, void* context) {
  mosquitto_lib_init();
  return mosquitto_new(options.client_id.c_str(),
                       /*clean_session=*/!options.is_persistent, context);
}

void destroy_client(mosquitto* client) {
  mosquitto_destroy(client);
  mosquitto_lib_cleanup();
}

bool is_temporary_refusal(int reason) {
  return reason == MQTT_RC_SERVER_UNAVAILABLE ||
         reason == MQTT_RC_SERVER_BUSY || reason == MQTT_RC_QUOTA_EXCEEDED ||
         reason == MQTT_RC_CONNECTION_RATE_EXCEEDED;
}

}  // namespace

MqttSession::MqttSession(MqttOptions options)
    : options_(std::move(options)),
      filters_(options_.topic_filters),
      client_(create_client(options_, this), destroy_client) {
  filters_.insert(filters_.end(), options_.optional_filters.begin(),
                  options_.optional_filters.end());
}

absl::StatusOr<std::unique_ptr<MqttSession>> MqttSession::connect_to_broker(
    const MqttOptions& options) {
  for (const std::string& filter : options.topic_filters) {
    if (filter.empty() ||
        mosquitto_sub_topic_check(filter.c_str()) != MOSQ_ERR_SUCCESS) {
      return absl::InvalidArgumentError(
          fmt::format("topic=\"{}\" is not an MQTT topic filter", filter));
    }
  }
  std::unique_ptr<MqttSession> session(new MqttSession(options));
  TWINWARP_RETURN_IF_ERROR(session->open_connection());
  return session;
}

absl::Status MqttSession::open_connection() {
  mosquitto* const client = client_.get();
  if (client == nullptr) return convert_result(MOSQ_ERR_INVAL);
  mosquitto_threaded_set(client, true);
  mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5);
  mosquitto_int_option(client, MOSQ_OPT_TCP_NODELAY, 1);
  mosquitto_int_option(client, MOSQ_OPT_RECEIVE_MAXIMUM, kMaxBatchSize);
  set_callbacks();
  if (!options_.username.empty()) {
    TWINWARP_RETURN_IF_ERROR(convert_result(mosquitto_username_pw_set(
        client, options_.username.c_str(), options_.password.c_str())));
  }
  if (!options_.ca_file.empty()) {
    TWINWARP_RETURN_IF_ERROR(convert_result(mosquitto_tls_set(
        client, options_.ca_file.c_str(), nullptr, nullptr, nullptr, nullptr)));
  }
  mosquitto_property* properties = nullptr;
  mosquitto_property_add_int32(
      &properties, MQTT_PROP_SESSION_EXPIRY_INTERVAL,
      options_.is_persistent ? kSessionExpirySeconds : 0);
  absl::Status status = convert_result(
      mosquitto_connect_bind_v5(client, options_.host.c_str(), options_.port,
                                kKeepaliveSeconds, nullptr, properties));
  mosquitto_property_free_all(&properties);
  return status;
}

void MqttSession::set_callbacks() {
  mosquitto_connect_v5_callback_set(
      client_.get(), [](mosquitto* /*client*/, void* self, int reason,
                        int /*flags*/, const mosquitto_property* properties) {
        std::uint8_t supports_ids = 1;
        mosquitto_property_read_byte(properties,
                                     MQTT_PROP_SUBSCRIPTION_ID_AVAILABLE,
                                     &supports_ids, /*skip_first=*/false);
        static_cast<MqttSession*>(self)->handle_connack(reason,
                                                        supports_ids != 0);
      });
  mosquitto_subscribe_callback_set(
      client_.get(), [](mosquitto* /*client*/, void* self, int /*packet_id*/,
                        int /*count*/, const int* reasons) {
        static_cast<MqttSession*>(self)->handle_suback(*reasons);
      });
  // libmosquitto reports the DUP flag only in its log.
  mosquitto_log_callback_set(
      client_.get(),
      [](mosquitto* /*client*/, void* self, int /*level*/, const char* text) {
        constexpr std::string_view kPrefix = " received PUBLISH (d";
        const std::string_view line = text;
        if (const std::size_t offset = line.find(kPrefix);
            offset != std::string_view::npos) {
          static_cast<MqttSession*>(self)->has_dup_flag_ =
              line.substr(offset + kPrefix.size()).starts_with('1');
        }
      });
  mosquitto_message_v5_callback_set(
      client_.get(),
      [](mosquitto* /*client*/, void* self, const mosquitto_message* message,
         const mosquitto_property* properties) {
        const char* const payload = static_cast<char*>(message->payload);
        ReceivedMessage received{{message->topic,
                                  {payload, payload + message->payloadlen},
                                  static_cast<std::uint16_t>(message->mid)}};
        received.is_redelivery = static_cast<MqttSession*>(self)->has_dup_flag_;
        mosquitto_property_read_varint(
            properties, MQTT_PROP_SUBSCRIPTION_IDENTIFIER,
            &received.subscription_id, /*skip_first=*/false);
        static_cast<MqttSession*>(self)->received_.push_back(
            std::move(received));
      });
}

void MqttSession::handle_connack(int reason, bool supports_subscription_ids) {
  if (reason != MQTT_RC_SUCCESS) {
    status_ = absl::Status(
        is_temporary_refusal(reason) ? absl::StatusCode::kUnavailable
                                     : absl::StatusCode::kPermissionDenied,
        fmt::format("broker {}:{} refused the connection: {}", options_.host,
                    options_.port, mosquitto_reason_string(reason)));
    return;
  }
  // A retained message is an old value, not a new reading.
  for (const std::string& filter : filters_) {
    mosquitto_property* properties = nullptr;
    if (supports_subscription_ids && options_.uses_subscription_ids) {
      mosquitto_property_add_varint(&properties,
                                    MQTT_PROP_SUBSCRIPTION_IDENTIFIER,
                                    compute_subscription_id(filter));
    }
    status_.Update(convert_result(
        mosquitto_subscribe_v5(client_.get(), nullptr, filter.c_str(), 1,
                               MQTT_SUB_OPT_SEND_RETAIN_NEVER, properties)));
    mosquitto_property_free_all(&properties);
  }
}

void MqttSession::handle_suback(int reason) {
  if (is_subscribed()) return;
  if (reason != MQTT_RC_GRANTED_QOS1 &&
      suback_count_ < options_.topic_filters.size()) {
    status_.Update(absl::PermissionDeniedError(
        fmt::format("the broker did not grant QoS 1 for topic=\"{}\": {}",
                    options_.topic_filters[suback_count_],
                    mosquitto_reason_string(reason))));
  }
  ++suback_count_;
}

absl::StatusOr<std::vector<ReceivedMessage>>
MqttSession::acknowledge_and_receive(Duration timeout) {
  mosquitto* const client = client_.get();
  const SystemClock clock;
  Time deadline = clock.get_monotonic_time() + timeout;
  status_.Update(convert_result(mosquitto_loop_misc(client)));
  while (status_.ok() && received_.size() < kMaxBatchSize) {
    const bool may_write = received_.empty() && mosquitto_want_write(client);
    if (may_write)
      status_.Update(convert_result(mosquitto_loop_write(client, 1)));
    const Time now = clock.get_monotonic_time();
    if (!received_.empty())
      deadline = std::min(deadline, now + kLingerDuration);
    if (!status_.ok() || now >= deadline) break;
    pollfd descriptor{.fd = mosquitto_socket(client), .events = POLLIN};
    // While output remains, the wait ends early so that it is tried again.
    const Duration wait = may_write ? 0 : deadline - now;
    if (::poll(&descriptor, 1, static_cast<int>(wait / kMillisecond) + 1) > 0) {
      status_.Update(convert_result(mosquitto_loop_read(client, 1)));
    }
  }
  // QoS 0 messages are not sent again, so an error waits for the next call.
  if (received_.empty()) TWINWARP_RETURN_IF_ERROR(status_);
  return std::exchange(received_, {});
}

void MqttSession::acknowledge_and_disconnect() {
  mosquitto_disconnect(client_.get());
  mosquitto_loop_write(client_.get(), 1);
}

absl::Status MqttSession::publish_message(const MqttMessage& message, int qos) {
  return convert_result(
      mosquitto_publish(client_.get(), nullptr, message.topic.c_str(),
                        static_cast<int>(message.payload.size()),
                        message.payload.data(), qos, /*retain=*/false));
}

absl::Status MqttSession::convert_result(int result) const {
  if (result == MOSQ_ERR_SUCCESS) return absl::OkStatus();
  return {result == MOSQ_ERR_INVAL ? absl::StatusCode::kInvalidArgument
                                   : absl::StatusCode::kUnavailable,
          fmt::format("broker {}:{}: {}", options_.host, options_.port,
                      mosquitto_strerror(result))};
}

absl::StatusOr<bool> probe_delivers_copies(MqttOptions options,
                                           const std::string& topic) {
  options.client_id += "-probe";
  options.is_persistent = false;
  // "TOPIC/#" also matches "TOPIC".
  options.topic_filters = {topic, topic + "/#"};
  options.optional_filters.clear();
  TWINWARP_ASSIGN_OR_RETURN(const auto session,
                            MqttSession::connect_to_broker(options));
  const SystemClock clock;
  const Time deadline = clock.get_monotonic_time() + kProbeTimeout;
  int copy_count = 0;
  for (bool has_published = false; clock.get_monotonic_time() < deadline;) {
    TWINWARP_ASSIGN_OR_RETURN(
        const std::vector<ReceivedMessage> messages,
        session->acknowledge_and_receive(kLingerDuration));
    for (const ReceivedMessage& message : messages) {
      if (message.payload == "probe end") {
        session->acknowledge_and_disconnect();
        return copy_count > 1;
      }
      copy_count += message.payload == "probe" ? 1 : 0;
    }
    if (session->is_subscribed() && !std::exchange(has_published, true)) {
      TWINWARP_RETURN_IF_ERROR(session->publish_message({topic, "probe"}, 1));
      TWINWARP_RETURN_IF_ERROR(
          session->publish_message({topic, "probe end"}, 1));
    }
  }
  return absl::DeadlineExceededError(
      fmt::format("no message returned on topic=\"{}\" within {}", topic,
                  format_duration(kProbeTimeout)));
}

}  // namespace twinwarp
