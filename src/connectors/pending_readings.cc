#include "connectors/pending_readings.h"

#include <algorithm>
#include <iterator>

#include "absl/container/flat_hash_set.h"
#include "formats/mqtt/mqtt_reading.h"

namespace twinwarp {
namespace {

pb::MqttReading encode_named_reading(const NamedReading& reading) {
  pb::MqttReading stored =
      encode_mqtt_reading({reading.time, 0, reading.sequence, reading.value});
  stored.set_sensor(reading.sensor);
  return stored;
}

NamedReading decode_named_reading(const pb::MqttReading& stored) {
  const Reading decoded = decode_mqtt_reading(stored, 0);
  return {stored.sensor(), decoded.time, decoded.sequence, decoded.value};
}

}  // namespace

void PendingReadings::add_readings(const std::string& topic,
                                   bool blocks_acknowledgement,
                                   std::vector<NamedReading> readings) {
  if (blocks_acknowledgement || count_ < options_.max_count) {
    return send_readings(topic, blocks_acknowledgement, std::move(readings));
  }
  for (NamedReading& reading : readings) {
    keep_reading(topic, std::move(reading));
  }
}

void PendingReadings::remove_readings(
    std::span<const OutgoingReading> decided_readings) {
  count_ -= decided_readings.size();
  for (const OutgoingReading& reading : decided_readings) {
    Message& message = messages_.at(reading.context);
    if (message.blocks_acknowledgement) --blocking_count_;
    if (--message.reading_count > 0) continue;
    messages_.erase(reading.context);
    if ((detached_readings_.erase(reading.context) > 0 ||
         buffered_messages_.erase(reading.context) > 0) &&
        reading.context <= saved_context_) {
      archived_contexts_.push_back(reading.context);
    }
  }
}

bool PendingReadings::detach_reading(OutgoingReading& reading) {
  if (is_detached(reading) || count_ >= options_.max_count / 2) return false;
  std::string topic = get_topic(reading);
  remove_readings({&reading, 1});
  reading.context = add_detached_reading(std::move(topic), reading.reading);
  return true;
}

void PendingReadings::import_state(const pb::MqttState& state) {
  const absl::flat_hash_set<std::uint64_t> archived_ids(
      state.archived_ids().begin(), state.archived_ids().end());
  for (const pb::MqttUnarchivedReading& stored : state.unarchived_readings()) {
    if (archived_ids.contains(stored.id())) continue;
    const NamedReading reading = decode_named_reading(stored.reading());
    options_.send_reading(
        {reading, add_detached_reading(stored.topic(), reading)});
  }
  for (const pb::MqttBufferedMessage& stored : state.buffered_messages()) {
    pb::MqttReadings list;
    if (archived_ids.contains(stored.id()) ||
        !list.ParseFromString(stored.readings())) {
      continue;
    }
    std::vector<NamedReading> readings;
    std::ranges::transform(list.readings(), std::back_inserter(readings),
                           decode_named_reading);
    send_readings(stored.topic(), false, std::move(readings));
  }
}

void PendingReadings::export_state(bool is_snapshot,
                                   pb::MqttState& state) const {
  const std::uint64_t exported_context = is_snapshot ? 0 : saved_context_;
  for (auto entry = detached_readings_.upper_bound(exported_context);
       entry != detached_readings_.end(); ++entry) {
    const auto& [context, reading] = *entry;
    pb::MqttUnarchivedReading& stored = *state.add_unarchived_readings();
    stored.set_id(context);
    stored.set_topic(messages_.at(context).topic);
    *stored.mutable_reading() = encode_named_reading(reading);
  }
  for (auto entry = buffered_messages_.upper_bound(exported_context);
       entry != buffered_messages_.end(); ++entry) {
    pb::MqttBufferedMessage& stored = *state.add_buffered_messages();
    stored.set_id(entry->first);
    stored.set_topic(messages_.at(entry->first).topic);
    stored.set_readings(entry->second);
  }
  if (is_snapshot) return;
  state.mutable_archived_ids()->Add(archived_contexts_.begin(),
                                    archived_contexts_.end());
}

void PendingReadings::confirm_save() {
  saved_context_ = last_context_;
  archived_contexts_.clear();
}

std::uint64_t PendingReadings::add_detached_reading(std::string topic,
                                                    NamedReading reading) {
  messages_[++last_context_] = {.topic = std::move(topic), .reading_count = 1};
  detached_readings_.emplace(last_context_, std::move(reading));
  ++count_;
  return last_context_;
}

bool PendingReadings::send_kept_readings() {
  if (count_ >= options_.max_count) return kept_readings_by_sensor_.empty();
  for (auto& [sensor, kept] : std::exchange(kept_readings_by_sensor_, {})) {
    send_readings(kept.topic, false, {std::move(kept.reading)});
  }
  return true;
}

void PendingReadings::send_readings(const std::string& topic,
                                    bool blocks_acknowledgement,
                                    std::vector<NamedReading> readings) {
  if (readings.empty()) return;
  messages_[++last_context_] = {topic, blocks_acknowledgement, readings.size()};
  count_ += readings.size();
  if (blocks_acknowledgement) {
    blocking_count_ += readings.size();
  } else {
    pb::MqttReadings list;
    for (const NamedReading& reading : readings)
      *list.add_readings() = encode_named_reading(reading);
    buffered_messages_.emplace(last_context_, list.SerializeAsString());
  }
  for (NamedReading& reading : readings) {
    options_.send_reading({std::move(reading), last_context_});
  }
}

void PendingReadings::keep_reading(const std::string& topic,
                                   NamedReading reading) {
  const auto [entry, is_new] =
      kept_readings_by_sensor_.try_emplace(reading.sensor);
  KeptReading& kept = entry->second;
  if (!is_new) {
    if (kept.reading == reading) return;
    options_.report_drop(kept.topic, kept.reading, !kept.follows_gap);
    kept.reading.value = Value::from_bad_quality();
    if (!kept.follows_gap) send_readings(kept.topic, false, {kept.reading});
  }
  kept = {topic, std::move(reading), !is_new};
}

}  // namespace twinwarp
