#include "ingest/sequence_assigner.h"

#include <algorithm>
#include <map>
#include <utility>

#include "absl/container/flat_hash_set.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxRecordsPerSensor = 8;
// The first value of a run has sequence 0, or 1 if its quality is bad.
constexpr std::uint32_t kMaxFirstSequence = 1;
// Divides the usual precisions that exceed a sender's flush interval.
constexpr Duration kMinRoundingInterval = 50 * kMillisecond;

// The readings of a request whose time and sensor have stored readings.
using RunGroups = std::map<std::pair<Time, SensorIndex>, std::vector<Reading*>>;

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

// Returns the newest stored time of each sensor of `groups`, without resends.
absl::flat_hash_map<SensorIndex, Time> find_newest_stored_times(
    const RunGroups& groups,
    SequenceAssigner::StoredReadingsGetter get_stored_readings) {
  absl::flat_hash_map<const ReadingSet*, absl::flat_hash_set<SensorIndex>>
      sensors_by_set;
  for (const auto& [key, group] : groups)
    sensors_by_set[&get_stored_readings(key.second)].insert(key.second);
  absl::flat_hash_map<SensorIndex, Time> times;
  for (auto& entry : sensors_by_set) {
    absl::flat_hash_set<SensorIndex>& pending = entry.second;
    entry.first->search_backward(
        kMaxTime, [&](SensorIndex sensor) { return pending.contains(sensor); },
        [&](const Reading& reading) {
          if (reading.sequence < kFirstResendSequence) {
            times.emplace(reading.sensor, reading.time);
            pending.erase(reading.sensor);
          }
          return !pending.empty();
        });
  }
  return times;
}

// A sender proceeds in time order, so a new request shares at most one time of
// a sensor with the stored readings: its own first, which is their newest.
SequenceAssigner::Overlap find_overlap(
    std::span<const Reading> readings, const RunGroups& groups,
    SequenceAssigner::StoredReadingsGetter get_stored_readings) {
  auto newest_times = find_newest_stored_times(groups, get_stored_readings);
  SequenceAssigner::Overlap overlap;
  for (const auto& [key, group] : groups) {
    const auto& [time, sensor] = key;
    if (time < newest_times[sensor])
      overlap.copy_start_times.try_emplace(sensor, time);
  }
  // The stored readings of these sensors have passed the whole request.
  absl::flat_hash_set<SensorIndex> overtaken;
  for (const auto& [sensor, time] : overlap.copy_start_times)
    overtaken.insert(sensor);
  for (const Reading& reading : readings) {
    if (overtaken.contains(reading.sensor) &&
        reading.time >= newest_times[reading.sensor]) {
      overtaken.erase(reading.sensor);
    }
  }
  for (const SensorIndex sensor : overtaken)
    overlap.copy_start_times[sensor] = kMinTime;
  return overlap;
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
    std::optional<Overlap>& overlap, StoredReadingsGetter get_stored_readings,
    Time closed_time) const {
  RunGroups groups;
  for (Reading& reading : readings) {
    const ReadingRange range =
        find_stored_run(get_stored_readings(reading.sensor), reading);
    if (range.first != range.last && range.first->sequence <= kMaxFirstSequence)
      groups[{reading.time, reading.sensor}].push_back(&reading);
  }
  if (!overlap) overlap = find_overlap(readings, groups, get_stored_readings);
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
    merge_run(run, {range.first, range.last}, origin,
              first.time <= closed_time || !may_recur(run)
                  ? Relation::kCopy
                  : find_relation(first, origin, *overlap));
    for (Reading* const reading : group)
      reading->sequence = run[indexes_by_sequence[reading->sequence]].sequence;
  }
  return readings;
}

void SequenceAssigner::record_reading(const Reading& reading,
                                      bool is_new_first_value,
                                      const Origin& origin, Time closed_time) {
  std::vector<Record>& records = records_[reading.sensor];
  if (!records.empty() && records.back().time == reading.time &&
      records.back().origin == origin) {
    return;
  }
  if (records.size() == kMaxRecordsPerSensor)
    evict_record(records, closed_time);
  records.push_back(
      {reading.time, origin, is_new_first_value ? reading.sequence : 0});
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
    const Reading& reading, const Origin& origin,
    const Overlap& overlap) const {
  if (origin.is_resubmitted || is_superseded(reading, origin))
    return Relation::kCopy;
  if (const auto entry = overlap.copy_start_times.find(reading.sensor);
      entry != overlap.copy_start_times.end() && reading.time > entry->second) {
    return Relation::kCopy;
  }
  bool has_record = false;
  bool may_be_retry = !overlap.copy_start_times.empty();
  for (const Record& record : get_records(reading.sensor)) {
    if (record.time != reading.time) continue;
    const Origin& earlier = record.origin;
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

bool SequenceAssigner::may_recur(std::span<const Reading> run) const {
  // A change of quality keeps the timestamp of the last value.
  if (run.size() == 1 || run.front().time % kSecond == 0 ||
      std::ranges::count(run, Value::from_bad_quality(), &Reading::value) > 0) {
    return true;
  }
  const auto is_rounded = [](Time time) {
    return time % kMinRoundingInterval == 0;
  };
  // A single multiple may be a coincidence.
  return is_rounded(run.front().time) &&
         std::ranges::all_of(get_records(run.front().sensor), is_rounded,
                             &Record::time);
}

bool SequenceAssigner::may_return(const Reading& reading) const {
  if (model_.model->is_state_sensor(reading.sensor)) return true;
  return reading.value.get_type() != Value::Type::kString &&
         reading.value != Value::from_bad_quality() &&
         !model_.model->is_counter_sensor(reading.sensor) &&
         (reading.value.get_number() == 0 || reading.value.get_number() == 1);
}

std::size_t SequenceAssigner::find_first_attempt_index(
    std::span<const Reading> run, std::span<const Reading> stored_run,
    const Origin& origin) const {
  const std::span<const Record> records = get_records(run.front().sensor);
  const auto attempt = std::ranges::find_if(records, [&](const Record& record) {
    return record.time == run.front().time &&
           record.origin.first_heartbeat_time == origin.first_heartbeat_time &&
           record.origin.last_heartbeat_time < origin.last_heartbeat_time;
  });
  if (attempt == records.end()) return 0;
  const std::span<const Reading> repeated(
      std::ranges::lower_bound(stored_run, attempt->first_sequence, {},
                               &Reading::sequence),
      stored_run.end());
  if (repeated.empty() || count_overlap(repeated, run) < repeated.size())
    return 0;
  return stored_run.size() - repeated.size();
}

void SequenceAssigner::merge_run(std::vector<Reading>& run,
                                 std::vector<Reading> stored_run,
                                 const Origin& origin,
                                 Relation relation) const {
  // A retry repeats no value from before its first attempt.
  const std::size_t min_index =
      relation == Relation::kUnknown
          ? find_first_attempt_index(run, stored_run, origin)
          : 0;
  // The index in `stored_run` of the first value.
  std::size_t index =
      stored_run.size() -
      count_overlap(std::span(stored_run).subspan(min_index),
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
