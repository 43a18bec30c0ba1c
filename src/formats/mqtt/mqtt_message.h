#pragma once

#include <cstdint>
#include <string>

namespace twinwarp {

struct MqttMessage {
  std::string topic;
  std::string payload;
  // Of a received message; 0 for QoS 0.
  std::uint16_t packet_id = 0;
  // Whether the broker has sent it again because of a subscription.
  bool is_retained = false;
};

// The result is the same in every process.
inline std::size_t compute_content_hash(const MqttMessage& message) {
  return std::hash<std::string>()(message.topic + '\0' + message.payload);
}

}  // namespace twinwarp
