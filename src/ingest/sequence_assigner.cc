#include "ingest/sequence_assigner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "ingest/gate_sources.h"

namespace twinwarp {
namespace {

using ValueBytes = std::array<char, sizeof(Value)>;

void visit_runs(std::span<Reading> readings,
                absl::FunctionRef<void(std::span<Reading>)> visit_run) {
  for (auto begin = readings.begin(); begin != readings.end();) {
    const auto end =
        std::find_if(begin, readings.end(), [&](const Reading& reading) {
          return reading.time != begin->time || reading.sensor != begin->sensor;
        });
    visit_run({begin, end});
    begin = end;
  }
}

// Returns whether `stored_run` lacks a reading of `run`.
bool merge_run(std::span<Reading> run, ReadingRange stored_run,
               bool is_superseded) {
  absl::flat_hash_map<ValueBytes, std::vector<std::uint32_t>> stored_sequences;
  // Bad quality leaves sequence 0 to the good value that it may have overtaken.
  std::uint32_t next_sequence =
      run.front().value == Value::from_bad_quality() ? 1 : 0;
  const bool uses_sequence_zero =
      is_superseded && next_sequence == 0 && stored_run.first->sequence > 0;
  for (const Reading& stored : stored_run) {
    if (stored.sequence >= kFirstResendSequence) break;
    stored_sequences[std::bit_cast<ValueBytes>(stored.value)].push_back(
        stored.sequence);
    next_sequence = stored.sequence + 1;
  }
  bool has_new_values = false;
  for (Reading& reading : run) {
    const auto entry =
        stored_sequences.find(std::bit_cast<ValueBytes>(reading.value));
    if (entry != stored_sequences.end() &&
        reading.sequence < entry->second.size()) {
      reading.sequence = entry->second[reading.sequence];
    } else {
      has_new_values = true;
      const std::uint32_t occurrence_index = std::exchange(
          reading.sequence,
          uses_sequence_zero && &reading == run.data() ? 0 : next_sequence++);
      if (&reading == &run.back()) break;
      stored_sequences[std::bit_cast<ValueBytes>(reading.value)].resize(
          occurrence_index + 1, reading.sequence);
    }
  }
  return has_new_values;
}

}  // namespace

void assign_occurrence_indexes(
    std::span<Reading> readings,
    absl::FunctionRef<bool(SensorIndex)> is_event_sensor) {
  visit_runs(readings, [&](std::span<Reading> run) {
    run.front().sequence = 0;
    if (run.size() == 1) return;
    const bool is_event = is_event_sensor(run.front().sensor);
    absl::flat_hash_map<ValueBytes, std::uint32_t> counts;
    std::optional<Reading> last_reading;
    std::optional<Reading> last_event;
    for (Reading& reading : run) {
      std::uint32_t& count = counts[std::bit_cast<ValueBytes>(reading.value)];
      if (reading != last_reading && reading != last_event) ++count;
      last_reading = reading;
      if (is_event && reading.value != Value::from_bad_quality())
        last_event = reading;
      reading.sequence = count - 1;
    }
  });
}

std::vector<MergedRun> assign_sequences(
    std::span<Reading> readings,
    absl::FunctionRef<const ReadingSet&(SensorIndex)> get_stored_readings,
    absl::FunctionRef<bool(SensorIndex)> is_superseded) {
  std::vector<MergedRun> merged_runs;
  visit_runs(readings, [&](std::span<Reading> run) {
    const Reading& last = run.back();
    const ReadingRange stored_run =
        find_stored_run(get_stored_readings(last.sensor), last);
    const bool is_stored = stored_run.first != stored_run.last;
    const bool has_new_values =
        merge_run(run, stored_run, is_stored && is_superseded(last.sensor));
    if (!is_stored && run.size() == 1) return;
    const Value previous_value =
        is_stored ? std::prev(stored_run.last)->value.without_original_time()
                  : last.value;
    if (has_new_values || last.value != previous_value) {
      merged_runs.push_back({static_cast<std::size_t>(&last - readings.data()),
                             previous_value, has_new_values});
    }
  });
  return merged_runs;
}

ReadingRange find_stored_run(const ReadingSet& stored, const Reading& key) {
  return {stored.lower_bound({key.time, key.sensor}),
          stored.lower_bound({key.time, key.sensor, kSeparateOutageSequence})};
}

}  // namespace twinwarp
