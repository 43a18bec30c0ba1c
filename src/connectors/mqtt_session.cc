#include "connectors/mqtt_session.h"

#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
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
// How long a batch waits for further messages after its first.
constexpr Duration kLingerDuration = 5 * kMillisecond;
constexpr Duration kProbeTimeout = 3 * kSecond;
constexpr Duration kBrokerConnectTimeout = 2 * kSecond;

mosquitto* create_client(const MqttOptions& options, void* context) {
  // The initialization is not thread-safe.
  [[maybe_unused]] static const int kResult = mosquitto_lib_init();
  return mosquitto_new(options.client_id.c_str(),
                       /*clean_session=*/!options.is_persistent, context);
}

// libmosquitto has no connect timeout. While packets are dropped, the kernel
// doubles its delay between attempts, and so connects long after their end.
bool is_connect_timing_out(const MqttOptions& options) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io_context;
  boost::system::error_code ignored;
  const auto addresses =
      tcp::resolver(io_context)
          .resolve(options.host, std::to_string(options.port), ignored);
  return !addresses.empty() &&
         std::all_of(
             addresses.begin(), addresses.end(), [&](const auto& address) {
               boost::asio::io_context attempt_context;
               tcp::socket socket(attempt_context);
               socket.async_connect(address, [](auto /*error*/) {});
               return attempt_context.run_one_for(
                          std::chrono::nanoseconds(kBrokerConnectTimeout)) == 0;
             });
}

// Accepts a trusted certificate for the host that libmosquitto has set as the
// server name.
int verify_certificate(int is_trusted, X509_STORE_CTX* store) {
  if (is_trusted == 0 || X509_STORE_CTX_get_error_depth(store) > 0)
    return is_trusted;
  const char* const host =
      SSL_get_servername(static_cast<SSL*>(X509_STORE_CTX_get_ex_data(
                             store, SSL_get_ex_data_X509_STORE_CTX_idx())),
                         TLSEXT_NAMETYPE_host_name);
  X509* const certificate = X509_STORE_CTX_get_current_cert(store);
  return X509_check_ip_asc(certificate, host, 0) == 1 ||
         X509_check_host(certificate, host, 0, 0, nullptr) == 1;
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
      client_(create_client(options_, this), mosquitto_destroy) {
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
  if (is_connect_timing_out(options)) {
    return absl::UnavailableError(
        fmt::format("broker {}:{}: no connection within {}", options.host,
                    options.port, format_duration(kBrokerConnectTimeout)));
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
  if (!options_.ca_file.empty()) TWINWARP_RETURN_IF_ERROR(enable_tls());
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

// libmosquitto's own context does not trust an intermediate authority, and its
// verification fails with any other context in version 2.0.11.
absl::Status MqttSession::enable_tls() {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(
      SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (SSL_CTX_load_verify_file(context.get(), options_.ca_file.c_str()) != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "--broker-ca-file=\"{}\" is no readable PEM file with certificates",
        options_.ca_file));
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, verify_certificate);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()),
                              X509_V_FLAG_PARTIAL_CHAIN);
  mosquitto_int_option(client_.get(), MOSQ_OPT_SSL_CTX_WITH_DEFAULTS, 0);
  // libmosquitto keeps a reference.
  return convert_result(
      mosquitto_void_option(client_.get(), MOSQ_OPT_SSL_CTX, context.get()));
}

void MqttSession::set_callbacks() {
  mosquitto_connect_v5_callback_set(
      client_.get(), [](mosquitto* /*client*/, void* self, int reason,
                        int flags, const mosquitto_property* properties) {
        static_cast<MqttSession*>(self)->is_resumed_ = (flags & 1) != 0;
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
  mosquitto_publish_v5_callback_set(
      client_.get(), [](mosquitto* /*client*/, void* self, int packet_id,
                        int reason, const mosquitto_property* /*properties*/) {
        static_cast<MqttSession*>(self)->handle_puback(packet_id, reason);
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
                                  static_cast<std::uint16_t>(message->mid),
                                  message->retain}};
        received.is_redelivery = static_cast<MqttSession*>(self)->has_dup_flag_;
        mosquitto_property_read_varint(
            properties, MQTT_PROP_SUBSCRIPTION_IDENTIFIER,
            &received.subscription_id, /*skip_first=*/false);
        static_cast<MqttSession*>(self)->handle_message(std::move(received));
      });
}

void MqttSession::handle_puback(int packet_id, int reason) {
  unpublished_packet_ids_.erase(packet_id);
  ++consecutive_puback_count_;
  publish_status_ = absl::OkStatus();
  if (reason < MQTT_RC_UNSPECIFIED) return;
  publish_status_ = {reason == MQTT_RC_NOT_AUTHORIZED
                         ? absl::StatusCode::kPermissionDenied
                         : absl::StatusCode::kUnavailable,
                     fmt::format("the broker has rejected a message: {}",
                                 mosquitto_reason_string(reason))};
  first_publish_error_.Update(publish_status_);
}

void MqttSession::handle_message(ReceivedMessage message) {
  has_message_ = true;
  message.was_queued = !is_subscribed() || was_window_full_;
  if (message.packet_id != 0) {
    ++unacknowledged_count_;
    consecutive_puback_count_ = 0;
  }
  received_.push_back(std::move(message));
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
  is_connected_ = true;
  for (const std::string& filter : filters_) {
    // A retained value is old, and no new reading.
    const int retain_handling =
        std::ranges::count(options_.retained_filters, filter) > 0
            ? MQTT_SUB_OPT_SEND_RETAIN_ALWAYS
            : MQTT_SUB_OPT_SEND_RETAIN_NEVER;
    mosquitto_property* properties = nullptr;
    if (supports_subscription_ids && options_.uses_subscription_ids) {
      mosquitto_property_add_varint(&properties,
                                    MQTT_PROP_SUBSCRIPTION_IDENTIFIER,
                                    compute_subscription_id(filter));
    }
    status_.Update(convert_result(
        mosquitto_subscribe_v5(client_.get(), nullptr, filter.c_str(), 1,
                               retain_handling, properties)));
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

absl::StatusOr<std::vector<ReceivedMessage>> MqttSession::receive_messages(
    Duration timeout) {
  mosquitto* const client = client_.get();
  const SystemClock clock;
  Time deadline = clock.get_monotonic_time() + timeout;
  while (status_.ok() && received_.size() < kMaxBatchSize) {
    if (received_.empty() && unacknowledged_count_ == 0) write_packets();
    if (!status_.ok()) break;
    const Time now = clock.get_monotonic_time();
    if (!received_.empty())
      deadline = std::min(deadline, now + kLingerDuration);
    if (has_partial_output_) {
      // After a read, the rest of the packet would wait for the cluster.
      poll_socket(POLLOUT, deadline - now);
    } else if (poll_socket(POLLIN, deadline - now)) {
      status_.Update(convert_result(mosquitto_loop_read(client, 1)));
      continue;
    }
    if (now >= deadline) break;
  }
  // QoS 0 messages are not sent again, so an error waits for the next call.
  if (received_.empty()) TWINWARP_RETURN_IF_ERROR(status_);
  return std::exchange(received_, {});
}

void MqttSession::write_packets() {
  // A write to a closed connection would discard the messages in its socket.
  if (!has_partial_output_ && poll_socket(POLLRDHUP, 0)) return;
  mosquitto* const client = client_.get();
  status_.Update(convert_result(mosquitto_loop_misc(client)));
  if (status_.ok() && mosquitto_want_write(client)) {
    status_.Update(convert_result(mosquitto_loop_write(client, 1)));
  }
  has_partial_output_ = is_connected_ && mosquitto_want_write(client);
  next_keepalive_time_ = SystemClock().get_monotonic_time() + kSecond;
}

bool MqttSession::poll_socket(std::int16_t events, Duration timeout) const {
  pollfd descriptor{.fd = mosquitto_socket(client_.get()), .events = events};
  const Duration timeout_ms = timeout > 0 ? timeout / kMillisecond + 1 : 0;
  return ::poll(&descriptor, 1, static_cast<int>(timeout_ms)) > 0;
}

void MqttSession::acknowledge_messages() {
  if (unacknowledged_count_ == 0) return;
  was_window_full_ = std::exchange(unacknowledged_count_, 0) >= kMaxBatchSize;
}

void MqttSession::acknowledge_and_disconnect() {
  mosquitto_disconnect(client_.get());
  mosquitto_loop_write(client_.get(), 1);
}

// libmosquitto would send its PINGREQ after the queued PUBACKs. It accepts a
// PINGRESP at any time, and the next read reports a failed connection.
void MqttSession::send_keepalive() {
  const Time now = SystemClock().get_monotonic_time();
  if (now < next_keepalive_time_ || !is_connected_ || has_partial_output_ ||
      !status_.ok()) {
    return;
  }
  next_keepalive_time_ = now + kSecond;
  constexpr std::array<std::uint8_t, 2> kPacket = {CMD_PINGREQ, 0};
  if (SSL* const tls = static_cast<SSL*>(mosquitto_ssl_get(client_.get()))) {
    SSL_write(tls, kPacket.data(), kPacket.size());
  } else {
    send(mosquitto_socket(client_.get()), kPacket.data(), kPacket.size(),
         MSG_NOSIGNAL);
  }
}

absl::StatusOr<int> MqttSession::publish_message(const MqttMessage& message,
                                                 int qos) {
  int packet_id = 0;
  TWINWARP_RETURN_IF_ERROR(convert_result(
      mosquitto_publish(client_.get(), &packet_id, message.topic.c_str(),
                        static_cast<int>(message.payload.size()),
                        message.payload.data(), qos, /*retain=*/false)));
  unpublished_packet_ids_.insert(packet_id);
  return packet_id;
}

absl::Status MqttSession::convert_result(int result) const {
  if (result == MOSQ_ERR_SUCCESS) return absl::OkStatus();
  return {result == MOSQ_ERR_INVAL ? absl::StatusCode::kInvalidArgument
                                   : absl::StatusCode::kUnavailable,
          fmt::format("broker {}:{}: {}", options_.host, options_.port,
                      mosquitto_strerror(result))};
}

MqttOptions create_probe_options(MqttOptions options) {
  options.client_id += "-probe";
  options.is_persistent = false;
  options.topic_filters.clear();
  options.optional_filters.clear();
  return options;
}

absl::StatusOr<bool> probe_delivers_copies(MqttOptions options,
                                           const std::string& topic) {
  options = create_probe_options(std::move(options));
  // "TOPIC/#" also matches "TOPIC".
  options.topic_filters = {topic, topic + "/#"};
  TWINWARP_ASSIGN_OR_RETURN(const auto session,
                            MqttSession::connect_to_broker(options));
  const SystemClock clock;
  const Time deadline = clock.get_monotonic_time() + kProbeTimeout;
  int copy_count = 0;
  for (bool has_published = false; clock.get_monotonic_time() < deadline;) {
    TWINWARP_ASSIGN_OR_RETURN(const std::vector<ReceivedMessage> messages,
                              session->receive_messages(kLingerDuration));
    session->acknowledge_messages();
    for (const ReceivedMessage& message : messages) {
      if (message.payload == "probe end") {
        session->acknowledge_and_disconnect();
        return copy_count > 1;
      }
      copy_count += message.payload == "probe" ? 1 : 0;
    }
    if (session->is_subscribed() && !std::exchange(has_published, true)) {
      TWINWARP_RETURN_IF_ERROR(
          session->publish_message({topic, "probe"}, 1).status());
      TWINWARP_RETURN_IF_ERROR(
          session->publish_message({topic, "probe end"}, 1).status());
    }
  }
  return absl::DeadlineExceededError(
      fmt::format("no message returned on topic=\"{}\" within {}", topic,
                  format_duration(kProbeTimeout)));
}

}  // namespace twinwarp
