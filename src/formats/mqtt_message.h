#pragma once

#include <cstdint>
#include <string>

namespace twinwarp {

struct MqttMessage {
  std::string topic;
  std::string payload;
  // Of a received message; 0 for QoS 0.
  std::uint16_t packet_id = 0;
};

}  // namespace twinwarp
