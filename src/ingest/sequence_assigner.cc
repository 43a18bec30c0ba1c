#include "ingest/sequence_assigner.h"

#include <algorithm>
#include <map>
#include <utility>

namespace twinwarp {
namespace {

constexpr std::size_t kMaxRecordsPerSensor = 8;
// The first value of a run has sequence 0, or 1 if its quality is bad.
constexpr std::uint32_t kMaxFirstSequence = 1;

// Returns the readings with the sensor and time of `key`, without resends.
ReadingRange find_stored_run(const ReadingSet& stored, const Reading& key) {
  return {stored.lower_bound({key.time, key.sensor}),
          stored.lower_bound({key.time, key.sensor, kFirstResendSequence})};
}

// Returns the size of the longest start of `run` that ends `stored_run`.
std::size_t count_overlap(std::span<const Reading> stored_run,
                          std::span<const Reading> run) {
  std::size_t count = std::min(stored_run.size(), run.size());
  while (!std::ranges::equal(stored_run.last(count), run.first(count), {},
                             &Reading::value, &Reading::value)) {
    --count;
  }
  return count;
}

// Whether `value` is the one that bad quality follows at the end of `run`.
bool is_quality_recovery(std::span<const Reading> run, const Value& value) {
  return run.size() >= 2 && run.back().value == Value::from_bad_quality() &&
         run[run.size() - 2].value == value;
}

}  // namespace

SequenceAssigner::Origin SequenceAssigner::Origin::from_request(
    const std::string& source, const pb::RequestIdentity& identity) {
  Origin origin{.source_hash = std::hash<std::string>()(source),
                .first_line_hash = identity.first_line_hash(),
                .body_hash = identity.body_hash(),
                .is_resubmitted = identity.is_resubmitted()};
  if (identity.has_heartbeats()) {
    origin.first_heartbeat_time = identity.heartbeats().first_time();
    origin.last_heartbeat_time = identity.heartbeats().last_time();
  }
  return origin;
}

std::vector<Reading> SequenceAssigner::assign_sequences(
    std::vector<Reading> readings, const Origin& origin,
    absl::FunctionRef<const ReadingSet&(SensorIndex)> get_stored_readings,
    Time closed_time) const {
  // Of the sensors and times that have stored readings.
  std::map<std::pair<Time, SensorIndex>, std::vector<Reading*>> groups;
  for (Reading& reading : readings) {
    const ReadingRange range =
        find_stored_run(get_stored_readings(reading.sensor), reading);
    if (range.first != range.last && range.first->sequence <= kMaxFirstSequence)
      groups[{reading.time, reading.sensor}].push_back(&reading);
  }
  for (const auto& [key, group] : groups) {
    const Reading first = *group.front();
    // It continues a run that is too long for one batch.
    if (first.sequence > kMaxFirstSequence && first.time > closed_time &&
        !origin.is_resubmitted) {
      continue;
    }
    std::map<std::uint32_t, std::size_t> indexes_by_sequence;
    std::vector<Reading> run;
    for (const Reading* const reading : group) {
      if (indexes_by_sequence.emplace(reading->sequence, run.size()).second)
        run.push_back(*reading);
    }
    const ReadingRange range =
        find_stored_run(get_stored_readings(first.sensor), first);
    // Sequence 0 is free for a good value that later bad quality has overtaken.
    if (run.size() == 1 && first.sequence < range.first->sequence &&
        std::next(range.first) == range.last && is_superseded(first, origin)) {
      continue;
    }
    merge_run(run, {range.first, range.last},
              first.time <= closed_time ? Relation::kCopy
                                        : find_relation(first, origin));
    for (Reading* const reading : group)
      reading->sequence = run[indexes_by_sequence[reading->sequence]].sequence;
  }
  return readings;
}

void SequenceAssigner::record_reading(const Reading& reading,
                                      const Origin& origin, Time closed_time) {
  std::vector<Record>& records = records_[reading.sensor];
  if (!records.empty() && records.back().time == reading.time &&
      records.back().origin == origin) {
    return;
  }
  if (records.size() == kMaxRecordsPerSensor)
    evict_record(records, closed_time);
  records.push_back({reading.time, origin});
}

void SequenceAssigner::evict_record(std::vector<Record>& records,
                                    Time closed_time) {
  auto evicted = records.begin();
  if (evicted->time > closed_time) {
    for (auto record = evicted + 1; record + 1 != records.end(); ++record) {
      if (record[-1].origin == record->origin &&
          record[1].origin == record->origin) {
        evicted = record;
        break;
      }
    }
  }
  records.erase(evicted);
}

bool SequenceAssigner::is_superseded(const Reading& reading,
                                     const Origin& origin) const {
  const auto is_later = [&](const Record& record) {
    return record.time >= reading.time &&
           record.origin.source_hash == origin.source_hash &&
           record.origin.last_heartbeat_time > origin.last_heartbeat_time;
  };
  return origin.last_heartbeat_time != kMinTime &&
         std::ranges::any_of(get_records(reading.sensor), is_later);
}

std::span<const SequenceAssigner::Record> SequenceAssigner::get_records(
    SensorIndex sensor) const {
  const auto entry = records_.find(sensor);
  if (entry == records_.end()) return {};
  return entry->second;
}

SequenceAssigner::Relation SequenceAssigner::find_relation(
    const Reading& reading, const Origin& origin) const {
  if (origin.is_resubmitted || is_superseded(reading, origin))
    return Relation::kCopy;
  bool has_record = false;
  bool may_be_retry = false;
  for (const auto& [time, earlier] : get_records(reading.sensor)) {
    if (time != reading.time) continue;
    // Redundant sources send the same values.
    if (earlier.source_hash != origin.source_hash ||
        (origin.body_hash != 0 && origin.body_hash == earlier.body_hash)) {
      return Relation::kCopy;
    }
    has_record = true;
    // A retry starts with all lines of its first attempt.
    may_be_retry |=
        earlier.first_line_hash == origin.first_line_hash &&
        (earlier.first_heartbeat_time == kMinTime ||
         earlier.first_heartbeat_time == origin.first_heartbeat_time);
  }
  return has_record && !may_be_retry ? Relation::kDistinct : Relation::kUnknown;
}

bool SequenceAssigner::may_return(const Reading& reading) const {
  if (model_.model->is_state_sensor(reading.sensor)) return true;
  return reading.value.get_type() != Value::Type::kString &&
         reading.value != Value::from_bad_quality() &&
         !model_.model->is_counter_sensor(reading.sensor) &&
         (reading.value.get_number() == 0 || reading.value.get_number() == 1);
}

void SequenceAssigner::merge_run(std::vector<Reading>& run,
                                 std::vector<Reading> stored_run,
                                 Relation relation) const {
  // The index in `stored_run` of the first value.
  std::size_t index =
      stored_run.size() -
      count_overlap(stored_run,
                    std::span(run).first(
                        relation == Relation::kDistinct ? 1 : run.size()));
  if (relation == Relation::kCopy || !may_return(run.front())) {
    const auto match =
        std::find_end(stored_run.begin(), stored_run.end(), run.begin(),
                      run.end(), [](const Reading& left, const Reading& right) {
                        return left.value == right.value;
                      });
    if (match != stored_run.end()) index = match - stored_run.begin();
  }
  for (Reading& reading : run) {
    if (index == stored_run.size()) {
      // An event must not count twice; ResendPlanner ends its bad quality.
      if (&reading == &run.back() &&
          !model_.model->is_state_sensor(reading.sensor) &&
          is_quality_recovery(stored_run, reading.value)) {
        index -= 2;
      } else {
        reading.sequence = stored_run.back().sequence + 1;
        stored_run.push_back(reading);
      }
    }
    reading.sequence = stored_run[index++].sequence;
  }
}

}  // namespace twinwarp
