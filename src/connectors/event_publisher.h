#pragma once

#include <memory>
#include <span>
#include <string>

#include "client/event_consumer.h"
#include "connectors/mqtt_session.h"

namespace twinwarp {

// Publishes each event with QoS 1 to the topic PREFIX/TYPE/OBJECT, in which
// OBJECT is percent-encoded, and each progress marker to PREFIX/progress.
class EventPublisher {
 public:
  EventPublisher(MqttOptions options, std::string topic_prefix)
      : options_(std::move(options)), topic_prefix_(std::move(topic_prefix)) {}

  // Blocks until the broker has acknowledged all of `events`, or has denied
  // one. After a lost connection, it publishes them again.
  absl::Status publish_events(std::span<const ReceivedEvent> events);

 private:
  absl::Status attempt_publication(std::span<const ReceivedEvent> events);

  const MqttOptions options_;
  const std::string topic_prefix_;
  std::unique_ptr<MqttSession> session_;
};

}  // namespace twinwarp
