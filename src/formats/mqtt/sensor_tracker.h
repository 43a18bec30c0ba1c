#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "formats/batch_builder.h"
#include "formats/mqtt_state.pb.h"

namespace twinwarp {

// Keeps the newest information about each sensor of a bridge last in history.
//
// A measurement has its device's time. A death or a birth has none of its own,
// so it is *inserted* after the sensor's newest reading. If a newer measurement
// then has an earlier time, a *correction* repeats it after the inserted one.
class SensorTracker {
 public:
  // Of the last message with a value for a sensor.
  struct Origin {
    std::string topic;
    bool has_qos_0 = false;
  };

  // `builder` must outlive this object.
  explicit SensorTracker(BatchBuilder& builder) : builder_(builder) {}

  // The cluster refuses a time that is more than `max_ahead` after its arrival,
  // so such a time moves no other reading.
  void set_max_ahead(Duration max_ahead) { max_ahead_ = max_ahead; }
  bool is_too_far_ahead(Time time) const { return time > max_time_; }

  void start_message(Origin origin, std::size_t content_hash,
                     Time arrival_time);

  // Call this for a reading that has been added to the builder.
  void record_measurement(const Reading& reading, bool is_historical);

  void add_measurement(SensorIndex sensor, const Sample& sample,
                       bool is_historical);
  // `change_time` is when the value was measured, or kMinTime.
  void add_restatement(SensorIndex sensor, const Sample& sample,
                       Time change_time);
  // The same for an event sensor. Returns false, and adds nothing, if the value
  // could count as an event or change how later ones count.
  bool add_event_restatement(SensorIndex sensor, const Sample& sample);
  void add_death(SensorIndex sensor, Time time);
  // Considers the sensors with a value since their last death, and a topic at
  // or below `parent`, which is empty or ends with a slash. Returns the count.
  std::size_t add_deaths(const std::string& parent,
                         absl::FunctionRef<bool(const Origin&)> is_affected,
                         Time time);
  // Adds at most one correction for each sensor, at or after `earliest_time`.
  void add_corrections(Time earliest_time);

  // Call this if the cluster has refused `time` as too far ahead.
  void discard_future_time(SensorIndex sensor, Time time);

  // Deaths and corrections have no message that the broker could deliver again.
  // So they are exported until this is called for them.
  void record_decision(const Reading& reading);

  bool is_dead(SensorIndex sensor) const {
    const auto entry = states_.find(sensor);
    return entry == states_.end() || entry->second.is_dead;
  }
  const Origin& get_origin(SensorIndex sensor) {
    return states_[sensor].origin;
  }

  // Adds no death or correction for `sensor` until its next value.
  void release_sensor(SensorIndex sensor);

  // Appends the sensors that have changed since the last call, or all.
  void export_sensors(bool exports_all, pb::MqttState& state);
  // Adds the undecided readings to the builder again.
  void import_sensor(SensorIndex sensor, const pb::MqttSensorState& stored);

 private:
  struct SensorState {
    // The last in the order of history.
    std::optional<Reading> newest_reading;
    // Of the newest measurement.
    Time measured_time = kMinTime;
    Origin origin;
    bool is_dead = false;
    // Whether it is a completion bit that has had a measurement of 0.
    bool is_level = false;
    std::vector<Reading> undecided_readings;
  };

  SensorState& modify_state(SensorIndex sensor);
  // The same for a sensor for which the current message has a value.
  SensorState& record_origin(SensorIndex sensor);
  void mark_dead(SensorIndex sensor);
  // Returns the newest reading if it is an inserted one after `time`.
  std::optional<Reading> find_overriding_reading(SensorIndex sensor, Time time);
  // Does nothing unless `sensor` needs one.
  void add_correction(SensorIndex sensor, Time time);
  void add_generated_reading(const Reading& reading);
  void insert_sample(SensorIndex sensor, Sample sample);
  // Moves `reading` behind the newest one, if it is not there.
  void insert_reading(Reading& reading);

  BatchBuilder& builder_;
  absl::flat_hash_map<SensorIndex, SensorState> states_;
  // The sensors that are not dead, after the topics of their origins.
  std::set<std::pair<std::string, SensorIndex>> live_sensors_;
  absl::flat_hash_set<SensorIndex> changed_sensors_;
  std::map<SensorIndex, Value> corrections_;
  Origin origin_;
  Duration max_ahead_ = kMinute;
  Time max_time_ = kMaxTime;
};

}  // namespace twinwarp
