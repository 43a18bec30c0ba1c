#include "simulator/resend_checker.h"

#include <algorithm>

#include "ingest/gate_sources.h"
#include "simulator/invariant_checker.h"

namespace twinwarp::simulator {

void ResendChecker::record_submission(const IngestBatch& batch) {
  has_requested_resends_ |= batch.resend_options.resends_late_states ||
                            batch.resend_options.resends_quality_changes;
  for (const Reading& reading : batch.readings) {
    std::vector<Value>& values =
        submitted_values_[{reading.sensor, reading.time}];
    if (std::ranges::count(values, reading.value) == 0) {
      values.push_back(reading.value);
    }
  }
}

void ResendChecker::record_result(const IngestBatch& batch,
                                  const IngestResult& result) {
  if (!is_recording_) return;
  for (const Resend& resend : result.resends) {
    const Reading& original = batch.readings.at(resend.index);
    reported_resends_.push_back(
        {resend.time, original.sensor, resend.sequence,
         original.value.with_original_time(original.time)});
  }
  if (!batch.resend_options.resends_late_states) return;
  // A batch has at most one resend for each sensor, of its newest late reading.
  for (std::size_t index = 0; index < batch.readings.size(); ++index) {
    const Reading& reading = batch.readings[index];
    if (result.admissions[index] == Admission::kTooLate &&
        std::ranges::count(batch.readings, reading.sensor, &Reading::sensor) ==
            1) {
      late_readings_.push_back(reading);
    }
  }
}

Time ResendChecker::stop_recording() {
  is_recording_ = false;
  return reported_resends_.empty()
             ? kMinTime
             : std::ranges::max(reported_resends_, {}, &Reading::time).time;
}

bool ResendChecker::requires_resend(const Reading& reading,
                                    const VersionSwitches& switches) const {
  // A resend's time may lie in any later revision.
  if (!model_.has_sensor(switches, reading)) return false;
  std::uint32_t revision = 0;
  for (const pb::VersionSwitch& entry : switches) {
    revision = entry.revision();
    if (entry.time() >= reading.time &&
        !model_.get_revision(revision).model->has_sensor(reading.sensor)) {
      return false;
    }
  }
  const Value::Type type = reading.value.get_type();
  return type == Value::Type::kBadQuality ||
         (type != Value::Type::kString &&
          model_.get_revision(revision).model->is_state_sensor(reading.sensor));
}

void ResendChecker::verify_history(const ReadingSet& history,
                                   const VersionSwitches& switches) const {
  for (const Reading& reading : history) {
    if (reading.value.is_resent()) verify_origin(reading);
  }
  for (const Reading& resend : reported_resends_) {
    if (const auto stored = history.find(resend);
        stored == history.end() || stored->value != resend.value) {
      throw Violation("P2: history lacks the reported resend {}",
                      format_reading(resend));
    }
  }
  const std::map<SensorIndex, Time> newest_times = verify_order(history);
  for (const Reading& reading : late_readings_) {
    if (!requires_resend(reading, switches)) continue;
    if (const auto newest = newest_times.find(reading.sensor);
        newest == newest_times.end() || newest->second < reading.time) {
      throw Violation("P2: the late state {} was neither resent nor superseded",
                      format_reading(reading));
    }
  }
}

std::map<SensorIndex, Time> ResendChecker::verify_order(
    const ReadingSet& history) const {
  std::map<SensorIndex, Time> newest_times;
  // A correction at the same instant may follow an outdated resend.
  std::map<std::pair<SensorIndex, Time>, Reading> outdated_resends;
  for (const Reading& reading : history) {
    if (is_outage_reading(reading)) continue;
    Time& newest_time =
        newest_times.try_emplace(reading.sensor, kMinTime).first->second;
    // No correction can repeat an event, so states ignore such a resend.
    if (reading.value.get_type() == Value::Type::kBadQuality &&
        reading.get_original_time() < newest_time &&
        !model_.partitioned.model->is_state_sensor(reading.sensor)) {
      continue;
    }
    if (reading.get_original_time() < newest_time) {
      outdated_resends[{reading.sensor, reading.time}] = reading;
    } else {
      newest_time = reading.get_original_time();
      outdated_resends.erase({reading.sensor, reading.time});
    }
  }
  if (outdated_resends.empty()) return newest_times;
  throw Violation(
      "P2: the resend {} supersedes a reading with a later original time",
      format_reading(outdated_resends.begin()->second));
}

void ResendChecker::verify_origin(const Reading& resend) const {
  const auto values =
      submitted_values_.find({resend.sensor, resend.get_original_time()});
  if (!has_requested_resends_ || values == submitted_values_.end() ||
      std::ranges::count(values->second,
                         resend.value.without_original_time()) == 0) {
    throw Violation("P2: history has the resend {}, which no client requested",
                    format_reading(resend));
  }
}

}  // namespace twinwarp::simulator
