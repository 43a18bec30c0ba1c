#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "formats/ignored_counts.h"
#include "formats/raw_value.h"
#include "formats/series/context_monitor.h"
#include "formats/series/series_resolver.h"

// The steps that every format shares after parsing. Each item of input ends as
// exactly one reading, refusal or ignored count of a ReadingBatch.
namespace twinwarp {

struct ReadingBatch {
  struct Entry {
    Reading reading;
    // The line or row.
    std::uint32_t index = 0;
  };

  struct Refusal {
    std::uint32_t index = 0;
    // Selects the code "unknown_sensor" instead of "invalid".
    bool is_unknown_sensor = false;
    std::string message;
  };

  std::vector<Entry> entries;
  std::vector<Refusal> refusals;
  IgnoredCounts ignored;
};

// One value of a series.
struct Sample {
  Time time = 0;
  // Unused unless `is_good`.
  RawValue value;
  bool is_good = true;
  // If absent, the values of one sensor and time are numbered in input order.
  std::optional<std::uint32_t> sequence;
  // What a table says beside the value, which may also be no unit, as "avg".
  std::string_view stated_unit;
};

// Returns the sequence of `value` after `previous`, which has the same time.
inline std::uint32_t get_next_sequence(const Reading& previous,
                                       const Value& value) {
  return previous.sequence + (previous.value == value ? 0 : 1);
}

class BatchBuilder {
 public:
  struct Options {
    NumberFormat numbers;
    // Whether the sensors OBJECT:PARAMETER are accepted.
    bool accepts_parameters = false;
  };

  // What decides the sequence of a sensor's next value.
  struct SensorHistory {
    std::optional<Reading> last_reading;
    // `last_reading` before the message with `message_number`.
    std::optional<Reading> reading_before_message;
    // The last one that a SensorTracker has numbered.
    std::optional<Reading> inserted_reading;
    std::uint64_t message_number = 0;
    std::size_t message_hash = 0;
  };

  // `resolver` must outlive this object.
  BatchBuilder(SeriesResolver& resolver, Options options)
      : resolver_(resolver), options_(options) {}

  // Sets the index of the entries and refusals that follow.
  void set_index(std::uint32_t index) { index_ = index; }

  // Starts a message. If it repeats the last message with a value for a sensor,
  // its readings get the same sequences again, and so are duplicates.
  void start_message(std::size_t content_hash);

  // See SeriesResolver.
  void select_time(Time time) { resolver_.select_time(time); }

  // Returns the sensor, or else accounts for one refused or ignored value.
  std::optional<SensorIndex> accept_series(const SeriesName& name) {
    return accept_resolution(resolver_.resolve_series(name));
  }
  std::optional<SensorIndex> accept_resolution(
      const SeriesResolution& resolution);

  // Adds a reading and returns true, or adds a refusal that names the sensor.
  bool add_sample(SensorIndex sensor, const absl::StatusOr<Sample>& sample);

  void add_invalid(std::string message);
  void add_ignored(std::string_view rule, std::uint64_t count = 1) {
    batch_.ignored.add_count(rule, count);
  }

  // Call this for each value of `sensor`; see ContextMonitor.
  void record_context(SensorIndex sensor, const ContextFields& fields) {
    context_monitor_.record_context(get_plant(), sensor, fields);
  }
  std::vector<std::string> take_warnings() {
    return context_monitor_.take_warnings();
  }

  // While false, a value without a sequence gets 0, and no history changes.
  void set_assigns_sequences(bool assigns_sequences) {
    assigns_sequences_ = assigns_sequences;
  }

  SensorHistory& get_history(SensorIndex sensor) { return histories_[sensor]; }
  const SeriesResolver& get_resolver() const { return resolver_; }
  const plant::PlantDefinition& get_plant() const {
    return resolver_.get_plant();
  }
  NumberFormat& get_number_format() { return options_.numbers; }
  // The caller may remove what it has consumed.
  ReadingBatch& get_batch() { return batch_; }

 private:
  // Fails if the sensor declares another unit at `time`.
  absl::Status check_unit(SensorIndex sensor, Time time,
                          std::string_view unit) const;
  absl::StatusOr<Value> convert_value(SensorIndex sensor, const Sample& sample);
  void assign_sequence(Reading& reading);

  SeriesResolver& resolver_;
  Options options_;
  ReadingBatch batch_;
  ContextMonitor context_monitor_;
  absl::flat_hash_map<SensorIndex, SensorHistory> histories_;
  // The unit of the first value of each sensor that had one.
  // The key includes the name, since a rename may come with another unit.
  absl::flat_hash_map<std::pair<SensorIndex, std::string>, std::string> units_;
  bool assigns_sequences_ = true;
  std::uint32_t index_ = 0;
  std::uint64_t message_number_ = 0;
  std::size_t message_hash_ = 0;
};

}  // namespace twinwarp
