#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "formats/batch_builder.h"
#include "formats/format_options.h"
#include "formats/mqtt/sparkplug_decoder.h"

namespace twinwarp {

// Whether `sensor` is in `plant`, and had `name` in `revision`. A restore or
// another cluster can give an index to another sensor.
bool is_same_sensor(const plant::PlantDefinition& plant, SensorIndex sensor,
                    std::string_view name, std::uint32_t revision);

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
    // Whether the message may have waited for the bridge.
    bool is_backlog = false;
  };

  struct Result {
    ReadingBatch batch;
    // To be published.
    std::vector<MqttMessage> commands;
    // New since the last result. The first has those of import_state.
    std::vector<SeriesBinding> bindings;
    // To be logged; see ContextMonitor.
    std::vector<std::string> warnings;
    // If set, the message is refused as a "conflict" with this text.
    std::optional<std::string> conflict;
  };

  // Both arguments must outlive this object.
  MqttDecoder(const plant::PlantDefinition& plant,
              const MqttFormatOptions& options);

  Result decode_message(const MqttMessage& message, Times times);

  // Decodes a JSON or text message again, and changes no sequence. Its values
  // get sequence 0, unless the payload has another.
  Result decode_redelivery(const MqttMessage& message, Time arrival_time);

  // Call this for a message whose values are not to be read.
  Result skip_message(const MqttMessage& message, Times times);

  // See SparkplugDecoder; also adds the corrections of SensorTracker. Call this
  // before acknowledging messages, and keep the watermark below
  // get_earliest_waiting_time.
  Result expire_messages(Time deadline, Times times);
  Time get_earliest_waiting_time() const {
    return sparkplug_.get_earliest_waiting_time();
  }

  // Decodes the will of a device that publishes JSON or text. If it says that
  // the device is offline, reports bad quality for each sensor whose topic is
  // at or below the parent of the will's topic. A retained will applies only if
  // it is news: its device may have returned without retaining a message.
  Result decode_will(const MqttMessage& message, Times times);

  // Call this after a new connection to the broker, which has kept no message
  // with QoS 0. Reports bad quality for the sensors of such messages, or for
  // all if the broker has lost the session.
  Result handle_reconnect(Times times, bool is_session_resumed = true);

  // See SparkplugDecoder. The next result has the commands.
  void request_rebirths(Time now) { sparkplug_.request_rebirths(now); }

  void set_subscribed_topics(SparkplugDecoder::TopicPredicate is_subscribed) {
    sparkplug_.set_subscribed_topics(std::move(is_subscribed));
  }

  SensorTracker& get_tracker() { return tracker_; }

  // No death affects `sensor` until its next value.
  void release_sensor(SensorIndex sensor);

  // Call this if the cluster has not granted a binding. See
  // SeriesBindings::replace_binding.
  void replace_binding(const SeriesBinding& binding);

  // Appends the sensors, bindings and wills that have changed since the last
  // call, or all of them.
  void export_state(bool exports_all, pb::MqttState& state);
  // Continues an earlier run, whose exports are concatenated in `state`.
  void import_state(const pb::MqttState& state);

  // Returns what no other call has returned, as after import_state.
  Result take_result();

 private:
  void decode_json(const MqttMessage& message, Time arrival_time);
  void mark_queued_event(Reading& reading, Times times);
  // Returns whether `is_offline` differs from the last will of `topic`.
  bool record_will(const std::string& topic, bool is_offline);

  const MqttFormatOptions& options_;
  std::vector<SeriesBinding> new_bindings_;
  // Since the last result, which moves them to new_bindings_.
  std::vector<SeriesBinding> unreported_bindings_;
  SeriesBindings bindings_{unreported_bindings_};
  SeriesResolver resolver_;
  BatchBuilder builder_;
  SensorTracker tracker_{builder_};
  SparkplugDecoder sparkplug_;
  // For each sensor, the time of its first event after a backlog.
  absl::flat_hash_map<SensorIndex, Time> backlog_end_times_;
  std::set<std::string> offline_will_topics_;
  // Since the last export.
  std::set<std::string> changed_will_topics_;
};

}  // namespace twinwarp
