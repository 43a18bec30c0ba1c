#include "ingest/resend_planner.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "ingest/gate_sources.h"

namespace twinwarp {
namespace {

bool has_bad_quality(const Reading& reading) {
  return reading.value.get_type() == Value::Type::kBadQuality;
}

Value create_resent_value(const Reading& reading) {
  // A string has no room for an original time, and 0 is no event.
  const bool is_string = reading.value.get_type() == Value::Type::kString;
  return (is_string ? Value::from_number(0) : reading.value)
      .with_original_time(reading.time);
}

// Returns the first resend of `reading` at or after `time` that follows `last`.
Reading create_resend(const Reading& reading, Time time,
                      const std::optional<Reading>& last) {
  Reading resend{time, reading.sensor, kFirstResendSequence,
                 create_resent_value(reading)};
  if (last && !ReadingOrder()(*last, resend)) {
    const bool has_free_sequence = last->sequence < kSeparateOutageSequence;
    resend.time = last->time + (has_free_sequence ? 0 : 1);
    if (has_free_sequence) {
      resend.sequence = std::max(resend.sequence, last->sequence + 1);
    }
  }
  TWINWARP_CHECK(resend.time >= reading.time);
  return resend;
}

// As ReadingSet::search_backward, followed by the checkpoint's last readings.
void search_tail(const Segment& tail,
                 absl::FunctionRef<bool(SensorIndex)> is_selected,
                 absl::FunctionRef<bool(const Reading&)> visit_reading) {
  tail.readings.search_backward(kMaxTime, is_selected, visit_reading);
  const std::vector<Reading>& older = tail.checkpoint.last_readings;
  for (auto stored = older.rbegin(); stored != older.rend(); ++stored) {
    if (is_selected(stored->sensor)) visit_reading(*stored);
  }
}

}  // namespace

SensorHistories search_histories(std::span<const Reading> candidates,
                                 const Segment& tail) {
  SensorHistories histories;
  // The candidates for which older readings still matter.
  absl::flat_hash_map<SensorIndex, Reading> pending;
  for (const Reading& candidate : candidates)
    pending[candidate.sensor] = candidate;
  const auto is_pending = [&](SensorIndex sensor) {
    return pending.contains(sensor);
  };
  const auto record_reading = [&](const Reading& stored) {
    const Reading& candidate = pending.at(stored.sensor);
    SensorHistory& history = histories[stored.sensor];
    if (!history.last) history.last = stored;
    if (is_outage_reading(stored)) return true;
    if (!history.newest ||
        (!has_bad_quality(stored) &&
         history.newest->is_outdated_by(stored.get_original_time()))) {
      history.newest = stored;
    }
    if (stored.value == create_resent_value(candidate)) history.resend = stored;
    if (history.resend || stored.time < candidate.time)
      pending.erase(stored.sensor);
    return !pending.empty();
  };
  search_tail(tail, is_pending, record_reading);
  return histories;
}

std::vector<Resend> search_resends(std::span<const Reading> readings,
                                   std::span<const std::uint32_t> indexes,
                                   const Segment& tail,
                                   const std::deque<Reading>& sealed_resends) {
  // The indexes by time, for the sensors whose older readings still matter.
  absl::flat_hash_map<SensorIndex, std::multimap<Time, std::uint32_t>> pending;
  for (const std::uint32_t index : indexes)
    pending[readings[index].sensor].emplace(readings[index].time, index);
  const auto is_pending = [&](SensorIndex sensor) {
    return pending.contains(sensor);
  };
  std::vector<Resend> resends;
  const auto record_reading = [&](const Reading& stored) {
    const auto& originals = pending.at(stored.sensor);
    if (stored.value.is_resent()) {
      const auto [first, last] =
          originals.equal_range(stored.get_original_time());
      const auto original = std::find_if(first, last, [&](const auto& entry) {
        return stored.value == create_resent_value(readings[entry.second]);
      });
      if (original != last)
        resends.push_back({original->second, stored.time, stored.sequence});
    } else if (stored.time <= originals.begin()->first &&
               !is_outage_reading(stored)) {
      pending.erase(stored.sensor);
    }
    return !pending.empty();
  };
  for (const Reading& resend : sealed_resends) {
    if (is_pending(resend.sensor)) record_reading(resend);
  }
  search_tail(tail, is_pending, record_reading);
  return resends;
}

std::vector<std::uint32_t> select_newest_readings(
    std::span<const Reading> readings, std::span<const Admission> admissions,
    ResendOptions options) {
  const auto get_order = [&](std::uint32_t index) {
    return std::pair(readings[index].time, options.is_ordered_by_arrival
                                               ? index
                                               : readings[index].sequence);
  };
  std::map<SensorIndex, std::uint32_t> newest_indexes;
  for (std::uint32_t index = 0; index < readings.size(); ++index) {
    const Admission admission = admissions[index];
    if (admission == Admission::kAccepted ||
        admission == Admission::kTooFarAhead ||
        !(options.resends_late_states || (admission == Admission::kDuplicate &&
                                          options.resends_quality_changes))) {
      continue;
    }
    std::uint32_t& newest_index =
        newest_indexes.try_emplace(readings[index].sensor, index).first->second;
    if (get_order(index) >= get_order(newest_index)) newest_index = index;
  }
  for (std::uint32_t index = 0; index < readings.size(); ++index) {
    const auto entry = newest_indexes.find(readings[index].sensor);
    if (entry != newest_indexes.end() && entry->second < index &&
        readings[index].time == readings[entry->second].time &&
        get_order(index) >= get_order(entry->second)) {
      newest_indexes.erase(entry);
    }
  }
  std::vector<std::uint32_t> indexes;
  indexes.reserve(newest_indexes.size());
  for (const auto& [sensor, index] : newest_indexes) indexes.push_back(index);
  return indexes;
}

std::vector<std::uint32_t> ResendPlanner::select_candidates(
    std::span<const Reading> readings, std::span<const Admission> admissions,
    ResendOptions options, bool includes_gate_events) const {
  auto indexes = select_newest_readings(readings, admissions, options);
  std::erase_if(indexes, [&](std::uint32_t index) {
    if (options.can_only_end_outage(admissions[index]) &&
        !model_.model->is_outage_logged(readings[index].sensor)) {
      return true;
    }
    const bool is_gate_event =
        includes_gate_events && admissions[index] == Admission::kDuplicate &&
        model_.model->is_silence_significant(readings[index].sensor);
    return !is_repeatable(readings[index]) && !is_count(readings[index]) &&
           !is_gate_event;
  });
  return indexes;
}

bool ResendPlanner::is_resendable(const Reading& candidate, Admission admission,
                                  const SensorHistory& history) const {
  if (is_repeatable(candidate)) return true;
  const std::optional<Reading>& newest = history.newest;
  // A retry reports the resend of its first attempt.
  return newest && newest->get_original_time() == candidate.time &&
         (has_bad_quality(*newest) || history.is_outage_over ||
          newest == history.resend ||
          (admission == Admission::kDuplicate &&
           is_restorable(candidate, *newest)));
}

std::optional<Reading> ResendPlanner::plan_resend(const Reading& candidate,
                                                  Admission admission,
                                                  const SensorHistory& history,
                                                  Time closed_time,
                                                  bool is_ordered_by_arrival) {
  const auto& [last, newest, resend, is_outage_over] = history;
  if (newest && newest->get_original_time() > candidate.time) return resend;
  const bool is_duplicate = admission == Admission::kDuplicate;
  if (newest && newest->get_original_time() == candidate.time) {
    const bool has_other_value =
        newest->value != candidate.value &&
        newest->value != create_resent_value(candidate);
    // Of two values with one timestamp the later arrival counts, unless it is a
    // retry or has the lower sequence.
    const bool is_replacement =
        has_bad_quality(*newest) != has_bad_quality(candidate) ||
        (is_outage_over && !has_other_value) ||
        (is_ordered_by_arrival && has_other_value) ||
        (!is_duplicate && !resend && has_other_value &&
         (newest->value.is_resent() || newest->sequence <= candidate.sequence));
    if (!is_replacement) return resend;
  } else if (is_duplicate) {
    return std::nullopt;
  }
  return create_resend(candidate, std::max(closed_time + 1, candidate.time),
                       last);
}

std::optional<Reading> ResendPlanner::plan_restoration(
    const Value& value, const Reading& last) const {
  const Reading reading{last.time, last.sensor, 0, value};
  if (value == last.value.without_original_time() ||
      !is_restorable(reading, last)) {
    return std::nullopt;
  }
  const Reading resend = create_resend(reading, last.time, last);
  return resend.time == last.time ? std::optional(resend) : std::nullopt;
}

void ResendPlanner::record_resend(const Reading& resend) {
  TWINWARP_CHECK(resend.value.is_resent());
  open_resends_[{resend.sensor, resend.time}] = resend;
  keys_by_time_.emplace(resend.time, resend.sensor);
}

void ResendPlanner::close_time(Time time) {
  auto key = keys_by_time_.begin();
  while (key != keys_by_time_.end() && key->first <= time) {
    if (const auto entry = open_resends_.find({key->second, key->first});
        entry != open_resends_.end()) {
      // A correction without a free sequence is later than its key.
      if (entry->second.time > time) return;
      open_resends_.erase(entry);
    }
    key = keys_by_time_.erase(key);
  }
}

void ResendPlanner::erase_superseded_resend(const Reading& reading) {
  const auto entry = open_resends_.find({reading.sensor, reading.time});
  if (entry != open_resends_.end() && ReadingOrder()(entry->second, reading))
    open_resends_.erase(entry);
}

std::vector<Reading> ResendPlanner::plan_corrections(const Reading& reading) {
  erase_superseded_resend(reading);
  std::vector<Reading> corrections;
  for (auto entry = open_resends_.lower_bound({reading.sensor, reading.time});
       entry != open_resends_.end() && entry->first.first == reading.sensor;
       ++entry) {
    Reading& resend = entry->second;
    if (resend.get_original_time() <= reading.time &&
        (is_repeatable(reading) ||
         (is_count(reading) && !has_bad_quality(resend)) ||
         (is_bit(reading) && is_bit(resend) &&
          reading.value.get_number() != resend.value.get_number()))) {
      resend =
          corrections.emplace_back(create_resend(reading, resend.time, resend));
    }
  }
  return corrections;
}

bool ResendPlanner::is_count(const Reading& reading) const {
  return reading.value.get_type() != Value::Type::kString &&
         model_.model->is_counter_sensor(reading.sensor);
}

bool ResendPlanner::is_bit(const Reading& reading) const {
  return reading.value.get_type() != Value::Type::kString &&
         !has_bad_quality(reading) && !is_count(reading) &&
         model_.model->is_silence_significant(reading.sensor) &&
         (reading.value.get_number() == 0 || reading.value.get_number() == 1);
}

bool ResendPlanner::is_restorable(const Reading& reading,
                                  const Reading& last) const {
  if (is_repeatable(reading)) return true;
  if (has_bad_quality(last))
    return model_.model->is_silence_significant(reading.sensor);
  // After a resent 0, the next sample of a bit that has stayed 1 would count.
  return is_bit(reading) &&
         (reading.value.get_number() == 0 || last.value.is_resent());
}

bool ResendPlanner::is_repeatable(const Reading& reading) const {
  return has_bad_quality(reading) ||
         (reading.value.get_type() != Value::Type::kString &&
          model_.model->is_state_sensor(reading.sensor));
}

}  // namespace twinwarp
