#include "connectors/outage_coverage.h"

#include <algorithm>

#include "plant/definition/sensors.h"
#include "plant/kpi/observed_time.h"

namespace twinwarp {
namespace {

// The marks of one outage, and the first and last reading of its buffer, may be
// this far from its ends, because the watermark of a current source may be.
constexpr Duration kOutageTolerance = 2 * kSecond;

}  // namespace

void OutageCoverage::add_committed_reading(const Reading& reading) {
  if (reading.value.is_resent()) return;
  open_marks_.erase(reading.sensor);
  const bool is_mark = is_outage_reading(reading);
  if (const auto entry = sensor_keys_.find(reading.sensor);
      entry != sensor_keys_.end()) {
    if (const OutageKey key = entry->second; key == kUnknownKey) {
      outages_[key].marks.erase(reading.sensor);
    } else {
      finish_outage(key, reading.time);
    }
  }
  if (!is_mark) return;
  const OutageKey key = reading.value.get_provenance().source_id;
  if (const auto outage = outages_.find(key);
      key != kUnknownKey && outage != outages_.end() &&
      (outage->second.marks.empty() ||
       outage->second.start_time < reading.time - kOutageTolerance)) {
    finish_outage(key, reading.time);
  }
  if (reading.time > end_time_) return;
  open_marks_[reading.sensor] = reading;
  add_mark(key, reading);
}

void OutageCoverage::add_late_reading(const Reading& reading) {
  if (reading.sensor >= plant_.sensors.size()) return;
  const plant::SensorDefinition& sensor = plant_.sensors[reading.sensor];
  OutageKey key = reading.value.get_provenance().source_id;
  // An anonymous reading, or a text, counts as one of the sensor's own source.
  if (const auto own = sensor_keys_.find(reading.sensor);
      key == kUnknownKey && own != sensor_keys_.end()) {
    key = own->second;
  }
  if (key == kUnknownKey) key = kAnonymousKey;

  // As in the model, a gate also ends the outages of its object's `fault` and
  // `running` sensors, which may report only changes.
  if (is_gate(sensor.kind) && open_marks_.contains(reading.sensor)) {
    for (const SensorIndex other : plant_.objects[sensor.object].sensors) {
      const auto mark = open_marks_.find(other);
      if (mark != open_marks_.end() && is_shared_outage_reading(mark->second) &&
          reports_faults(plant_.sensors[other].kind))
        move_mark(other, key);
    }
  }
  move_mark(reading.sensor, key);
  add_sensor(reading.sensor, key);

  Outage& outage = outages_[key];
  outage.first_late_time = std::min(outage.first_late_time, reading.time);
  if (const Duration interval = reading.time - std::max(outage.first_late_time,
                                                        outage.last_late_time);
      interval > kOutageTolerance) {
    outage.silences.emplace_back(outage.last_late_time, reading.time);
  } else {
    outage.max_short_interval = std::max(outage.max_short_interval, interval);
  }
  detect_polls(reading, outage);
  outage.last_late_time = reading.time;
  outage.has_samples |= sensor.kind == plant::SensorKind::kAnalog;
  outage.has_events |=
      is_kpi_sensor(sensor.kind) && !reports_faults(sensor.kind);
}

void OutageCoverage::detect_polls(const Reading& reading,
                                  Outage& outage) const {
  LateSeries& series =
      outage.series.try_emplace(reading.sensor, LateSeries{reading})
          .first->second;
  const Reading last = std::exchange(series.last_reading, reading);
  const Duration interval = reading.time - last.time;
  outage.has_buffer |= interval > 0;
  const plant::SensorKind kind = plant_.sensors[reading.sensor].kind;
  const bool is_event = kind == plant::SensorKind::kVerdict ||
                        (kind == plant::SensorKind::kCycleComplete &&
                         reading.value.get_number() != 0);
  const bool is_repeat = !is_event && reading.value.without_provenance() ==
                                          last.value.without_provenance();
  if (interval > 0 && series.polls.record_reading(interval, is_repeat))
    outage.poll_interval = std::min(outage.poll_interval, interval);
}

Duration OutageCoverage::mark_gaps(const Outage& outage) {
  Duration max_interval = outage.max_short_interval;
  // The longest silence, and the longest interval beside it.
  std::pair<Time, Time> longest;
  Duration second_interval = max_interval;
  for (const auto& [start, end] : outage.silences) {
    if ((end - start) / 2 > outage.poll_interval) {
      for (auto [sensor, mark] : outage.marks) {
        if (mark.time >= end) continue;
        mark.time = std::max(mark.time, start + 2 * outage.poll_interval);
        result_.added_marks.insert(mark);
      }
    } else if (end - start > max_interval) {
      second_interval = std::exchange(max_interval, end - start);
      longest = {start, end};
    } else {
      second_interval = std::max(second_interval, end - start);
    }
  }
  // Without polls, a gap equals a time without changes.
  if (second_interval > 0 && max_interval > 2 * second_interval &&
      longest.first < end_time_) {
    result_.doubtful_intervals.push_back(longest);
    return second_interval;
  }
  return max_interval;
}

bool OutageCoverage::is_awaiting_buffer() const {
  return std::ranges::any_of(outages_, [](const auto& entry) {
    return entry.second.is_awaiting_buffer();
  });
}

bool OutageCoverage::is_awaited(const Reading& reading) const {
  const auto is_awaiting = [this](OutageKey key) {
    const auto outage = outages_.find(key);
    return outage != outages_.end() && outage->second.is_awaiting_buffer();
  };
  const SourceId source_id = reading.value.get_provenance().source_id;
  const auto own = sensor_keys_.find(reading.sensor);
  return (source_id != kUnknownKey && is_awaiting(source_id)) ||
         (own != sensor_keys_.end() && is_awaiting(own->second));
}

OutageCoverage::Result OutageCoverage::take_result() {
  while (!outages_.empty()) finish_outage(outages_.begin()->first, end_time_);
  return std::move(result_);
}

void OutageCoverage::add_mark(OutageKey key, const Reading& mark) {
  Outage& outage = outages_[key];
  outage.marks[mark.sensor] = mark;
  outage.start_time = std::min(outage.start_time, mark.time);
  add_sensor(mark.sensor, key);
}

void OutageCoverage::move_mark(SensorIndex sensor, OutageKey key) {
  const auto mark = open_marks_.extract(sensor);
  if (!mark) return;
  if (const auto former = sensor_keys_.find(sensor);
      former != sensor_keys_.end()) {
    if (former->second == key) return;
    outages_[former->second].marks.erase(sensor);
  }
  // The buffer of this outage says nothing about an earlier one.
  if (const Outage& outage = outages_[key];
      outage.marks.empty() ||
      mark.mapped().time >= outage.start_time - kOutageTolerance) {
    add_mark(key, mark.mapped());
  }
}

void OutageCoverage::add_sensor(SensorIndex sensor, OutageKey key) {
  const auto [entry, is_new] = sensor_keys_.try_emplace(sensor, key);
  if (!is_new && entry->second == key) return;
  outages_[std::exchange(entry->second, key)].sensors.erase(sensor);
  outages_[key].sensors.insert(sensor);
}

void OutageCoverage::finish_outage(OutageKey key, Time time) {
  const Outage outage = std::move(outages_.extract(key).mapped());
  for (const SensorIndex sensor : outage.sensors) sensor_keys_.erase(sensor);
  if (outage.marks.empty() || outage.is_awaiting_buffer()) return;

  // A longer silence is a gap in the buffer, unless that has only events, which
  // also cease while their stations are stopped.
  const Duration max_silence =
      std::max(2 * mark_gaps(outage), kOutageTolerance);
  const bool may_be_stop = outage.has_events && !outage.has_samples &&
                           outage.poll_interval == kMaxTime;
  if (outage.first_late_time - outage.start_time > max_silence) {
    if (!may_be_stop) return;
    result_.doubtful_intervals.emplace_back(outage.start_time,
                                            outage.first_late_time);
  }
  const Time buffer_end_time = outage.last_late_time + max_silence;
  const bool ends_early = buffer_end_time < std::min(time, end_time_);
  if (ends_early && may_be_stop)
    result_.doubtful_intervals.emplace_back(outage.last_late_time, time);
  for (auto [sensor, mark] : outage.marks) {
    result_.covered_marks.emplace(sensor, mark.time);
    mark.time = std::max(mark.time, buffer_end_time);
    if (ends_early && !may_be_stop) result_.added_marks.insert(mark);
  }
}

}  // namespace twinwarp
