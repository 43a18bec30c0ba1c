#include "plant/tracking/gates.h"

#include <algorithm>
#include <vector>

#include "kernel/queued_sequence.h"
#include "plant/definition/sensor_values.h"
#include "plant/estimation/gap_leaders.h"
#include "plant/estimation/observations.h"
#include "plant/flow/jobs.h"
#include "plant/kpi/observed_time.h"
#include "plant/resources/availability.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/discrepancies.h"
#include "plant/tracking/outages.h"
#include "plant/tracking/pacing.h"
#include "plant/tracking/report_rate.h"
#include "plant/tracking/saturation.h"
#include "plant/tracking/sighting_queue.h"
#include "plant/tracking/signals.h"
#include "plant/tracking/sink_output.h"
#include "plant/tracking/splits.h"

namespace twinwarp::plant {
namespace {

// Beyond this many, a passage is written off. The line may stand still while
// the model moves its bodies past a released reader.
constexpr std::size_t kMaxPassageCount = 1024;
constexpr std::size_t kMaxInitialPassageCount = 32;
constexpr std::int64_t kMaxBaselineError = 6;
constexpr std::array kGateKinds = {kCompletionGate, kReaderGate};

GateKind get_gate_kind(const SensorDefinition& sensor) {
  return sensor.kind == SensorKind::kBodyId ? kReaderGate : kCompletionGate;
}

GateRecord& modify_gate(Step& step, GateKind kind) {
  return step.upsert_record<GateRecord>(kind);
}

Duration get_cycle_time(const Step& step) {
  return step.get_parameters().process_time.mean;
}

bool is_awaiting_reading(Step& step) {
  return step.get_core().part_count > 0 &&
         step.get_slot(0).is_awaiting_reading();
}

// Makes the model act on a gate that has closed, or no longer is.
void apply_gate_status(Step& step, GateKind kind) {
  update_observed_time(step);
  notify_gate_dependents(step);
  const bool is_closed = find_closed_gate(step.get_view(), kind);
  if (kind == kReaderGate) {
    if (is_closed) discard_source_part(step);
    return;
  }
  schedule_failure(step);
  if (!is_closed && is_awaiting_reading(step)) {
    Slot& slot = step.modify_slot(0);
    slot.stage = Stage::kInProgress;
    slot.ready_clock = step.get_core().work_clock;
  }
}

void set_gate_status(Step& step, GateKind kind, GateStatus status) {
  const GateStatus previous =
      std::exchange(modify_gate(step, kind).status, status);
  if ((previous == GateStatus::kClosed) != (status == GateStatus::kClosed)) {
    apply_gate_status(step, kind);
    if (kind == kReaderGate && previous == GateStatus::kClosed &&
        status != GateStatus::kContradicted) {
      begin_reader_outage(step);
    }
  }
}

// Returns kMaxTime if the gate cannot time out in its current state.
Time get_deadline(Step& step, GateKind kind) {
  const GateRecord* const gate = find_closed_gate(step.get_view(), kind);
  if (gate == nullptr ||
      (kind == kCompletionGate && !is_awaiting_reading(step))) {
    return kMaxTime;
  }
  const std::optional<Duration> timeout =
      step.find_sensor(gate->sensor)->timeout;
  return timeout ? std::max(gate->reading_time, gate->due_time) + *timeout
                 : kMaxTime;
}

void schedule_timeout(Step& step, GateKind kind) {
  const Time deadline = get_deadline(step, kind);
  if (deadline == kMaxTime) return;
  Time& timer_time = modify_gate(step, kind).timer_time;
  if (timer_time > step.get_time() && timer_time <= deadline) return;
  timer_time = std::max(deadline, step.get_time());
  step.send_message(step.get_index(), timer_time - step.get_time(),
                    {.kind = MessageKind::kTrackingTimer});
}

// The job is long overdue once its reading is two cycles and two samples late.
void await_completion(Step& step) {
  const Duration interval =
      modify_gate(step, kCompletionGate).sampling_interval;
  Slot& slot = step.modify_slot(0);
  slot.stage = Stage::kAwaitingReading;
  slot.ready_clock = step.get_core().work_clock + 1 +
                     2 * std::max(get_cycle_time(step), interval);
}

void discard_count_difference(GateRecord& gate) {
  gate.written_off_count +=
      std::max<std::int64_t>(gate.get_count_difference(), 0);
}

// Whether the first reading of a completion bit is for the current job. If not,
// the model has ended that job already.
bool is_job_half_done(Step& step) {
  return step.get_core().part_count > 0 &&
         step.get_slot(0).stage == Stage::kInProgress &&
         step.get_slot(0).ready_clock - step.get_core().work_clock <=
             get_cycle_time(step) / 2;
}

bool is_resend(const SensorDefinition& sensor, SensorKind kind,
               const Reading& reading) {
  return sensor.kind == kind && reading.sequence >= kFirstResendSequence;
}

// Whether `reading` only ends the bad quality of a reader or a completion bit.
bool is_resent_event(const SensorDefinition& sensor, const GateRecord& gate,
                     const Reading& reading) {
  if (sensor.kind == SensorKind::kCounter ||
      reading.sequence < kFirstResendSequence ||
      gate.status != GateStatus::kBadQuality) {
    return false;
  }
  if (sensor.kind == SensorKind::kBodyId)
    return parse_body_id(reading.value).value_or(gate.last_id) == gate.last_id;
  return gate.has_value && reading.value.get_number() == gate.value;
}

bool has_ended_first_job(Step& step) {
  const Core& core = step.get_core();
  return core.admitted_count > 1 || core.part_count == 0 ||
         step.get_slot(0).stage == Stage::kFinished;
}

Duration measure_time_on_shift(const Step& step, Time start_time) {
  const Parameters parameters = step.get_parameters();
  const Time now = step.get_time();
  if (parameters.calendar == kNoIndex) return now - start_time;
  const Calendar& calendar = step.get_plant().calendars[parameters.calendar];
  Duration time_on_shift = 0;
  for (Time time = start_time; time < now;) {
    const ShiftStatus status =
        calendar.get_shift_status(time, parameters.overtime);
    const Time end_time = std::min(status.valid_until, now);
    if (status.is_on_shift) time_on_shift += end_time - time;
    time = end_time;
  }
  return time_on_shift;
}

// A counter that is updated rarely may have gone on counting in overtime, or
// while polls repeated its value.
CounterSample create_counter_sample(const Step& step, const GateRecord& gate,
                                    double value) {
  const Time now = step.get_time();
  if (!gate.has_value || value >= gate.value) return {value, now};
  const Time change_time = std::min(gate.increase_time, gate.reading_time);
  return {value, now,
          std::min(measure_time_on_shift(step, gate.reading_time) +
                       gate.sampling_interval,
                   now - change_time),
          measure_time_on_shift(step, change_time)};
}

CounterChange interpret_count(Step& step, const SensorDefinition& sensor,
                              double value) {
  const GateRecord gate = modify_gate(step, kCompletionGate);
  const CounterSample sample = create_counter_sample(step, gate, value);
  const Duration interval =
      get_part_interval(step.get_object(), step.get_parameters());
  const double speed_factor =
      step.get_view().copy_record<CounterSpeedRecord>().speed_factor;
  const double next_factor =
      compute_counter_speed(sensor, gate, sample, interval, speed_factor);
  if (next_factor != speed_factor)
    step.upsert_record<CounterSpeedRecord>().speed_factor = next_factor;
  const CounterChange change = interpret_counter(
      sensor, gate, step.get_view().find_record<FormerCountRecord>(), sample,
      interval, speed_factor);
  if (change.is_jump) record_discrepancy(step, Discrepancy::kCounterJump);
  return change;
}

// A resend restores the level of a bit whose job has been reported before.
bool can_report_job(const SensorDefinition& sensor, const Reading& reading) {
  return reading.value.get_number() != 0 &&
         !is_resend(sensor, SensorKind::kCycleComplete, reading);
}

CounterChange interpret_bit(Step& step, const SensorDefinition& sensor,
                            const Reading& reading) {
  const GateRecord gate = modify_gate(step, kCompletionGate);
  const bool is_new =
      can_report_job(sensor, reading) &&
      is_new_completion(sensor, gate, reading, get_cycle_time(step));
  // Each event of a backlog counts, also if the model has ended its job.
  if (is_new && !gate.is_closed() && !is_job_half_done(step) &&
      reading.sequence == kQueuedEventSequence) {
    ++modify_gate(step, kCompletionGate).sensor_count;
    ++modify_gate(step, kCompletionGate).passed_count;
  }
  // A bit cannot tell what happened while the model had taken over.
  if (!gate.is_closed()) return {is_new && is_job_half_done(step), true};
  return {is_new};
}

// The two functions below return the debt to write off, before `increase` is
// counted.

// The model ran freely until the first sample of a rarely sampled counter, so
// the first debts that outlast a sample are errors of that baseline.
std::int64_t detect_baseline_error(const GateRecord& gate,
                                   std::int64_t increase) {
  const std::int64_t count_difference = gate.get_count_difference() - increase;
  const bool is_sparse = increase > 1 || gate.sampling_interval > 0;
  return is_sparse && gate.contradiction_count > 0 && count_difference > 0 &&
                 gate.written_off_count + count_difference <= kMaxBaselineError
             ? count_difference
             : 0;
}

// A sensor that keeps reporting its parts after other gates have forced them
// through is behind those by a constant, for example since it lost a pulse. A
// rare sample is always late, so it must leave a debt. A counter through which
// parts are pushed has a surplus before it instead.
std::int64_t detect_offset(const SensorDefinition& sensor, GateRecord& gate,
                           std::int64_t increase) {
  if (increase == 0) return 0;
  const bool is_sparse = increase > 1 || gate.sampling_interval > 0;
  const bool was_forced = sensor.kind == SensorKind::kCounter
                              ? gate.was_pulled
                              : gate.contradiction_count > 0;
  const bool is_late =
      was_forced && gate.get_count_difference() > (is_sparse ? increase : 0);
  gate.late_increase_count = is_late ? gate.late_increase_count + 1 : 0;
  return gate.late_increase_count >= kLastingDebtCount ? 1 : 0;
}

// Keeps the state before a discontinuity until the next change of the counter,
// which may undo it.
void update_former_count(Step& step, const CounterChange& change,
                         double value) {
  const GateRecord gate = modify_gate(step, kCompletionGate);
  if (!gate.has_value || value == gate.value) return;
  const auto* const former = step.get_view().find_record<FormerCountRecord>();
  if (change.is_restored) {
    modify_gate(step, kCompletionGate).written_off_count -=
        former->count_difference;
  }
  step.erase_all_records<FormerCountRecord>();
  if (!change.is_discontinuous) return;
  step.append_record(FormerCountRecord{
      gate.value, gate.reading_time,
      std::max<std::int64_t>(gate.get_count_difference(), 0)});
}

// Returns the time since which the counter has made `change`.
Time get_change_start_time(Step& step, const CounterChange& change) {
  return change.is_restored
             ? step.get_view().copy_record<FormerCountRecord>().time
             : modify_gate(step, kCompletionGate).increase_time;
}

// Returns whether the reading reports a part.
bool apply_completions(Step& step, const SensorDefinition& sensor,
                       const Reading& reading) {
  const double value = reading.value.get_number();
  const bool is_counter = sensor.kind == SensorKind::kCounter;
  const CounterChange change = is_counter
                                   ? interpret_count(step, sensor, value)
                                   : interpret_bit(step, sensor, reading);
  const auto [increase, is_discontinuous, is_restored, is_jump] = change;
  if (!admit_reported_parts(step, kCompletionGate, increase,
                            get_change_start_time(step, change))) {
    modify_gate(step, kCompletionGate).value = value;
    return false;
  }
  const bool was_reset =
      step.get_view().find_record<FormerCountRecord>() != nullptr &&
      !is_restored;
  if (is_counter) update_former_count(step, change, value);
  if (increase > 0) {
    observe_count(
        step, increase,
        !is_discontinuous && modify_gate(step, kCompletionGate).is_closed());
  }
  GateRecord& gate = modify_gate(step, kCompletionGate);
  const bool is_edge =
      !is_counter && can_report_job(sensor, reading) && gate.value == 0;
  // A part that the model has sent into the wrong branch leaves a debt, until
  // a body takes that branch. So does a pull into a repair branch, until the
  // body returns.
  const std::int64_t offset =
      std::max(step.get_object().section.precedes_ungated_branch
                   ? 0
                   : detect_offset(sensor, gate, increase),
               step.get_object().has_rework_output
                   ? 0
                   : detect_baseline_error(gate, increase));
  gate.written_off_count += offset;
  if (is_discontinuous && !is_counter) discard_count_difference(gate);
  gate.sensor_count += increase;
  if (is_discontinuous) discard_count_difference(gate);
  // The progress of the initial job is a guess, so the counter may yet report
  // it.
  if (is_counter && !gate.has_value &&
      step.get_core().work_clock < get_cycle_time(step) &&
      step.get_object().initial_part_count > 0 && has_ended_first_job(step)) {
    ++gate.passed_count;
  }
  if (increase > 0 && gate.status != GateStatus::kBadQuality && !is_restored) {
    gate.sampling_interval =
        increase > 1 ? step.get_time() - gate.increase_time : 0;
  }
  gate.value = value;
  gate.has_value = true;
  gate.is_value_resent = is_resend(sensor, SensorKind::kCycleComplete, reading);
  gate.is_level |= value == 0;
  if (is_counter) {
    gate.surplus_count = std::max<std::int64_t>(gate.get_count_difference(), 0);
    // A copy, because a new record invalidates `gate`.
    const GateRecord counter = gate;
    if (increase > 0)
      match_adoptions(step,
                      std::min(increase, -counter.get_count_difference()));
    // The first value after an outage is at another phase of the cycle.
    if (increase > 0 && (counter.is_closed() || was_reset))
      send_reference_counts(step, !was_reset && !is_discontinuous);
    if ((!counter.is_closed() || is_restored) &&
        counter.get_count_difference() < -1) {
      const std::int64_t end_count =
          counter.sensor_count + 1 + step.get_object().section.capacity;
      step.upsert_record<OutageRecord>(kCompletionGate).end_count = end_count;
    }
  }
  if (offset > 0) record_discrepancy(step, Discrepancy::kUnconfirmedPassage);
  if (increase > 0 && is_awaiting_reading(step)) await_completion(step);
  return increase > 0 || is_edge;
}

bool is_new_sighting(const SensorDefinition& sensor, const GateRecord& gate,
                     const std::optional<PartId>& id) {
  // An empty register separates two failed reads.
  if (!id) return is_failed_read(gate.last_id);
  return sensor.mode == SignalMode::kEvent || *id != gate.last_id;
}

// Returns whether the reading reports a part.
bool apply_sighting(Step& step, const SensorDefinition& sensor,
                    const Value& value) {
  std::optional<PartId> id = parse_body_id(value);
  GateRecord& gate = modify_gate(step, kReaderGate);
  if (!is_new_sighting(sensor, gate, id)) return false;
  const bool is_first = gate.sensor_count == 0;
  gate.last_id = id.value_or(PartId{});
  if (!id || (id == kFailedReadId && is_first)) return false;
  if (is_failed_read(*id)) id = kFailedReadId;
  if (!add_sighting(step, *id)) return false;
  revoke_unread_job(step, *id);
  observe_gap(step, *id);
  if (is_first) {
    const Duration clock = step.get_core().work_clock;
    step.upsert_record<OutageRecord>(kReaderGate).first_clock = clock;
  }
  // A source's sightings count once they turn out to be new bodies.
  return step.get_object().type != ObjectType::kSource;
}

void erase_passage(Step& step, const PassageRecord* found) {
  const PassageRecord passage = *found;
  step.erase_record(found);
  if (step.get_view().find_record<GateRecord>(kReaderGate) == nullptr) return;
  ++modify_gate(step, kReaderGate).written_off_count;
  if (passage.was_forced != 0) {
    record_discrepancy(step, Discrepancy::kUnconfirmedPassage, passage.id);
    if (!is_real_id(step.get_plant(), passage.id)) withdraw_forced_part(step);
  }
}

// Called before a passage is appended, because a sighting needs the newest one.
void limit_passages(Step& step, std::size_t max_count) {
  const StateView state = step.get_view();
  if (state.count_records<PassageRecord>() < max_count) return;
  const auto* const anonymous = state.search_records<PassageRecord>(
      [&](std::uint32_t, const PassageRecord& passage) {
        return !is_real_id(step.get_plant(), passage.id);
      });
  erase_passage(step, anonymous != nullptr
                          ? anonymous
                          : state.find_record<PassageRecord>());
}

// The sensor of the gate has reported a part.
void count_increase(Step& step, GateKind kind) {
  GateRecord& gate = modify_gate(step, kind);
  gate.increase_time = step.get_time();
  gate.contradiction_count = 0;
  gate.was_pulled = false;
  set_gate_status(step, kind, GateStatus::kClosed);
}

void erase_sightings(Step& step) {
  while (const auto* const found =
             step.get_view().find_record<SightingRecord>()) {
    const SightingRecord sighting = *found;
    step.erase_record(found);
    cancel_reservation(step, sighting);
  }
  step.erase_all_records<SightingPageRecord>();
  step.erase_all_records<PassageRecord>();
  step.erase_all_records<OvertakenRecord>();
}

// Erases what is relative to the counts of one sensor.
void erase_gate_history(Step& step, GateKind kind) {
  const auto has_kind = [&](std::uint32_t key, const auto&) {
    return key == kind;
  };
  step.erase_records<ReportRateRecord>(has_kind);
  step.erase_records<OutageRecord>(has_kind);
  if (kind == kCompletionGate) {
    step.erase_all_records<FormerCountRecord>();
    step.erase_all_records<CounterSpeedRecord>();
    step.erase_all_records<CounterLagRecord>();
    step.erase_all_records<CounterPaceRecord>();
    return;
  }
  // Without a counter, the record with its key has the reader's counts too.
  if (!step.get_object().has_completion_sensor)
    step.erase_all_records<OutageRecord>();
  step.erase_all_records<SequenceRecord>();
  step.erase_all_records<MissedReadRecord>();
  step.erase_all_records<SightedIdRecord>();
  step.erase_all_records<SinkOutputRecord>();
  step.erase_all_records<SightingLagRecord>();
  step.erase_all_records<UnreadJobRecord>();
}

void create_gate(Step& step, GateKind kind) {
  // Model version 5 kept some records of a removed gate.
  erase_gate_history(step, kind);
  const std::size_t passage_count =
      kind == kReaderGate ? step.get_view().count_records<PassageRecord>() : 0;
  step.append_record(
      GateRecord{.passed_count = static_cast<std::int64_t>(passage_count),
                 .increase_time = step.get_time(),
                 .status = GateStatus::kBadQuality},
      kind);
  begin_sink_output(step, passage_count);
  if (kind == kCompletionGate) revoke_reference_counts(step);
}

}  // namespace

bool is_gated_source(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  if (object.type != ObjectType::kSource || !object.has_body_id_sensor ||
      !step.is_live()) {
    return false;
  }
  const auto* const gate = step.get_view().find_record<GateRecord>(kReaderGate);
  return gate == nullptr || gate->is_closed();
}

bool changes_gate(const StateView& state, const SensorDefinition& sensor,
                  const Reading& reading, Duration cycle_time) {
  const auto* const gate = state.find_record<GateRecord>(get_gate_kind(sensor));
  if (gate == nullptr) return true;
  const bool is_bad = reading.value.get_type() == Value::Type::kBadQuality;
  // Of several readers on one object, the first to report is the gate.
  if (gate->sensor != reading.sensor) return !is_bad && !gate->is_closed();
  if (reading.is_outdated_by(gate->reading_time)) return false;
  if (is_bad) return gate->status != GateStatus::kBadQuality;
  // A newer count at the time of the resend would make it a reset.
  if (is_resend(sensor, SensorKind::kCounter, reading) &&
      reading.time == gate->reading_time &&
      reading.value.get_number() < gate->value) {
    return false;
  }
  // A resent 1 undoes only a resent 0. Any other 0 is newer than that 1.
  if (is_resend(sensor, SensorKind::kCycleComplete, reading) &&
      reading.value.get_number() != 0 && !gate->is_value_resent &&
      gate->status != GateStatus::kBadQuality) {
    return false;
  }
  if (sensor.timeout || gate->status == GateStatus::kBadQuality) return true;
  if (sensor.kind == SensorKind::kBodyId) {
    return is_new_sighting(sensor, *gate, parse_body_id(reading.value));
  }
  if (reading.value.get_number() != gate->value) return true;
  if (sensor.kind == SensorKind::kCounter) {
    // The bound on the next increase needs the time of this sample, roughly.
    return reading.time - gate->reading_time > 2 * cycle_time ||
           std::max<std::int64_t>(gate->get_count_difference(), 0) !=
               gate->surplus_count;
  }
  return gate->value != 0 &&
         (sensor.mode == SignalMode::kEvent ||
          (sensor.mode == SignalMode::kAutomatic && !gate->is_level));
}

void apply_gate_reading(Step& step, const SensorDefinition& sensor,
                        const Reading& reading) {
  const GateKind kind = get_gate_kind(sensor);
  step.set_tracking_flag(kIsTracked, true);
  if (step.get_view().find_record<GateRecord>(kind) == nullptr)
    create_gate(step, kind);
  modify_gate(step, kind).sensor = reading.sensor;
  if (reading.value.get_type() == Value::Type::kBadQuality) {
    return set_gate_status(step, kind, GateStatus::kBadQuality);
  }
  const PartId last_id = modify_gate(step, kind).last_id;
  const bool is_restated =
      is_resent_event(sensor, modify_gate(step, kind), reading);
  // Bad quality with the resend's original time may follow again.
  const bool keeps_reading_time =
      is_restated || is_resend(sensor, SensorKind::kCycleComplete, reading) ||
      (is_resend(sensor, SensorKind::kCounter, reading) &&
       modify_gate(step, kind).status == GateStatus::kBadQuality);
  const std::int64_t former_count = modify_gate(step, kind).sensor_count;
  const bool reports_part =
      !is_restated &&
      (kind == kReaderGate ? apply_sighting(step, sensor, reading.value)
                           : apply_completions(step, sensor, reading));
  GateRecord& gate = modify_gate(step, kind);
  if (kind == kCompletionGate || !step.get_object().has_completion_sensor)
    report_sink_supply(step, gate.sensor_count - former_count);
  if (is_restated && kind == kCompletionGate) discard_count_difference(gate);
  if (!keeps_reading_time) gate.reading_time = step.get_time();
  if (reports_part) {
    if (gate.sampling_interval == 0 &&
        (kind == kReaderGate ||
         find_closed_gate(step.get_view(), kReaderGate) == nullptr)) {
      start_pacing(step);
    }
    if (kind == kReaderGate) observe_sighting(step, gate.is_closed());
    report_idle_branch(step, kind);
    count_increase(step, kind);
  } else if (gate.status != GateStatus::kContradicted) {
    set_gate_status(step, kind, GateStatus::kClosed);
  }
  if (kind == kReaderGate) {
    end_reader_outage(step,
                      is_restated || (!is_failed_read(last_id) &&
                                      parse_body_id(reading.value) == last_id));
  }
  schedule_timeout(step, kind);
}

bool accept_completion(Step& step) {
  const GateRecord* const gate =
      find_closed_gate(step.get_view(), kCompletionGate);
  if (gate == nullptr || gate->get_count_difference() < 0) return true;
  if (step.get_slot(0).is_awaiting_reading()) {
    step.modify_slot(0).stage = Stage::kLongOverdue;
    return false;
  }
  step.modify_record(gate).due_time = step.get_time();
  await_completion(step);
  schedule_timeout(step, kCompletionGate);
  return false;
}

void count_completion(Step& step, bool is_pulled) {
  if (!step.get_core().has_tracking_flag(kIsTracked)) return;
  const auto* const found =
      step.get_view().find_record<GateRecord>(kCompletionGate);
  if (found == nullptr) return;
  GateRecord& gate = step.modify_record(found);
  ++gate.passed_count;
  if (!gate.is_closed() || gate.get_count_difference() <= 0) return;
  gate.was_pulled |= is_pulled;
  count_contradiction(step, kCompletionGate);
}

void count_passage(Step& step, PartId id) {
  const StateView state = step.get_view();
  const bool is_forced = find_closed_gate(state, kReaderGate) != nullptr &&
                         state.find_record<SightingRecord>() == nullptr &&
                         !may_lack_passages(step);
  const auto* const gate = state.find_record<GateRecord>(kReaderGate);
  if (gate != nullptr) ++step.modify_record(gate).passed_count;
  limit_passages(step,
                 gate != nullptr ? kMaxPassageCount : kMaxInitialPassageCount);
  step.append_record(PassageRecord{id, is_forced});
  if (!step.get_object().has_completion_sensor &&
      step.get_core().part_count > 0)
    observe_counted_part(step, step.get_core().part_count - 1);
  if (is_forced) count_contradiction(step, kReaderGate);
}

void discard_earlier_passages(Step& step, PartId id) {
  while (step.get_view().find_record<PassageRecord>()->id != id) {
    erase_passage(step, step.get_view().find_record<PassageRecord>());
  }
}

void confirm_passage(Step& step, PartId id) {
  measure_sighting_lag(step, id);
  step.erase_record(step.get_view().find_record_by_id<PassageRecord>(id));
  step.erase_record(step.get_view().find_record<SightingRecord>());
  if (step.get_object().type == ObjectType::kSource &&
      modify_gate(step, kReaderGate).status != GateStatus::kBadQuality) {
    count_increase(step, kReaderGate);
  }
}

void discard_passage(Step& step, PartId id) {
  step.erase_record(step.get_view().find_record_by_id<PassageRecord>(id));
  ++modify_gate(step, kReaderGate).written_off_count;
  record_discrepancy(step, Discrepancy::kUnconfirmedPassage, id);
}

void uncount_passages(Step& step, std::int64_t count) {
  if (step.get_view().find_record<GateRecord>(kReaderGate) == nullptr) return;
  std::vector<PartId> ids;
  step.get_view().visit_records<PassageRecord>(
      [&](std::uint32_t, const PassageRecord& passage) {
        if (!is_real_id(step.get_plant(), passage.id))
          ids.push_back(passage.id);
      });
  modify_gate(step, kReaderGate).passed_count -= count;
  for (; count > 0 && !ids.empty(); --count, ids.pop_back()) {
    step.erase_record(
        step.get_view().find_record_by_id<PassageRecord>(ids.back()));
  }
  modify_gate(step, kReaderGate).written_off_count -= count;
}

void uncount_completions(Step& step, std::int64_t count) {
  const auto* const found =
      step.get_view().find_record<GateRecord>(kCompletionGate);
  if (found == nullptr || count == 0) return;
  GateRecord& gate = step.modify_record(found);
  gate.passed_count -= count;
  // A completion bit, or a counter that was reset, has written them off.
  const std::int64_t written_off_count = std::max<std::int64_t>(
      std::min({count, gate.written_off_count, -gate.get_count_difference()}),
      0);
  gate.written_off_count -= written_off_count;
  gate.surplus_count = std::clamp<std::int64_t>(gate.get_count_difference(), 0,
                                                gate.surplus_count);
  if (const auto* former = step.get_view().find_record<FormerCountRecord>()) {
    step.modify_record(former).count_difference -=
        std::min(former->count_difference, written_off_count);
  }
}

void discard_evidence(Step& step, GateKind kind) {
  --modify_gate(step, kind).written_off_count;
  if (kind == kReaderGate) {
    step.erase_record(step.get_view().find_record<SightingRecord>());
  }
}

void count_contradiction(Step& step, GateKind kind) {
  GateRecord& gate = modify_gate(step, kind);
  if (++gate.contradiction_count < kLastingDebtCount || !gate.is_closed() ||
      step.get_time() - gate.increase_time <= 2 * gate.sampling_interval) {
    return;
  }
  set_gate_status(step, kind, GateStatus::kContradicted);
  record_discrepancy(step, Discrepancy::kLastingDebt);
}

void schedule_gate_timeouts(Step& step) {
  for (const GateKind kind : kGateKinds) schedule_timeout(step, kind);
}

void check_gate_timeouts(Step& step) {
  for (const GateKind kind : kGateKinds) {
    if (get_deadline(step, kind) > step.get_time()) {
      schedule_timeout(step, kind);
      continue;
    }
    if (kind == kCompletionGate) {
      record_discrepancy(step, Discrepancy::kMissingCompletion,
                         step.get_slot(0).part.id);
    }
    set_gate_status(step, kind, GateStatus::kTimedOut);
  }
}

void notify_gate_dependents(Step& step) {
  const StateView state = step.get_view();
  const bool has_completions = find_closed_gate(state, kCompletionGate);
  const bool has_sightings = find_closed_gate(state, kReaderGate);
  const bool has_branch_counts =
      has_completions && step.get_object().is_in_side_branch;
  for (const GateDependent& dependent : step.get_object().gate_dependents) {
    if (dependent.is_reader) continue;
    step.send_message(dependent.object, 0,
                      {.kind = MessageKind::kGateStatus,
                       .flag = dependent.output == kNoIndex
                                   ? has_completions
                                   : has_sightings || has_branch_counts,
                       .link = dependent.output});
  }
}

void update_gate_dependent(Step& step, ObjectIndex gate,
                           const Message& message) {
  const auto* const record = step.get_view().search_records<ClosedGateRecord>(
      [&](ObjectIndex key, const ClosedGateRecord& other) {
        return key == gate && other.output == message.link;
      });
  if (message.flag == (record != nullptr)) return;
  if (message.flag) {
    step.append_record(ClosedGateRecord{message.link}, gate);
  } else {
    step.erase_record(record);
  }
  step.set_tracking_flag(kIsTracked, true);
  if (message.link == kNoIndex) schedule_failure(step);
}

bool has_closed_dependency(const Step& step, std::size_t output) {
  const StateView state = step.get_view();
  return state.get_core().has_tracking_flag(kIsTracked) &&
         state.search_records<ClosedGateRecord>(
             [&](ObjectIndex, const ClosedGateRecord& record) {
               return record.output == output;
             }) != nullptr;
}

void erase_removed_gates(Step& step) {
  for (const GateKind kind : kGateKinds) {
    const auto* const gate = step.get_view().find_record<GateRecord>(kind);
    if (gate == nullptr || step.find_sensor(gate->sensor) != nullptr) continue;
    step.erase_record(gate);
    if (kind == kReaderGate) erase_sightings(step);
    erase_gate_history(step, kind);
    apply_gate_status(step, kind);
  }
}

void end_tracking(Step& step) {
  if (is_awaiting_reading(step)) {
    Slot& slot = step.modify_slot(0);
    const bool is_down = step.get_core().activity == Activity::kDown;
    slot.stage = Stage::kInProgress;
    slot.ready_clock = step.get_core().work_clock;
    if (is_down && !step.get_core().has_condition(kStopped)) {
      begin_failure(step);
    }
  }
  // A forecast counts the jobs of the plant, not those that the twin still
  // owes.
  for (std::size_t output = 0; output < step.get_core().output_count;
       ++output) {
    if (const auto* jobs =
            step.get_view().find_record<WithdrawnJobsRecord>(output)) {
      const std::int64_t departed = count_departures(step.get_view(), output);
      step.modify_record(jobs).count =
          static_cast<std::int64_t>(step.get_output(output).sent_count) -
          departed;
    }
  }
  erase_split_records(step);
  step.erase_all_records<RecallRecord>();
  step.erase_all_records<SinkOutputRecord>();
  step.erase_all_records<SightingLagRecord>();
  step.erase_all_records<UnreadJobRecord>();
  step.erase_all_records<CounterPaceRecord>();
  step.erase_all_records<OutageRecord>();
  step.erase_all_records<GateRecord>();
  step.erase_all_records<CounterLagRecord>();
  step.erase_all_records<SightingRecord>();
  step.erase_all_records<SightingPageRecord>();
  step.erase_all_records<PassageRecord>();
  step.erase_all_records<OvertakenRecord>();
  step.erase_all_records<SightedIdRecord>();
  step.erase_all_records<ClosedGateRecord>();
  step.erase_all_records<LevelRecord>();
  step.erase_all_records<LevelBiasRecord>();
  step.erase_all_records<LevelMismatchRecord>();
  step.erase_all_records<MissingPartsRecord>();
  step.erase_all_records<ComponentDebtRecord>();
  step.erase_all_records<VerdictRecord>();
  step.erase_all_records<VerdictTimingRecord>();
  step.set_tracking_flag(kIsTracked, false);
  step.set_tracking_flag(kIsLocked, false);
}

}  // namespace twinwarp::plant
