#include "formats/mqtt_decoder.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <utility>

#include "absl/hash/hash.h"
#include "formats/json_members.h"
#include "formats/mqtt_json.h"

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

MqttDecoder::MqttDecoder(const plant::PlantDefinition& plant,
                         const MqttFormatOptions& options)
    : options_(options),
      resolver_(plant, options.tag_map, bindings_, {}),
      builder_(resolver_, {.numbers = NumberFormat(options.decimal_separator)}),
      sparkplug_(builder_) {}

MqttDecoder::Result MqttDecoder::decode_message(const MqttMessage& message,
                                                Times times) {
  if (is_sparkplug_topic(message.topic)) {
    sparkplug_.decode_message(message, /*reads_metrics=*/true,
                              times.earliest_time, times.arrival_time);
    return take_result();
  }
  builder_.start_message(absl::HashOf(message.topic, message.payload));
  decode_json_message(message, options_,
                      options_.uses_arrival_time
                          ? std::optional(times.arrival_time)
                          : std::nullopt,
                      builder_);
  Result result = take_result();
  if (result.batch.entries.empty()) return result;
  std::set<SensorIndex>& sensors = sensors_by_topic_[message.topic + '/'];
  for (const ReadingBatch::Entry& entry : result.batch.entries) {
    sensors.insert(entry.reading.sensor);
  }
  return result;
}

MqttDecoder::Result MqttDecoder::decode_will(const MqttMessage& message,
                                             Times times) {
  builder_.start_message(times.arrival_time);
  const std::optional<bool> is_online = parse_is_online(message.payload);
  if (!is_online) {
    builder_.add_invalid(fmt::format(
        "will=\"{:.60}\" must be online or offline", message.payload));
    return take_result();
  }
  // Empty if the topic has one level.
  const std::string parent =
      message.topic.substr(0, message.topic.rfind('/') + 1);
  std::set<SensorIndex> sensors;
  auto entry = sensors_by_topic_.lower_bound(parent);
  while (!*is_online && entry != sensors_by_topic_.end() &&
         entry->first.starts_with(parent)) {
    sensors.merge(entry->second);
    entry = sensors_by_topic_.erase(entry);
  }
  for (const SensorIndex sensor : sensors) {
    builder_.add_death(sensor, times.earliest_time);
  }
  if (sensors.empty()) builder_.add_ignored("will that affects no sensor");
  return take_result();
}

MqttDecoder::Result MqttDecoder::handle_reconnect(Times times) {
  sparkplug_.end_sessions(times.earliest_time, times.arrival_time);
  // The broker may deliver messages again, and they must get the same
  // sequences.
  for (const auto& [topic, sensors] : sensors_by_topic_) {
    for (const SensorIndex sensor : sensors) builder_.reset_sequence(sensor);
  }
  return take_result();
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
  sparkplug_.expire_messages(deadline, times.arrival_time);
  return take_result();
}

MqttDecoder::Result MqttDecoder::take_result() {
  return {std::exchange(builder_.get_batch(), {}), sparkplug_.take_commands()};
}

}  // namespace twinwarp
