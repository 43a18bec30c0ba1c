#include "connectors/pending_readings.h"

namespace twinwarp {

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
    if (--message.reading_count == 0) messages_.erase(reading.context);
  }
}

bool PendingReadings::detach_reading(OutgoingReading& reading) {
  if (is_detached(reading) || count_ >= options_.max_count / 2) return false;
  Message message{
      .topic = get_topic(reading), .reading_count = 1, .is_detached = true};
  remove_readings({&reading, 1});
  reading.context = ++last_context_;
  messages_[reading.context] = std::move(message);
  ++count_;
  return true;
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
  if (blocks_acknowledgement) blocking_count_ += readings.size();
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
