#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "formats/batch_builder.h"
#include "formats/format_options.h"
#include "formats/sparkplug_decoder.h"

namespace twinwarp {

struct MqttFormatOptions : FormatOptions {
  // Whether a value without a time gets that of its arrival, or is refused.
  bool uses_arrival_time = false;
};

// Decodes the messages of one bridge in order of arrival. Performs no I/O and
// reads no clock.
class MqttDecoder {
 public:
  struct Times {
    // As for SparkplugDecoder.
    Time earliest_time = 0;
    // Strictly increasing.
    Time arrival_time = 0;
  };

  struct Result {
    ReadingBatch batch;
    // To be published.
    std::vector<MqttMessage> commands;
  };

  // Both arguments must outlive this object.
  MqttDecoder(const plant::PlantDefinition& plant,
              const MqttFormatOptions& options);

  Result decode_message(const MqttMessage& message, Times times);

  // Call this for a message whose values are not to be read.
  Result skip_message(const MqttMessage& message, Times times);

  // See SparkplugDecoder. Call this before acknowledging messages, and keep the
  // watermark below get_earliest_waiting_time.
  Result expire_messages(Time deadline, Times times);
  Time get_earliest_waiting_time() const {
    return sparkplug_.get_earliest_waiting_time();
  }

  // Decodes the will of a device that publishes JSON or text. If it says that
  // the device is offline, reports bad quality for each sensor whose topic is
  // at or below the parent of the will's topic.
  Result decode_will(const MqttMessage& message, Times times);

  // Call this after a new connection to the broker.
  Result handle_reconnect(Times times);

 private:
  Result take_result();

  const MqttFormatOptions& options_;
  SeriesBindings bindings_;
  SeriesResolver resolver_;
  BatchBuilder builder_;
  SparkplugDecoder sparkplug_;
  // Each key is a topic and a slash.
  std::map<std::string, std::set<SensorIndex>> sensors_by_topic_;
};

}  // namespace twinwarp
