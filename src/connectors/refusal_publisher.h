#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "connectors/mqtt_session.h"

namespace twinwarp {

// Publishes the refusals of a bridge, each until the broker acknowledges it.
class RefusalPublisher {
 public:
  explicit RefusalPublisher(std::string topic) : topic_(std::move(topic)) {}

  void add_refusal(const std::string& topic, const std::string& code,
                   const std::string& text);

  // Call this before publish_refusals gets another session.
  void start_connection() { sent_packet_ids_.clear(); }
  absl::Status publish_refusals(MqttSession& session);

  // Publishes the rest on a connection that receives no messages. Blocks.
  absl::Status publish_remaining_refusals(const MqttOptions& options);

 private:
  void finish_payload();

  std::string topic_;
  std::vector<nlohmann::json> refusals_;
  std::deque<std::string> payloads_;
  std::size_t payload_bytes_ = 0;
  // Of the first payloads.
  std::deque<int> sent_packet_ids_;
};

}  // namespace twinwarp
