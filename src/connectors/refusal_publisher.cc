#include "connectors/refusal_publisher.h"

#include <fmt/format.h>

#include "base/status.h"
#include "base/system_clock.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxRefusalsPerMessage = 500;
// Further refusals are only counted and logged.
constexpr std::size_t kMaxRefusalBytes = 256 << 20;
// libmosquitto has 20 messages in flight, and markers need some of them.
constexpr std::size_t kMaxRefusalMessagesInFlight = 10;
constexpr Duration kRefusalTimeout = 10 * kSecond;

}  // namespace

void RefusalPublisher::add_refusal(const std::string& topic,
                                   const std::string& code,
                                   const std::string& text) {
  if (payload_bytes_ >= kMaxRefusalBytes) return;
  refusals_.push_back({{"topic", topic}, {"code", code}, {"message", text}});
  if (refusals_.size() == kMaxRefusalsPerMessage) finish_payload();
}

absl::Status RefusalPublisher::publish_refusals(MqttSession& session) {
  while (!sent_packet_ids_.empty() &&
         session.is_published(sent_packet_ids_.front())) {
    payload_bytes_ -= payloads_.front().size();
    payloads_.pop_front();
    sent_packet_ids_.pop_front();
  }
  if (payloads_.size() < kMaxRefusalMessagesInFlight) finish_payload();
  while (sent_packet_ids_.size() <
         std::min(payloads_.size(), kMaxRefusalMessagesInFlight)) {
    TWINWARP_ASSIGN_OR_RETURN(
        const int packet_id,
        session.publish_message({topic_, payloads_[sent_packet_ids_.size()]},
                                1));
    sent_packet_ids_.push_back(packet_id);
  }
  return absl::OkStatus();
}

absl::Status RefusalPublisher::publish_remaining_refusals(
    const MqttOptions& options) {
  finish_payload();
  if (payloads_.empty()) return absl::OkStatus();
  TWINWARP_ASSIGN_OR_RETURN(
      const auto session,
      MqttSession::connect_to_broker(create_probe_options(options)));
  start_connection();
  const SystemClock clock;
  const Time deadline = clock.get_monotonic_time() + kRefusalTimeout;
  while (!payloads_.empty()) {
    if (clock.get_monotonic_time() > deadline) {
      return absl::DeadlineExceededError(
          fmt::format("the broker has not acknowledged {} messages within {}",
                      payloads_.size(), format_duration(kRefusalTimeout)));
    }
    TWINWARP_RETURN_IF_ERROR(session->receive_messages(kMillisecond).status());
    if (!session->is_connected()) continue;
    TWINWARP_RETURN_IF_ERROR(publish_refusals(*session));
  }
  session->acknowledge_and_disconnect();
  return absl::OkStatus();
}

void RefusalPublisher::finish_payload() {
  if (refusals_.empty()) return;
  const nlohmann::json body = {{"refused", std::exchange(refusals_, {})}};
  payloads_.push_back(
      body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  payload_bytes_ += payloads_.back().size();
}

}  // namespace twinwarp
