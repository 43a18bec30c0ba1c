#include "connectors/outbound_publisher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "absl/functional/function_ref.h"
#include "base/status.h"

namespace twinwarp {
namespace {

// Further refusals are only counted and logged.
constexpr std::size_t kMaxRefusalBytes = 256 << 20;
constexpr Duration kBrokerResponseTimeout = 10 * kSecond;
constexpr std::chrono::milliseconds kPublishRetryDelay(100);
constexpr std::chrono::seconds kIdlePollInterval(1);
// A disconnect can be a denial or an outage.
constexpr int kMaxFailureCount = 3;

absl::Status wait_for_response(MqttSession& session,
                               absl::FunctionRef<bool()> has_response) {
  const SystemClock clock;
  const Time deadline = clock.get_monotonic_time() + kBrokerResponseTimeout;
  while (clock.get_monotonic_time() < deadline) {
    absl::Status status = session.receive_messages(kMillisecond).status();
    if (has_response()) return session.get_publish_status();
    if (!status.ok()) return status;
  }
  return absl::DeadlineExceededError(
      fmt::format("the broker has not responded within {}",
                  format_duration(kBrokerResponseTimeout)));
}

absl::Status add_topic_to_error(const std::string& topic,
                                const absl::Status& status) {
  return {status.code(), fmt::format("topic=\"{}\": {}", topic,
                                     std::string(status.message()))};
}

absl::Status publish_with_qos_1(MqttSession& session,
                                const MqttMessage& message) {
  TWINWARP_ASSIGN_OR_RETURN(const int packet_id,
                            session.publish_message(message, 1));
  return wait_for_response(session,
                           [&] { return session.is_published(packet_id); });
}

absl::StatusOr<std::unique_ptr<MqttSession>> connect_and_wait(
    const MqttOptions& options) {
  TWINWARP_ASSIGN_OR_RETURN(auto session,
                            MqttSession::connect_to_broker(options));
  TWINWARP_RETURN_IF_ERROR(
      wait_for_response(*session, [&] { return session->is_connected(); }));
  return session;
}

}  // namespace

absl::StatusOr<std::unique_ptr<MqttSession>> open_second_connection(
    const MqttOptions& options, bool is_persistent) {
  MqttOptions probe_options = create_probe_options(options);
  probe_options.is_persistent = is_persistent;
  return connect_and_wait(probe_options);
}

OutboundPublisher::OutboundPublisher(const MqttOptions& options,
                                     std::string refusal_topic)
    : options_(create_probe_options(options)),
      refusal_topic_(std::move(refusal_topic)) {}

OutboundPublisher::~OutboundPublisher() {
  {
    const std::scoped_lock lock(mutex_);
    payloads_by_command_topic_.clear();
    flushed_count_ = refusals_.size();
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void OutboundPublisher::add_refusal(const std::string& topic,
                                    const std::string& code,
                                    const std::string& text) {
  std::string refusal =
      nlohmann::json{{"topic", topic}, {"code", code}, {"message", text}}.dump(
          -1, ' ', false, nlohmann::json::error_handler_t::replace);
  const std::scoped_lock lock(mutex_);
  if (refusal_bytes_ >= kMaxRefusalBytes) return;
  refusal_bytes_ += refusal.size();
  refusals_.push_back(std::move(refusal));
}

void OutboundPublisher::add_command(const MqttMessage& command) {
  unflushed_commands_[command.topic] = command.payload;
}

void OutboundPublisher::flush_messages() {
  const std::scoped_lock lock(mutex_);
  for (auto& [topic, payload] : std::exchange(unflushed_commands_, {}))
    payloads_by_command_topic_[topic] = std::move(payload);
  flushed_count_ = refusals_.size();
  if (flushed_count_ > 0 || !payloads_by_command_topic_.empty())
    condition_.notify_one();
}

absl::Status OutboundPublisher::publish_in_session(MqttSession& session) {
  const std::scoped_lock lock(mutex_);
  absl::Status status;
  for (const auto& [topic, payload] : std::exchange(unflushed_commands_, {}))
    status.Update(session.publish_message({topic, payload}, 0).status());
  while (!refusals_.empty()) {
    std::size_t count = std::min(refusals_.size(), kMaxRefusalsPerMessage);
    status.Update(
        session.publish_message(create_refusal_message(count), 1).status());
    for (; count > 0; --count) refusals_.pop_front();
  }
  refusal_bytes_ = 0;
  return status;
}

MqttMessage OutboundPublisher::create_refusal_message(std::size_t count) const {
  const auto end = refusals_.begin() + static_cast<std::ptrdiff_t>(count);
  return {refusal_topic_, fmt::format(R"({{"refused":[{}]}})",
                                      fmt::join(refusals_.begin(), end, ","))};
}

void OutboundPublisher::run_until_stopped() {
  const SystemClock clock;
  Time stop_deadline = kMaxTime;
  while (wait_for_messages()) {
    const Time start_time = clock.get_monotonic_time();
    absl::Status status = open_connection();
    const bool was_connected = status.ok();
    if (was_connected) {
      // Neither kind of message may keep the other from being published.
      status = publish_commands();
      status.Update(publish_refusals());
    }
    if (status.ok()) continue;
    warnings_.log_warning(fmt::format("client_id=\"{}\" cannot publish: {}",
                                      options_.client_id,
                                      std::string(status.message())));
    std::this_thread::sleep_for(kPublishRetryDelay);
    const std::scoped_lock lock(mutex_);
    if (!is_stopping_) continue;
    stop_deadline =
        std::min(stop_deadline, start_time + kBrokerResponseTimeout);
    if (!was_connected || clock.get_monotonic_time() >= stop_deadline) {
      fmt::print(stderr,
                 "mqtt-bridge: cannot publish the last {} refusals: {}\n",
                 refusals_.size(), std::string(status.message()));
      return;
    }
  }
  if (session_) session_->acknowledge_and_disconnect();
}

bool OutboundPublisher::wait_for_messages() {
  const auto has_messages = [this] {
    return flushed_count_ > 0 || !payloads_by_command_topic_.empty();
  };
  for (bool is_ready = false; !is_ready;) {
    {
      std::unique_lock lock(mutex_);
      is_ready = condition_.wait_for(lock, kIdlePollInterval, [&] {
        return is_stopping_ || has_messages();
      });
      if (is_ready && !has_messages()) return false;
    }
    // Sends the keepalive, and detects a closed connection.
    if (session_ && !session_->receive_messages(0).ok()) session_.reset();
  }
  return true;
}

absl::Status OutboundPublisher::open_connection() {
  if (session_) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(session_, connect_and_wait(options_));
  return absl::OkStatus();
}

// SparkplugDecoder repeats a command that has no effect.
absl::Status OutboundPublisher::publish_commands() {
  std::unique_lock lock(mutex_);
  const auto commands = std::exchange(payloads_by_command_topic_, {});
  lock.unlock();
  absl::Status status;
  for (const auto& [topic, payload] : commands) {
    TWINWARP_RETURN_IF_ERROR(open_connection());
    absl::Status result =
        session_->publish_message({topic, payload}, 0).status();
    result.Update(session_->receive_messages(kMillisecond).status());
    if (!result.ok()) session_.reset();
    status.Update(add_topic_to_error(topic, result));
  }
  return status;
}

absl::Status OutboundPublisher::publish_refusals() {
  std::unique_lock lock(mutex_);
  const std::size_t count = std::min(flushed_count_, max_batch_size_);
  if (count == 0) return absl::OkStatus();
  const MqttMessage message = create_refusal_message(count);
  lock.unlock();
  TWINWARP_RETURN_IF_ERROR(open_connection());
  const absl::Status status = publish_with_qos_1(*session_, message);
  if (!status.ok()) session_.reset();
  if (status.ok() || absl::IsPermissionDenied(status)) {
    remove_refusals(count);
  } else if (!absl::IsDeadlineExceeded(status)) {
    // Brokers limit the size of a message without announcing it.
    if (count > 1) {
      max_batch_size_ = count / 2;
    } else if (++failure_count_ == kMaxFailureCount) {
      remove_refusals(count);
    }
  }
  return add_topic_to_error(refusal_topic_, status);
}

void OutboundPublisher::remove_refusals(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  flushed_count_ -= count;
  for (; count > 0; --count) {
    refusal_bytes_ -= refusals_.front().size();
    refusals_.pop_front();
  }
  failure_count_ = 0;
  if (refusals_.empty()) max_batch_size_ = kMaxRefusalsPerMessage;
}

}  // namespace twinwarp
