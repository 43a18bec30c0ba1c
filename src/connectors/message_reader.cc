#include "connectors/message_reader.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "absl/strings/numbers.h"
#include "formats/mqtt/mqtt_reading.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// After a change of these options, other series may own the sensors.
std::size_t compute_options_hash(const BridgeOptions& options) {
  const FieldOptions& fields = options.format.fields;
  return std::hash<std::string>()(
      fmt::format("{} {} {} {}", options.format.tag_map.get_hash(), fields.tags,
                  fields.ignored, options.broker.topic_filters));
}

// The traffic of bridges and of `twinwarp events` is no input.
bool is_bridge_topic(const std::string& topic) {
  return topic.starts_with("twinwarp/") &&
         (topic.starts_with("twinwarp/events/") || topic.ends_with("/marker") ||
          topic.ends_with("/refusals"));
}

MqttDecoder::Result create_copy_result() {
  MqttDecoder::Result result;
  result.batch.ignored.add_count("copy for an overlapping --topic");
  return result;
}

}  // namespace

std::string get_marker_topic(const BridgeOptions& options) {
  return "twinwarp/" + options.source + "/marker";
}

std::optional<Time> parse_marker_time(const BridgeOptions& options,
                                      const MqttMessage& message) {
  Time time = 0;
  const bool is_marker = is_bridge_topic(message.topic) &&
                         message.topic == get_marker_topic(options) &&
                         absl::SimpleAtoi(message.payload, &time);
  return is_marker ? std::optional(time) : std::nullopt;
}

MessageReader::MessageReader(const BridgeOptions& options,
                             const plant::PlantDefinition& plant)
    : options_(options),
      plant_(plant),
      decoder_(plant, options.format),
      file_(options.state_file) {
  pb::MqttState state = file_.load_state();
  if (state.options_hash() != compute_options_hash(options)) {
    state.clear_bindings();
  }
  for (pb::MqttSensorState& sensor : *state.mutable_sensors()) {
    // Another bridge may have taken the sensor over.
    if (!matches_any_filter(options.broker.topic_filters, sensor.topic())) {
      sensor.clear_topic();
      sensor.set_is_dead(true);
    }
  }
  decoder_.set_subscribed_topics([&options](const std::string& topic) {
    return matches_any_filter(options.broker.topic_filters, topic);
  });
  decoder_.import_state(state);
  arrivals_.import_state(state);
  for (const pb::MqttArrival& arrival : state.arrivals()) {
    if (arrival.arrival_time() == 0) continue;
    saved_arrival_time_ = arrival.arrival_time();
    copies_.is_copy(arrival.topic_hash(), arrival.content_hash(),
                    arrival.subscription_id());
  }
  if (state.watermark() != 0) saved_watermark_ = state.watermark();
  loaded_state_ = std::move(state);
}

std::uint64_t MessageReader::get_options_hash() const {
  return compute_options_hash(options_);
}

MqttDecoder::Result MessageReader::start_connection(
    bool is_session_resumed, MqttDecoder::Times times,
    std::span<const std::size_t> redelivered_hashes) {
  arrivals_.start_connection(is_session_resumed);
  arrivals_.renumber_entries(redelivered_hashes);
  if (!is_session_resumed) copies_ = {};
  return decoder_.handle_reconnect(times, is_session_resumed);
}

MqttDecoder::Result MessageReader::read_message(const ReceivedMessage& message,
                                                MqttDecoder::Times times) {
  if (const ArrivalLog::Match match = arrivals_.match_message(message);
      match.first_delivery != nullptr) {
    return decode_redelivery(message, match);
  }
  pb::MqttArrival* const arrival =
      message.packet_id == 0
          ? nullptr
          : &arrivals_.add_message(message, times.arrival_time);
  if (is_bridge_topic(message.topic)) {
    if (arrival != nullptr)
      arrival->set_marker_time(
          parse_marker_time(options_, message).value_or(0));
    return {};
  }
  const std::size_t topic_hash = std::hash<std::string>()(message.topic);
  const bool is_copy = copies_.is_copy(
      topic_hash, compute_content_hash(message), message.subscription_id);
  MqttDecoder::Result result =
      is_copy ? create_copy_result() : decode_message(message, times);
  if (arrival != nullptr) {
    last_packet_id_ = message.packet_id;
    arrival->set_topic_hash(topic_hash);
    arrival->set_subscription_id(message.subscription_id);
    arrival->set_is_copy(is_copy);
    record_readings(message, result.batch, *arrival);
  }
  return result;
}

MqttDecoder::Result MessageReader::finish_batch(Time deadline,
                                                MqttDecoder::Times times) {
  MqttDecoder::Result result = decoder_.expire_messages(deadline, times);
  if (pb::MqttArrival* const arrival =
          arrivals_.modify_entry(std::exchange(last_packet_id_, 0))) {
    store_readings(result.batch, *arrival->mutable_deferred_readings());
  }
  return result;
}

absl::Status MessageReader::save_state(std::optional<Time> watermark,
                                       pb::MqttState state) {
  const bool is_snapshot = file_.needs_snapshot();
  const bool has_caller_changes = state.ByteSizeLong() > 0;
  needs_durable_save_ |= !state.unarchived_readings().empty();
  decoder_.export_state(is_snapshot, state);
  // A will names the last reading of its device, and is void after a later one.
  needs_durable_save_ |=
      !options_.will_filters.empty() && !state.sensors().empty();
  arrivals_.export_state(is_snapshot, state);
  if (!watermark) watermark = saved_watermark_;
  if (is_snapshot) {
    state.set_options_hash(compute_options_hash(options_));
  } else if (!has_caller_changes && state.sensors().empty() &&
             state.bindings().empty() && state.wills().empty() &&
             state.arrivals().empty() && watermark == saved_watermark_) {
    return absl::OkStatus();
  }
  saved_watermark_ = watermark;
  state.set_watermark(watermark.value_or(0));
  return file_.write_record(state, std::exchange(needs_durable_save_, false));
}

MqttDecoder::Result MessageReader::decode_message(
    const ReceivedMessage& message, MqttDecoder::Times times) {
  if (matches_any_filter(options_.will_filters, message.topic)) {
    return decoder_.decode_will(message, times);
  }
  if (matches_any_filter(options_.broker.topic_filters, message.topic)) {
    return decoder_.decode_message(message, times);
  }
  // The session keeps the subscriptions of earlier runs.
  MqttDecoder::Result result = decoder_.skip_message(message, times);
  result.batch.ignored.add_count("topic that no --topic matches");
  return result;
}

MqttDecoder::Result MessageReader::decode_redelivery(
    const ReceivedMessage& message, ArrivalLog::Match match) {
  const pb::MqttArrival& first = *match.first_delivery;
  if (first.is_copy()) return create_copy_result();
  MqttDecoder::Result result;
  if (is_json_topic(message.topic)) {
    result = decoder_.decode_redelivery(message, first.arrival_time());
  }
  const auto has_arrival_time = [&](const ReadingBatch::Entry& entry) {
    return entry.reading.time == first.arrival_time();
  };
  if (match.is_ambiguous &&
      std::ranges::any_of(result.batch.entries, has_arrival_time)) {
    // The first delivery's readings are sent again, as they may be undecided.
    result.conflict = fmt::format(
        "the message has no timestamp, and may be a redelivery of the equal "
        "one that arrived at {}; add a time to the payload",
        format_time(first.arrival_time()));
  }
  if (!first.readings().empty()) result.batch.entries.clear();
  auto readings = first.readings();
  readings.MergeFrom(first.deferred_readings());
  for (const pb::MqttReading& stored : readings) {
    const std::optional<SensorIndex> sensor = plant::find_sensor(
        plant_, stored.sensor(), plant_.find_revision(stored.time()));
    if (sensor) {
      result.batch.entries.push_back({decode_mqtt_reading(stored, *sensor)});
    } else {
      result.batch.refusals.push_back(
          {.is_unknown_sensor = true,
           .message = fmt::format("sensor=\"{}\" is no longer in the plant",
                                  stored.sensor())});
    }
  }
  return result;
}

bool MessageReader::is_json_topic(const std::string& topic) const {
  return !is_bridge_topic(topic) && !is_sparkplug_topic(topic) &&
         !matches_any_filter(options_.will_filters, topic) &&
         matches_any_filter(options_.broker.topic_filters, topic);
}

void MessageReader::record_readings(const ReceivedMessage& message,
                                    const ReadingBatch& batch,
                                    pb::MqttArrival& arrival) {
  bool is_reproducible = is_json_topic(message.topic);
  for (const ReadingBatch::Entry& entry : batch.entries) {
    is_reproducible &= entry.reading.sequence == 0;
    needs_durable_save_ |= entry.reading.time == arrival.arrival_time();
  }
  if (!is_reproducible) store_readings(batch, *arrival.mutable_readings());
}

void MessageReader::store_readings(
    const ReadingBatch& batch,
    google::protobuf::RepeatedPtrField<pb::MqttReading>& readings) {
  needs_durable_save_ |= !batch.entries.empty();
  for (const ReadingBatch::Entry& entry : batch.entries) {
    const Reading& reading = entry.reading;
    pb::MqttReading& stored = *readings.Add();
    stored = encode_mqtt_reading(reading);
    stored.set_sensor(
        plant::get_sensor_name(plant_, reading.sensor, reading.time));
  }
}

}  // namespace twinwarp
