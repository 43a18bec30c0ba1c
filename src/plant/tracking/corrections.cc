#include "plant/tracking/corrections.h"

#include <algorithm>

#include "plant/definition/sensor_values.h"
#include "plant/estimation/observations.h"
#include "plant/flow/jobs.h"
#include "plant/kpi/observed_time.h"
#include "plant/resources/availability.h"
#include "plant/resources/failure_times.h"
#include "plant/resources/loans.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/signals.h"

namespace twinwarp::plant {
namespace {

bool is_status_sensor(SensorKind kind) { return kind <= SensorKind::kRunning; }

// Bounds the effect of a polled verdict that is taken for events.
constexpr std::uint16_t kMaxPendingVerdictCount = 16;

// Returns whether `verdict` is for another inspection than the last reading.
bool update_verdict_record(Step& step, const SensorDefinition& sensor,
                           const Reading& reading, Verdict verdict) {
  const Duration cycle_time = step.get_parameters().process_time.mean;
  auto& record = step.upsert_record<VerdictRecord>();
  const Time last_time = std::exchange(record.reading_time, step.get_time());
  const Verdict previous = std::exchange(record.last_verdict, verdict);
  const Verdict last_reported =
      previous == Verdict::kNone ? record.interrupted_failure : previous;
  record.interrupted_failure =
      verdict == Verdict::kNone && last_reported != Verdict::kPass
          ? last_reported
          : Verdict::kNone;
  if (verdict == Verdict::kNone) return false;
  if (verdict != last_reported) return true;
  if (verdict == previous)
    record.is_level |= is_repeated_sample(reading, last_time, cycle_time);
  return sensor.mode == SignalMode::kEvent ||
         (sensor.mode == SignalMode::kAutomatic && !record.is_level);
}

// Ends the wait for a verdict, and measures its delay if the job that has ended
// is nearer than the next.
void update_verdict_timing(Step& step) {
  const auto* const found = step.get_view().find_record<VerdictTimingRecord>();
  if (found == nullptr) return;
  const Duration delay = step.get_time() - found->job_end_time;
  const bool is_late = delay < step.get_parameters().process_time.mean / 2 &&
                       (delay <= step.get_plant().clock_tolerance ||
                        step.get_core().part_count == 0 ||
                        step.get_slot(0).stage == Stage::kFinished);
  step.modify_record(found) = {.job_end_time = found->job_end_time,
                               .delay = is_late ? delay : 0};
}

void apply_verdict(Step& step, const SensorDefinition& sensor,
                   const Reading& reading) {
  // kNone for bad quality.
  const Verdict verdict = parse_verdict(reading.value);
  step.set_tracking_flag(kIsTracked, true);
  const Verdict previous =
      step.get_view().copy_record<VerdictRecord>().last_verdict;
  const bool was_sampling = previous == Verdict::kNone;
  if (!update_verdict_record(step, sensor, reading, verdict)) return;
  observe_verdict(step, verdict, previous);
  update_verdict_timing(step);
  // A gate in the repair branch has not taken the part of the last verdict, so
  // it has got that body in another way.
  const bool ends_rework =
      verdict == Verdict::kPass &&
      has_closed_dependency(step, step.get_object().count_regular_outputs());
  if (step.get_core().part_count > 0 &&
      step.get_slot(0).stage == Stage::kFinished &&
      (was_sampling || ends_rework ||
       step.get_slot(0).verdict == Verdict::kPass)) {
    return set_verdict(step, verdict);
  }
  if (verdict == Verdict::kPass) return;
  auto& record = step.upsert_record<VerdictRecord>();
  std::uint16_t& count =
      verdict == Verdict::kScrap ? record.scrap_count : record.rework_count;
  if (count < kMaxPendingVerdictCount) ++count;
}

// A `fault` or `running` sensor that reports only changes sends nothing when
// its source returns. If the gate of `reading` returns, such a sensor is again
// one that has yet to report.
void end_fault_signal_outages(Step& step, const Reading& reading) {
  const auto* const gate = step.get_view().search_records<GateRecord>(
      [&](auto, const GateRecord& record) {
        return record.sensor == reading.sensor;
      });
  if (gate == nullptr || gate->status != GateStatus::kBadQuality ||
      reading.value.get_type() == Value::Type::kBadQuality)
    return;
  step.erase_records<FaultSignalRecord>(
      [](SensorIndex, const FaultSignalRecord& signal) {
        return signal.is_outage != 0;
      });
}

}  // namespace

bool has_effect(const PlantModel& model, const Reading& reading,
                const EventContext& context) {
  const StateView state(context);
  const CurrentObject object(model.get_definition(), context.get_object(),
                             state);
  const SensorDefinition* const found = object.find_sensor(reading.sensor);
  if (found == nullptr || !is_valid_value(found->kind, reading.value)) {
    return false;
  }
  const SensorDefinition& sensor = *found;
  if (is_gate(sensor.kind)) {
    return model.get_mode() == Mode::kLive &&
           changes_gate(state, sensor, reading,
                        get_current_parameters(object.get_definition(), state)
                            .process_time.mean);
  }
  const bool is_good = reading.value.get_type() != Value::Type::kBadQuality;
  if (reports_faults(sensor.kind) && model.get_mode() == Mode::kLive) {
    const auto* const signal =
        state.find_record<FaultSignalRecord>(reading.sensor);
    if (signal == nullptr || (signal->is_good != 0) != is_good ||
        signal->is_outage != 0)
      return true;
  }
  if (!is_good) {
    return (sensor.kind == SensorKind::kVerdict &&
            !reading.is_outdated_by(
                state.copy_record<VerdictRecord>().reading_time)) ||
           sensor.kind == SensorKind::kCount;
  }
  if (!is_status_sensor(sensor.kind)) return true;
  const bool was_active =
      state.get_core().has_condition(kHasActiveSensor) &&
      state.find_record<ActiveSensorRecord>(reading.sensor) != nullptr;
  return was_active != sensor.is_active_value(reading.value.get_number());
}

bool apply_reading(Step& step, const Reading& reading) {
  const SensorDefinition& sensor = *step.find_sensor(reading.sensor);
  const Value& value = reading.value;
  switch (sensor.kind) {
    case SensorKind::kAnalog:
    case SensorKind::kFault:
    case SensorKind::kRunning:
      if (value.get_type() != Value::Type::kBadQuality) {
        set_sensor_active(step, reading.sensor,
                          sensor.is_active_value(value.get_number()));
      }
      if (reports_faults(sensor.kind) && step.is_live())
        observe_fault(step, reading);
      update_observed_time(step);
      break;
    case SensorKind::kCycleComplete:
    case SensorKind::kCounter:
    case SensorKind::kBodyId:
      end_fault_signal_outages(step, reading);
      apply_gate_reading(step, sensor, reading);
      if (step.get_object().type != ObjectType::kInspection) break;
      // A verdict with the same timestamp is for the job that ends.
      step.send_message(step.get_index(), 0,
                        {.kind = MessageKind::kTrackingTimer});
      return false;
    case SensorKind::kPresence:
    case SensorKind::kCount:
      apply_occupancy(step, reading.sensor, value);
      break;
    case SensorKind::kVerdict:
      apply_verdict(step, sensor, reading);
      update_observed_time(step);
      break;
    case SensorKind::kAgvPosition:
      forward_position(step, sensor.vehicle, value.get_number());
  }
  return true;
}

void await_verdict(Step& step) {
  if (!step.get_core().has_tracking_flag(kIsTracked)) return;
  observe_inspection(step);
  const StateView state = step.get_view();
  // Without a gate, the wait would lower the output.
  if (find_closed_gate(state, kCompletionGate) == nullptr &&
      find_closed_gate(state, kReaderGate) == nullptr) {
    return;
  }
  const auto record = state.copy_record<VerdictRecord>();
  const Time now = step.get_time();
  auto& timing = step.upsert_record<VerdictTimingRecord>();
  const Time previous_time = std::exchange(timing.job_end_time, now);
  timing.deadline = kMinTime;
  if (record.last_verdict == Verdict::kNone ||
      record.reading_time > previous_time + timing.delay)
    return;
  timing.deadline = now + timing.delay + step.get_plant().clock_tolerance;
  step.send_message(step.get_index(), timing.deadline - now,
                    {.kind = MessageKind::kTrackingTimer});
}

bool is_awaiting_verdict(const Step& step) {
  return step.get_view().copy_record<VerdictTimingRecord>().deadline >
         step.get_time();
}

void consume_rework_report(Step& step) {
  const auto* const record = step.get_view().find_record<VerdictRecord>();
  if (record != nullptr && record->rework_count > 0)
    --step.modify_record(record).rework_count;
}

Verdict take_reported_verdict(Step& step) {
  const auto* const record = step.get_view().find_record<VerdictRecord>();
  if (record == nullptr) return Verdict::kNone;
  if (record->scrap_count > 0) {
    --step.modify_record(record).scrap_count;
    return Verdict::kScrap;
  }
  if (record->rework_count > 0) {
    --step.modify_record(record).rework_count;
    return Verdict::kRework;
  }
  return record->last_verdict == Verdict::kNone ? Verdict::kNone
                                                : Verdict::kPass;
}

}  // namespace twinwarp::plant
