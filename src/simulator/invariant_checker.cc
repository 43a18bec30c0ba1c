#include "simulator/invariant_checker.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "ingest/gate_sources.h"
#include "simulator/sequential_replay.h"

namespace twinwarp::simulator {
namespace {

bool is_acknowledgement(Admission admission) {
  return admission == Admission::kAccepted ||
         admission == Admission::kDuplicate;
}

// `applied` is the reading with the same identity in committed history.
bool is_outcome_consistent(Admission admission, const Value& value,
                           const Reading* applied) {
  if (is_acknowledgement(admission)) {
    return applied != nullptr && applied->value == value;
  }
  if (admission == Admission::kConflict) {
    return applied != nullptr && applied->value != value;
  }
  // A reading that was too far ahead may be accepted later.
  return admission != Admission::kTooLate || applied == nullptr;
}

bool is_outage_logged(const TestModel& model, SensorIndex sensor) {
  const auto logs_outage = [sensor](const PartitionedModel& revision) {
    return revision.model->has_sensor(sensor) &&
           revision.model->is_outage_logged(sensor);
  };
  return logs_outage(model.partitioned) ||
         std::ranges::any_of(model.revisions, logs_outage);
}

}  // namespace

std::string format_reading(const Reading& reading) {
  return fmt::format("(time={} sensor={} sequence={} hash={:04x})",
                     format_offset(reading.time), reading.sensor,
                     reading.sequence, hash_reading(reading) & 0xffffU);
}

std::string_view get_admission_name(Admission admission) {
  constexpr std::array kNames = {"accepted",      "duplicate", "too_late",
                                 "too_far_ahead", "conflict",  "expired"};
  return kNames.at(static_cast<std::size_t>(admission));
}

InvariantChecker::Invocation InvariantChecker::begin_invocation(
    NodeIndex node) const {
  const auto entry = write_commit_points_.find(node);
  return {node, environment_.get_time(), commit_point_,
          entry == write_commit_points_.end() ? kMinTime : entry->second};
}

void InvariantChecker::record_committed_time(NodeIndex node, Time time) {
  const Time limit = environment_.get_time() + get_clock_error() -
                     parameters_.settings.lateness();
  if (time > std::max(limit, kSimulationStart)) {
    throw Violation(
        "P4: node {} reports commit_point={}, after wall-clock minus lateness",
        node, format_offset(time));
  }
  if (time <= commit_point_) return;
  commit_point_ = time;
  commit_observer_();
}

void InvariantChecker::record_commit_point(const Invocation& invocation,
                                           Time time) {
  if (time < invocation.commit_point) {
    throw Violation(
        "P4: node {} returned commit_point={}, but {} was reported before the "
        "request at {}",
        invocation.node, format_offset(time),
        format_offset(invocation.commit_point), format_offset(invocation.time));
  }
  record_committed_time(invocation.node, time);
}

void InvariantChecker::record_submission(const IngestBatch& batch) {
  resends_.record_submission(batch);
  for (const Reading& reading : batch.readings) {
    std::vector<Value>& values =
        readings_[reading.get_identity()].submitted_values;
    if (std::count(values.begin(), values.end(), reading.value) == 0) {
      values.push_back(reading.value);
    }
  }
}

void InvariantChecker::record_admissions(const Invocation& invocation,
                                         const IngestBatch& batch,
                                         const IngestResult& result,
                                         Time held_since) {
  if (result.admissions.size() != batch.readings.size()) {
    throw Violation("P2: node {} returned {} admissions for {} readings",
                    invocation.node, result.admissions.size(),
                    batch.readings.size());
  }
  if (result.commit_point < invocation.write_commit_point) {
    throw Violation(
        "P4: node {} answered a write with commit_point={}, and an earlier one "
        "with {}",
        invocation.node, format_offset(result.commit_point),
        format_offset(invocation.write_commit_point));
  }
  // The order of write responses holds only within one machine at a time.
  if (!invocation.is_former_machine) {
    Time& write_commit_point = write_commit_points_[invocation.node];
    write_commit_point = std::max(write_commit_point, result.commit_point);
  }
  record_committed_time(invocation.node, result.commit_point);
  resends_.record_result(batch, result);
  for (std::size_t index = 0; index < batch.readings.size(); ++index) {
    const Reading& reading = batch.readings[index];
    Admission admission = result.admissions[index];
    check_admission(invocation, reading, admission, held_since);
    if (admission == Admission::kTooLate &&
        reading.time > std::max(result.commit_point, kSimulationStart)) {
      throw Violation("P2: node {} refused {} as too_late at commit_point={}",
                      invocation.node, format_reading(reading),
                      format_offset(result.commit_point));
    }
    std::vector<Outcome>& outcomes = readings_[reading.get_identity()].outcomes;
    if (admission == Admission::kExpired && reading.time > kSimulationStart) {
      record_expired_time(invocation.node, reading.time);
      // The hold has kept the time open until the reading was stored, unless
      // it broke its watermark and was refused: history must then lack it.
      const bool was_refused = reading.sequence == 0 &&
                               std::ranges::count(outcomes, Admission::kTooLate,
                                                  &Outcome::admission) > 0;
      // Another writer may have stored a different value first.
      const bool has_conflict =
          std::ranges::any_of(outcomes, [&](const Outcome& outcome) {
            return outcome.admission == Admission::kConflict &&
                   outcome.value == reading.value;
          });
      if (reading.time > held_since && !was_refused)
        admission = has_conflict ? Admission::kConflict : Admission::kDuplicate;
    }
    outcomes.push_back(
        {reading.value, admission, invocation.node, environment_.get_time()});
  }
}

void InvariantChecker::check_admission(const Invocation& invocation,
                                       const Reading& reading,
                                       Admission admission,
                                       Time held_since) const {
  const auto require = [&](bool condition, std::string_view reason) {
    if (condition) return;
    throw Violation("P2: node {} answered {} for {}, sent at {}, although {}",
                    invocation.node, get_admission_name(admission),
                    format_reading(reading), format_offset(invocation.time),
                    reason);
  };
  const Duration max_ahead = parameters_.settings.max_ahead();
  const std::vector<Outcome>& outcomes =
      readings_.at(reading.get_identity()).outcomes;
  switch (admission) {
    case Admission::kAccepted:
      require(reading.time > invocation.commit_point,
              "its time was already committed");
      require(std::none_of(outcomes.begin(), outcomes.end(),
                           [&](const Outcome& outcome) {
                             return is_acknowledgement(outcome.admission) &&
                                    outcome.reply_time < invocation.time;
                           }),
              "it was already acknowledged");
      break;
    case Admission::kTooLate:
      require(reading.time <= held_since || reading.sequence == 0,
              "its source holds the commit point");
      break;
    case Admission::kTooFarAhead:
      require(
          reading.time > invocation.time + max_ahead / 2 - get_clock_error(),
          "it is well within max_ahead");
      break;
    case Admission::kExpired:
      require(parameters_.has_retention() || reading.time <= kSimulationStart,
              "history is kept forever");
      break;
    default:
      break;
  }
}

void InvariantChecker::record_expired_time(NodeIndex node, Time time) {
  record_committed_time(node, time + parameters_.settings.retention() + 1);
}

void InvariantChecker::record_query(
    const Invocation& invocation, const HistoryQuery& query,
    const absl::StatusOr<HistoryResult>& result) {
  if (!result.ok()) {
    if (absl::IsOutOfRange(result.status()) && parameters_.has_retention()) {
      return record_expired_time(invocation.node, query.from);
    }
    if (absl::IsUnavailable(result.status()) ||
        (absl::IsFailedPrecondition(result.status()) &&
         query.to > invocation.commit_point)) {
      return;
    }
    throw Violation("P1: node {} failed a query at {} with commit_point={}: {}",
                    invocation.node, format_offset(query.to),
                    format_offset(invocation.commit_point),
                    result.status().ToString());
  }
  record_committed_time(invocation.node, query.to);
  HistoryQuery complete_query = query;
  if (query.lps.empty()) {
    complete_query.lps.resize(model_.partitioned.lp_count);
    std::iota(complete_query.lps.begin(), complete_query.lps.end(), 0);
  }
  if (query.function == kReadingsFunction) {
    reading_answers_.push_back(
        {invocation.node, complete_query, decode_records<Reading>(*result)});
    return;
  }
  const auto summaries = decode_records<LpSummary>(*result);
  std::int64_t part_balance = 0;
  for (const LpSummary& summary : summaries) {
    part_balance += summary.part_balance;
  }
  if (query.lps.empty() && part_balance != 0) {
    throw Violation("P5: node {} returned part_balance={} at {}",
                    invocation.node, part_balance, format_offset(query.to));
  }
  summary_answers_.emplace(
      query.to, Answer<LpSummary>{invocation.node, complete_query, summaries});
}

void InvariantChecker::record_switches(NodeIndex node,
                                       const VersionSwitches& switches) {
  const auto [known, reported] = std::ranges::mismatch(
      switches_, switches, google::protobuf::util::MessageDifferencer::Equals);
  if (known == switches_.end()) {
    switches_ = switches;
  } else if (reported != switches.end()) {
    throw Violation("node {} has the switch {{{}}}, and another node {{{}}}",
                    node, reported->ShortDebugString(),
                    known->ShortDebugString());
  }
}

void InvariantChecker::verify_history(std::vector<Reading> readings,
                                      Time end_time) const {
  ReadingSet history;
  for (const Reading& reading : readings) {
    if (!history.insert(reading).second) {
      throw Violation("P2: history has {} twice", format_reading(reading));
    }
    if (!model_.has_sensor(switches_, reading)) {
      throw Violation("P2: history has {}, whose sensor does not exist then",
                      format_reading(reading));
    }
    if (reading.value.is_resent()) continue;
    // The record of a lost hold.
    if (is_outage_reading(reading) &&
        is_outage_logged(model_, reading.sensor)) {
      continue;
    }
    const auto record = readings_.find(reading.get_identity());
    if (record == readings_.end() ||
        std::count(record->second.submitted_values.begin(),
                   record->second.submitted_values.end(), reading.value) == 0) {
      throw Violation("P2: history has {}, which no client sent",
                      format_reading(reading));
    }
  }
  resends_.verify_history(history, switches_);
  verify_outcomes(history);
  verify_reading_answers(history, end_time);
  verify_summary_answers(history, end_time);
}

void InvariantChecker::verify_outcomes(const ReadingSet& history) const {
  for (const auto& [identity, record] : readings_) {
    Reading reading;
    std::tie(reading.time, reading.sensor, reading.sequence) = identity;
    const auto entry = history.find(reading);
    const Reading* const applied = entry == history.end() ? nullptr : &*entry;
    for (const Outcome& outcome : record.outcomes) {
      if (is_outcome_consistent(outcome.admission, outcome.value, applied)) {
        continue;
      }
      reading.value = outcome.value;
      throw Violation(
          "P2: node {} answered {} at {} for {} of LP {}, but history has {}",
          outcome.node, get_admission_name(outcome.admission),
          format_offset(outcome.reply_time), format_reading(reading),
          model_.get_last_revision().get_sensor_lp(reading.sensor),
          applied == nullptr ? "no such reading" : format_reading(*applied));
    }
  }
}

void InvariantChecker::verify_reading_answers(const ReadingSet& history,
                                              Time end_time) const {
  for (const Answer<Reading>& answer : reading_answers_) {
    const HistoryQuery& query = answer.query;
    if (query.to > end_time) continue;
    std::vector<Reading> expected;
    for (const LpIndex lp : query.lps) {
      std::copy_if(find_reading_after(history, query.from),
                   find_reading_after(history, query.to),
                   std::back_inserter(expected), [&](const Reading& reading) {
                     return model_.get_last_revision().get_sensor_lp(
                                reading.sensor) == lp;
                   });
    }
    if (answer.records != expected) {
      const auto first = std::ranges::mismatch(answer.records, expected).in1;
      throw Violation(
          "P1: node {} returned {} readings in ({}, {}], which differ from the "
          "{} in the final history at {}",
          answer.node, answer.records.size(), format_offset(query.from),
          format_offset(query.to), expected.size(),
          first != answer.records.end() ? format_reading(*first) : "the end");
    }
  }
}

void InvariantChecker::verify_summary_answers(const ReadingSet& history,
                                              Time end_time) const {
  SequentialReplay replay(model_, switches_, history);
  for (const auto& [time, answer] : summary_answers_) {
    if (time > end_time) break;
    const std::vector<LpIndex>& lps = answer.query.lps;
    if (answer.records.size() != lps.size()) {
      throw Violation("P3: node {} returned {} states for {} LPs at {}",
                      answer.node, answer.records.size(), lps.size(),
                      format_offset(time));
    }
    const std::vector<LpState> states = replay.compute_lp_states(time);
    for (std::size_t index = 0; index < lps.size(); ++index) {
      if (answer.records[index] != summarize_lp(states[lps[index]], model_)) {
        throw Violation(
            "P3: node {} returned a state of LP {} at {} that differs from "
            "sequential replay",
            answer.node, lps[index], format_offset(time));
      }
    }
  }
}

}  // namespace twinwarp::simulator
