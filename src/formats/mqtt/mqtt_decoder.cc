#include "formats/mqtt/mqtt_decoder.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <utility>

#include "formats/mqtt/json_members.h"
#include "formats/mqtt/mqtt_json.h"
#include "kernel/queued_sequence.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

std::optional<bool> parse_online_name(std::string_view text) {
  constexpr auto kOnlineNames = std::to_array<std::string_view>(
      {"online", "connected", "ready", "up", "true", "1"});
  constexpr auto kOfflineNames = std::to_array<std::string_view>(
      {"offline", "disconnected", "lost", "down", "false", "0"});
  const std::string name = canonicalize_name(text);
  if (contains_name(kOnlineNames, name)) return true;
  if (contains_name(kOfflineNames, name)) return false;
  return std::nullopt;
}

// Accepts a word such as "offline", alone or in an object.
std::optional<bool> parse_is_online(const std::string& payload) {
  simdjson::dom::parser parser;
  simdjson::dom::element document;
  if (parser.parse(payload).get(document) != simdjson::SUCCESS) {
    return parse_online_name(payload);
  }
  for (const std::string_view key :
       {"online", "connected", "status", "state"}) {
    simdjson::dom::element value;
    if (document.at_key_case_insensitive(key).get(value) == simdjson::SUCCESS) {
      return parse_online_name(convert_to_text(value));
    }
  }
  return parse_online_name(convert_to_text(document));
}

}  // namespace

bool is_same_sensor(const plant::PlantDefinition& plant, SensorIndex sensor,
                    std::string_view name, std::uint32_t revision) {
  return sensor < plant.sensors.size() && !plant.sensors[sensor].is_removed &&
         plant.sensor_history.get_name(plant.sensor_names, sensor, revision) ==
             name;
}

MqttDecoder::MqttDecoder(const plant::PlantDefinition& plant,
                         const MqttFormatOptions& options)
    : options_(options),
      resolver_(plant, options.tag_map, bindings_, {}),
      builder_(resolver_, {.numbers = NumberFormat(options.decimal_separator)}),
      sparkplug_(builder_, tracker_) {}

MqttDecoder::Result MqttDecoder::decode_message(const MqttMessage& message,
                                                Times times) {
  if (is_sparkplug_topic(message.topic)) {
    sparkplug_.decode_message(message, /*reads_metrics=*/true,
                              times.earliest_time, times.arrival_time);
    return take_result();
  }
  tracker_.start_message({message.topic, message.packet_id == 0},
                         compute_content_hash(message), times.arrival_time);
  decode_json(message, times.arrival_time);
  for (ReadingBatch::Entry& entry : builder_.get_batch().entries) {
    mark_queued_event(entry.reading, times);
    tracker_.record_measurement(entry.reading, /*is_historical=*/false);
  }
  return take_result();
}

void MqttDecoder::mark_queued_event(Reading& reading, Times times) {
  if (reading.time != times.arrival_time || reading.sequence != 0 ||
      !is_event_sensor(builder_.get_plant(), reading.sensor) ||
      // Several values of one message keep their order.
      builder_.get_history(reading.sensor).last_reading != reading) {
    return;
  }
  // The next event may follow a backlog's last one just as closely.
  Time& end_time = backlog_end_times_[reading.sensor];
  end_time = times.is_backlog ? kMaxTime : std::min(end_time, reading.time);
  if (reading.time <= end_time) reading.sequence = kQueuedEventSequence;
}

MqttDecoder::Result MqttDecoder::decode_redelivery(const MqttMessage& message,
                                                   Time arrival_time) {
  builder_.set_assigns_sequences(false);
  decode_json(message, arrival_time);
  builder_.set_assigns_sequences(true);
  return take_result();
}

void MqttDecoder::decode_json(const MqttMessage& message, Time arrival_time) {
  decode_json_message(
      message, options_,
      options_.uses_arrival_time ? std::optional(arrival_time) : std::nullopt,
      builder_);
}

MqttDecoder::Result MqttDecoder::decode_will(const MqttMessage& message,
                                             Times times) {
  tracker_.start_message({}, times.arrival_time, times.arrival_time);
  const std::optional<bool> is_online = parse_is_online(message.payload);
  if (!is_online) {
    builder_.add_invalid(fmt::format(
        "will=\"{:.60}\" must be online or offline", message.payload));
    return take_result();
  }
  const bool is_change = record_will(message.topic, !*is_online);
  // The session has queued a will with QoS 1, or else its loss has ended all
  // sensors.
  if (message.is_retained && (!is_change || message.packet_id != 0)) {
    builder_.add_ignored("retained will that the bridge has applied");
    return take_result();
  }
  // Empty if the topic has one level.
  const std::string parent =
      message.topic.substr(0, message.topic.rfind('/') + 1);
  const auto is_affected = [](const SensorTracker::Origin& origin) {
    return !is_sparkplug_topic(origin.topic);
  };
  if (*is_online ||
      tracker_.add_deaths(parent, is_affected, times.earliest_time) == 0) {
    builder_.add_ignored("will that affects no sensor");
  }
  return take_result();
}

bool MqttDecoder::record_will(const std::string& topic, bool is_offline) {
  const bool is_change = is_offline ? offline_will_topics_.insert(topic).second
                                    : offline_will_topics_.erase(topic) > 0;
  if (is_change) changed_will_topics_.insert(topic);
  return is_change;
}

MqttDecoder::Result MqttDecoder::handle_reconnect(Times times,
                                                  bool is_session_resumed) {
  sparkplug_.end_sessions(times.earliest_time, times.arrival_time);
  tracker_.start_message({}, times.arrival_time, times.arrival_time);
  const std::size_t death_count = tracker_.add_deaths(
      "",
      [&](const SensorTracker::Origin& origin) {
        return origin.has_qos_0 || !is_session_resumed;
      },
      times.earliest_time);
  Result result = take_result();
  if (!is_session_resumed && death_count > 0) {
    result.warnings.push_back(fmt::format(
        "the broker has lost the session and its messages, so {} sensors have "
        "bad quality until their next values; turn on its persistence",
        death_count));
  }
  return result;
}

void MqttDecoder::replace_binding(const SeriesBinding& binding) {
  bindings_.replace_binding(binding);
  const auto sensor = plant::find_sensor(builder_.get_plant(), binding.sensor);
  if (sensor) release_sensor(*sensor);
}

void MqttDecoder::release_sensor(SensorIndex sensor) {
  tracker_.release_sensor(sensor);
  sparkplug_.release_sensor(sensor);
}

void MqttDecoder::export_state(bool exports_all, pb::MqttState& state) {
  tracker_.export_sensors(exports_all, state);
  if (exports_all) new_bindings_ = bindings_.list_own_bindings();
  for (const SeriesBinding& binding : std::exchange(new_bindings_, {})) {
    pb::MqttState::Binding& stored = *state.add_bindings();
    stored.set_sensor(binding.sensor);
    stored.set_scope(binding.scope);
    stored.set_tag(binding.tag);
  }
  if (exports_all) changed_will_topics_ = offline_will_topics_;
  for (const std::string& topic : std::exchange(changed_will_topics_, {})) {
    pb::MqttState::Will& stored = *state.add_wills();
    stored.set_topic(topic);
    stored.set_is_offline(offline_will_topics_.contains(topic));
  }
}

void MqttDecoder::import_state(const pb::MqttState& state) {
  for (const pb::MqttState::Binding& stored : state.bindings()) {
    bindings_.bind_series({stored.sensor(), stored.scope(), stored.tag()});
  }
  for (const pb::MqttState::Will& stored : state.wills())
    record_will(stored.topic(), stored.is_offline());
  absl::flat_hash_set<SensorIndex> imported_sensors;
  for (int index = state.sensors_size() - 1; index >= 0; --index) {
    const pb::MqttSensorState& stored = state.sensors(index);
    const plant::PlantDefinition& plant = builder_.get_plant();
    std::optional<SensorIndex> sensor =
        stored.has_index() && is_same_sensor(plant, stored.index(),
                                             stored.sensor(), stored.revision())
            ? stored.index()
            : plant::find_sensor(plant, stored.sensor());
    if (!sensor && stored.revision() < plant.revision)
      sensor = plant::find_sensor(plant, stored.sensor(), stored.revision());
    if (!sensor || !imported_sensors.insert(*sensor).second) continue;
    tracker_.import_sensor(*sensor, stored);
    if (is_sparkplug_topic(stored.topic())) {
      sparkplug_.restore_sensor(stored.topic(), *sensor, stored.is_dead());
    }
  }
}

MqttDecoder::Result MqttDecoder::skip_message(const MqttMessage& message,
                                              Times times) {
  if (is_sparkplug_topic(message.topic)) {
    sparkplug_.decode_message(message, /*reads_metrics=*/false,
                              times.earliest_time, times.arrival_time);
  }
  return take_result();
}

MqttDecoder::Result MqttDecoder::expire_messages(Time deadline, Times times) {
  sparkplug_.expire_messages(deadline, times.earliest_time, times.arrival_time);
  tracker_.add_corrections(times.earliest_time);
  return take_result();
}

MqttDecoder::Result MqttDecoder::take_result() {
  std::ranges::copy(unreported_bindings_, std::back_inserter(new_bindings_));
  std::vector<std::string> warnings = builder_.take_warnings();
  std::ranges::move(sparkplug_.take_warnings(), std::back_inserter(warnings));
  return {std::exchange(builder_.get_batch(), {}), sparkplug_.take_commands(),
          std::exchange(unreported_bindings_, {}), std::move(warnings)};
}

}  // namespace twinwarp
