#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "connectors/source_limits.h"
#include "formats/batch_builder.h"
#include "formats/mqtt_state.pb.h"

namespace twinwarp {

// Learns which publishers of an MQTT bridge sample at a regular interval, and
// keeps the watermark before the next reading of each. A publisher is a topic
// or a Sparkplug edge node. Performs no I/O and reads no clock. See
// journal/mqtt-publisher-holds.md.
class PublisherTable {
 public:
  // `plant` and `limits` must outlive this object. `is_dead` says whether a
  // sensor's device has announced its death since its last value.
  PublisherTable(const plant::PlantDefinition& plant,
                 const SourceLimits& limits, Duration max_disorder,
                 std::function<bool(SensorIndex)> is_dead)
      : plant_(plant),
        limits_(limits),
        max_disorder_(max_disorder),
        is_dead_(std::move(is_dead)) {}

  // Call this with the readings of each message, in order of arrival.
  // `earliest_time` is the first time after the bridge's watermark.
  void record_message(const std::string& topic,
                      std::span<const ReadingBatch::Entry> entries,
                      Time arrival_time, Time earliest_time);

  // Returns `watermark`, or a time before the readings of the publishers that
  // are overdue then, by at most limits.max_hold.
  Time limit_watermark(Time watermark);

  // Appends the holds that have changed since the last call, or all.
  void export_state(bool exports_all, pb::MqttState& state);
  // Continues an earlier run, whose exports are concatenated in `state`.
  void import_state(const pb::MqttState& state);

 private:
  // Messages whose timestamps have equal intervals.
  struct RegularRun {
    Time start_arrival_time = 0;
    Time end_arrival_time = 0;
    // The first interval, and the shortest one.
    Duration period = 0;
    Duration min_interval = 0;
    // The newest timestamp after the last interval.
    Time interval_end_time = 0;
    std::int64_t interval_count = 0;
    // A sensor that it has reported without an event or a change of state.
    std::optional<SensorIndex> sampled_sensor;
  };

  struct Hold {
    // The highest watermark that precedes the publisher's next reading.
    Time limit = kMaxTime;
    // Of the wait, if max_hold is longer.
    Duration max_duration = 0;
    // One of the publisher's sensors, whose death ends the hold.
    SensorIndex sensor = 0;
    // The publisher has been regular for long, or others share its silence.
    // Otherwise it may have a deadband, and the wait is brief.
    bool is_confirmed = false;
    // Once the publisher has skipped an interval: the first timestamp after it,
    // and the arrival of the last message that did not follow that one.
    Time gap_end_time = kMinTime;
    Time last_arrival_time = kMaxTime;
  };

  struct Publisher {
    Time newest_time = kMinTime;
    RegularRun run;
    Hold hold;
    // Multiplies the length at which a run counts as regular. It doubles when
    // such a run ends, as those of a value with a deadband do.
    std::int64_t length_factor = 1;
    // Of the run before its last pause, unless a backlog has followed.
    Duration paused_run_duration = 0;
  };

  bool record_value(const Reading& reading);
  void record_interval(Publisher& publisher, Duration interval,
                       Time arrival_time) const;
  bool has_length(const RegularRun& run, std::int64_t length_factor) const;
  bool is_holding(const Hold& hold) const;
  bool is_overdue(const Hold& hold) const;
  // Confirms or ends the holds whose brief wait is over.
  void decide_unconfirmed_holds();
  bool is_full() const;

  const plant::PlantDefinition& plant_;
  const SourceLimits& limits_;
  Duration max_disorder_;
  std::function<bool(SensorIndex)> is_dead_;
  absl::flat_hash_map<std::size_t, Publisher> publishers_by_hash_;
  // The keys of the holds that export_state has yet to append.
  absl::flat_hash_set<std::size_t> changed_hashes_;
  // Of the sensors of states and counts.
  absl::flat_hash_map<SensorIndex, Value> last_values_;
  // The highest paused_run_duration so far. With many publishers, their own
  // length factors alone would leave one of them holding at all times.
  Duration max_paused_run_duration_ = 0;
  // The last argument of limit_watermark.
  Time unlimited_watermark_ = 0;
};

}  // namespace twinwarp
