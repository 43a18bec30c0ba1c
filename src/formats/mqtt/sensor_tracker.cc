#include "formats/mqtt/sensor_tracker.h"

#include <algorithm>
#include <set>
#include <utility>

#include "formats/mqtt/mqtt_reading.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

bool has_sensor_kind(const plant::PlantDefinition& plant, SensorIndex sensor,
                     plant::SensorKind kind) {
  return sensor < plant.sensors.size() && plant.sensors[sensor].kind == kind;
}

bool is_counter_sensor(const plant::PlantDefinition& plant,
                       SensorIndex sensor) {
  return has_sensor_kind(plant, sensor, plant::SensorKind::kCounter);
}

bool is_cleared_completion(const plant::PlantDefinition& plant,
                           SensorIndex sensor, const Value& value) {
  return has_sensor_kind(plant, sensor, plant::SensorKind::kCycleComplete) &&
         (value == Value::from_boolean(false) ||
          value == Value::from_number(0));
}

bool has_good_value(const Reading& reading) {
  return reading.value.get_type() != Value::Type::kBadQuality;
}

}  // namespace

void SensorTracker::start_message(Origin origin, std::size_t content_hash,
                                  Time arrival_time) {
  builder_.start_message(content_hash);
  origin_ = std::move(origin);
  max_time_ = arrival_time + max_ahead_;
}

void SensorTracker::record_measurement(const Reading& reading,
                                       bool is_historical) {
  const SensorIndex sensor = reading.sensor;
  SensorState& state = record_origin(sensor);
  if (reading.time > max_time_) return;
  const plant::PlantDefinition& plant = builder_.get_plant();
  state.is_level |= is_cleared_completion(plant, sensor, reading.value);
  if (!state.newest_reading || ReadingOrder()(*state.newest_reading, reading)) {
    state.newest_reading = reading;
    corrections_.erase(sensor);
  }
  if (is_historical || reading.time < state.measured_time) return;
  state.measured_time = reading.time;
  const bool is_repeatable =
      !has_good_value(reading) ||
      !(is_event_sensor(plant, sensor) || is_counter_sensor(plant, sensor));
  const auto overriding = find_overriding_reading(sensor, reading.time);
  if (is_repeatable && overriding && overriding->value != reading.value) {
    corrections_[sensor] = reading.value;
  } else {
    corrections_.erase(sensor);
  }
}

void SensorTracker::add_measurement(SensorIndex sensor, const Sample& sample,
                                    bool is_historical) {
  // Before a restated count, a higher one would make that look like a reset.
  // A restated 0 after a bit's 1 would make its next sample a second edge.
  if (const auto restatement = find_overriding_reading(sensor, sample.time);
      restatement && has_good_value(*restatement) && !is_historical &&
      (states_[sensor].is_level ||
       is_counter_sensor(builder_.get_plant(), sensor)) &&
      sample.time >= states_[sensor].measured_time) {
    return add_restatement(sensor, sample, sample.time);
  }
  if (builder_.add_sample(sensor, sample)) {
    record_measurement(builder_.get_batch().entries.back().reading,
                       is_historical);
  }
}

void SensorTracker::add_restatement(SensorIndex sensor, const Sample& sample,
                                    Time change_time) {
  SensorState& state = record_origin(sensor);
  if (change_time <= max_time_) {
    state.measured_time = std::max(state.measured_time, change_time);
  }
  insert_sample(sensor, sample);
}

bool SensorTracker::add_event_restatement(SensorIndex sensor,
                                          const Sample& sample) {
  const plant::PlantDefinition& plant = builder_.get_plant();
  const SensorState& state = record_origin(sensor);
  const absl::StatusOr<Value> value =
      sample.is_good ? convert_raw_value(plant, sensor, sample.value,
                                         builder_.get_number_format())
                     : Value::from_bad_quality();
  const bool is_restated =
      value.ok() && state.newest_reading &&
      (*value == Value::from_bad_quality() ||
       (state.is_level && is_cleared_completion(plant, sensor, *value)));
  if (is_restated) insert_sample(sensor, sample);
  return is_restated;
}

void SensorTracker::add_death(SensorIndex sensor, Time time) {
  add_correction(sensor, time);
  mark_dead(sensor);
  const std::optional<Reading> last_reading = states_[sensor].newest_reading;
  Reading death{time, sensor, 0, Value::from_bad_quality()};
  insert_reading(death);
  // See is_device_death.
  if (last_reading)
    death.value = death.value.with_original_time(last_reading->time);
  add_generated_reading(death);
}

std::size_t SensorTracker::add_deaths(
    const std::string& parent,
    absl::FunctionRef<bool(const Origin&)> is_affected, Time time) {
  std::set<SensorIndex> sensors;
  const auto add_sensors = [&](const std::string& prefix, bool is_whole_topic) {
    for (auto entry = live_sensors_.lower_bound({prefix, 0});
         entry != live_sensors_.end() &&
         (is_whole_topic ? entry->first == prefix
                         : entry->first.starts_with(prefix));
         ++entry) {
      if (is_affected(states_[entry->second].origin))
        sensors.insert(entry->second);
    }
  };
  add_sensors(parent, /*is_whole_topic=*/false);
  add_sensors(parent.substr(0, parent.size() - 1), /*is_whole_topic=*/true);
  for (const SensorIndex sensor : sensors) add_death(sensor, time);
  return sensors.size();
}

void SensorTracker::add_corrections(Time earliest_time) {
  while (!corrections_.empty()) {
    add_correction(corrections_.begin()->first, earliest_time);
  }
}

void SensorTracker::add_correction(SensorIndex sensor, Time time) {
  const auto entry = corrections_.extract(sensor);
  if (entry.empty()) return;
  Reading reading{time, sensor, 0, entry.mapped()};
  insert_reading(reading);
  add_generated_reading(reading);
}

void SensorTracker::add_generated_reading(const Reading& reading) {
  builder_.get_batch().entries.push_back({reading});
  modify_state(reading.sensor).undecided_readings.push_back(reading);
}

void SensorTracker::record_decision(const Reading& reading) {
  const auto entry = states_.find(reading.sensor);
  if (entry != states_.end() &&
      std::erase(entry->second.undecided_readings, reading) > 0) {
    changed_sensors_.insert(reading.sensor);
  }
}

void SensorTracker::discard_future_time(SensorIndex sensor, Time time) {
  if (!states_.contains(sensor)) return;
  SensorState& state = modify_state(sensor);
  if (state.measured_time >= time) state.measured_time = kMinTime;
  if (state.newest_reading && state.newest_reading->time >= time) {
    state.newest_reading.reset();
  }
}

void SensorTracker::release_sensor(SensorIndex sensor) {
  mark_dead(sensor);
  corrections_.erase(sensor);
}

void SensorTracker::export_sensors(bool exports_all, pb::MqttState& state) {
  if (exports_all) {
    for (const auto& entry : states_) changed_sensors_.insert(entry.first);
  }
  for (const SensorIndex sensor : std::exchange(changed_sensors_, {})) {
    const SensorState& source = states_[sensor];
    const BatchBuilder::SensorHistory& history = builder_.get_history(sensor);
    using Stored = pb::MqttSensorState;
    Stored& stored = *state.add_sensors();
    const auto store_reading = [&](const std::optional<Reading>& reading,
                                   pb::MqttReading* (Stored::*get_field)()) {
      if (reading) *(stored.*get_field)() = encode_mqtt_reading(*reading);
    };
    stored.set_sensor(plant::get_sensor_name(builder_.get_plant(), sensor));
    stored.set_index(sensor);
    stored.set_revision(builder_.get_plant().revision);
    store_reading(history.last_reading, &Stored::mutable_last_reading);
    store_reading(history.reading_before_message,
                  &Stored::mutable_reading_before_message);
    store_reading(history.inserted_reading, &Stored::mutable_inserted_reading);
    store_reading(source.newest_reading, &Stored::mutable_newest_reading);
    for (const Reading& reading : source.undecided_readings)
      *stored.add_undecided_readings() = encode_mqtt_reading(reading);
    stored.set_message_hash(history.message_hash);
    stored.set_measured_time(source.measured_time);
    stored.set_topic(source.origin.topic);
    stored.set_has_qos_0(source.origin.has_qos_0);
    stored.set_is_dead(source.is_dead);
    stored.set_is_level(source.is_level);
  }
}

void SensorTracker::import_sensor(SensorIndex sensor,
                                  const pb::MqttSensorState& stored) {
  const auto load_reading = [&](bool is_present, const pb::MqttReading& field) {
    return is_present ? std::optional(decode_mqtt_reading(field, sensor))
                      : std::nullopt;
  };
  builder_.get_history(sensor) = {
      .last_reading =
          load_reading(stored.has_last_reading(), stored.last_reading()),
      .reading_before_message = load_reading(
          stored.has_reading_before_message(), stored.reading_before_message()),
      .inserted_reading = load_reading(stored.has_inserted_reading(),
                                       stored.inserted_reading()),
      .message_hash = stored.message_hash()};
  states_[sensor] = {
      load_reading(stored.has_newest_reading(), stored.newest_reading()),
      stored.measured_time(),
      {stored.topic(), stored.has_qos_0()},
      stored.is_dead(),
      stored.is_level()};
  if (!stored.is_dead()) live_sensors_.emplace(stored.topic(), sensor);
  for (const pb::MqttReading& reading : stored.undecided_readings())
    add_generated_reading(decode_mqtt_reading(reading, sensor));
}

SensorTracker::SensorState& SensorTracker::modify_state(SensorIndex sensor) {
  changed_sensors_.insert(sensor);
  return states_[sensor];
}

SensorTracker::SensorState& SensorTracker::record_origin(SensorIndex sensor) {
  SensorState& state = modify_state(sensor);
  if (state.is_dead || state.origin.topic != origin_.topic) {
    live_sensors_.erase({state.origin.topic, sensor});
    live_sensors_.emplace(origin_.topic, sensor);
  }
  state.origin = origin_;
  state.is_dead = false;
  return state;
}

void SensorTracker::mark_dead(SensorIndex sensor) {
  SensorState& state = modify_state(sensor);
  state.is_dead = true;
  live_sensors_.erase({state.origin.topic, sensor});
}

std::optional<Reading> SensorTracker::find_overriding_reading(
    SensorIndex sensor, Time time) {
  const std::optional<Reading>& inserted =
      builder_.get_history(sensor).inserted_reading;
  const bool is_overriding = inserted && inserted->time > time &&
                             inserted == states_[sensor].newest_reading;
  return is_overriding ? inserted : std::nullopt;
}

void SensorTracker::insert_sample(SensorIndex sensor, Sample sample) {
  if (sample.time <= max_time_) add_correction(sensor, sample.time);
  sample.sequence = 0;
  if (builder_.add_sample(sensor, sample)) {
    insert_reading(builder_.get_batch().entries.back().reading);
  }
}

void SensorTracker::insert_reading(Reading& reading) {
  if (reading.time > max_time_) return;
  std::optional<Reading>& newest = modify_state(reading.sensor).newest_reading;
  if (newest && newest->time >= reading.time) {
    reading.time = newest->time;
    reading.sequence = get_next_sequence(*newest, reading.value);
  }
  newest = builder_.get_history(reading.sensor).inserted_reading = reading;
}

}  // namespace twinwarp
