#include "plant/resources/availability.h"

#include <algorithm>

#include "plant/resources/crews.h"
#include "plant/resources/failure_times.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// A slowed object needs this many times as long for its work.
constexpr Duration kSlowdownFactor = 2;

ActivityPrediction get_stoppage_prediction(const Step& step) {
  const auto stoppage = step.get_view().copy_record<StoppageRecord>();
  // The crew learns of the end of a repair even during a planned stop.
  const Time end =
      has_repair_crew(step) && stoppage.repair_time > step.get_time()
          ? stoppage.repair_time
          : std::max(stoppage.stop_until, stoppage.repair_time);
  return {step.get_view().get_core().has_condition(kOffShift)
              ? Activity::kOffShift
              : Activity::kDown,
          end > step.get_time() ? end - step.get_time() : kMaxTime};
}

ActivityPrediction get_job_prediction(const AnyStep auto& step) {
  const StateView state = step.get_view();
  const Core& core = state.get_core();
  const Slot& slot = step.get_slot(0);
  if (slot.stage == Stage::kFinished) return {Activity::kBlocked};
  if (slot.stage == Stage::kLongOverdue) return {Activity::kDown};
  if (slot.stage == Stage::kWaiting) return {Activity::kStarved};

  ActivityPrediction prediction = {Activity::kWorking,
                                   slot.ready_clock - core.work_clock};
  if (step.kHasSpecialRules && step.get_object().has_changeover) {
    const Duration setup_time =
        state.copy_record<SetupRecord>().end_clock - core.work_clock;
    if (setup_time > 0) {
      prediction = {Activity::kSetup, std::min(setup_time, prediction.delay)};
    }
  }
  if (step.has_condition(kSlowed)) prediction.delay *= kSlowdownFactor;
  return prediction;
}

ActivityPrediction get_prediction(const AnyStep auto& step) {
  const StateView state = step.get_view();
  const Core& core = state.get_core();
  if (step.has_condition(kStopped)) return get_stoppage_prediction(step);
  if (step.has_condition(kOffShift)) return {Activity::kOffShift};
  if (core.part_count > 0) return get_job_prediction(step);
  if (!step.kHasSpecialRules) return {Activity::kStarved};
  const ObjectDefinition& object = step.get_object();
  if (object.is_device() && !core.has_condition(kIsRemoved)) {
    return {get_device_activity(
        state.copy_record<StationActivityRecord>().activity)};
  }
  const bool is_working =
      is_pool(object.type) && state.copy_record<LoanRecord>().count > 0;
  return {is_working ? Activity::kWorking : Activity::kStarved};
}

// Whether Core::work_until_failure elapses. A device's does so also while its
// station waits.
bool is_exposed_to_failure(AnyStep auto& step) {
  const Core& core = step.get_core();
  return core.activity == Activity::kWorking ||
         (step.kHasSpecialRules && step.get_object().is_device() &&
          core.is_running() && !core.has_condition(kIsRemoved));
}

Condition get_sensor_condition(const SensorDefinition& sensor) {
  if (sensor.effect == AlarmEffect::kSlow) return kSlowed;
  return sensor.effect == AlarmEffect::kRework ? kMarksRework : kStopped;
}

}  // namespace

Duration compute_work_progress(const Core& core, Duration elapsed) {
  if (!core.is_running()) return 0;
  return core.has_condition(kSlowed) ? elapsed / kSlowdownFactor : elapsed;
}

void advance_clocks(AnyStep auto& step) {
  Core& core = step.get_core();
  const Duration elapsed = step.get_time() - core.updated_at;
  if (elapsed == 0) return;
  core.accumulate_until(step.get_time());
  const bool is_working = core.activity == Activity::kWorking;
  if (core.work_until_failure != kMaxTime && is_exposed_to_failure(step)) {
    core.work_until_failure -= elapsed;
  }
  const Duration progress =
      step.kIsGeneral ? compute_work_progress(core, elapsed) : elapsed;
  core.work_clock += progress;
  if (is_working && step.has_condition(kSlowed)) {
    step.template upsert_record<StoppageRecord>().lost_time +=
        elapsed - progress;
  }
}

void update_activity_and_timer(AnyStep auto& step) {
  ActivityPrediction prediction = get_prediction(step);
  if (step.is_tracked()) [[unlikely]] {
    prediction = revise_prediction(step, prediction);
    if (step.get_core().has_tracking_flag(kIsInLine)) report_line_status(step);
  }
  Core& core = step.get_core();
  const Activity previous = std::exchange(core.activity, prediction.activity);
  if (step.kHasSpecialRules && step.get_object().has_devices &&
      previous != core.activity &&
      (step.is_live() || step.get_object().has_remote_devices))
    notify_devices(step);
  if (is_exposed_to_failure(step)) {
    prediction.delay = std::min(prediction.delay, core.work_until_failure);
  }
  // A timer that is too early only causes another look, so a job that is
  // delayed again and again still has one pending event.
  if (prediction.delay == kMaxTime ||
      step.get_time() + prediction.delay >= core.timer_time) {
    return;
  }
  core.timer_time = step.get_time() + prediction.delay;
  step.send_message(step.get_index(), prediction.delay,
                    {.kind = MessageKind::kTimer});
}

void notify_devices(Step& step) {
  for (const ObjectIndex device : step.get_object().devices) {
    step.send_message(
        device, 0,
        {.kind = MessageKind::kStationActivity,
         .number = static_cast<std::uint32_t>(step.get_core().activity)});
  }
}

void report_device_alarms(Step& step, unsigned former_conditions) {
  const unsigned alarms = step.get_core().conditions & kAlarmConditions;
  if (step.get_object().is_device() &&
      alarms != (former_conditions & kAlarmConditions)) {
    step.send_message(step.get_object().station, 0,
                      {.kind = MessageKind::kDeviceAlarm, .number = alarms});
  }
}

void update_conditions(Step& step) {
  const StateView state = step.get_view();
  Core& core = step.get_core();
  const bool was_stopped = core.has_condition(kStopped);
  const unsigned former_conditions = core.conditions;
  core.conditions &= ~(kStopped | kSlowed | kMarksRework | kHasActiveSensor);
  state.visit_records<ActiveSensorRecord>(
      [&](SensorIndex sensor, const ActiveSensorRecord&) {
        core.conditions |=
            kHasActiveSensor | get_sensor_condition(*step.find_sensor(sensor));
      });
  state.visit_records<DeviceAlarmRecord>(
      [&](ObjectIndex, const DeviceAlarmRecord& alarm) {
        if (!core.has_condition(kIsRemoved))
          core.conditions |= alarm.conditions;
      });
  report_device_alarms(step, former_conditions);
  const auto stoppage = state.copy_record<StoppageRecord>();
  if (std::max(stoppage.stop_until, stoppage.repair_time) > step.get_time() ||
      (stoppage.stopped_device_count > 0 && !core.has_condition(kIsRemoved))) {
    core.conditions |= kStopped;
  }
  if (core.has_condition(kMarksRework)) {
    for (std::uint32_t position = 0; position < core.part_count; ++position) {
      step.modify_slot(position).part.needs_rework = true;
    }
  }
  if (step.get_object().is_device() &&
      was_stopped != core.has_condition(kStopped)) {
    step.send_message(
        step.get_object().station, 0,
        {.kind = MessageKind::kDeviceStatus, .flag = !was_stopped});
  }
  if (has_repair_crew(step)) update_repair(step);
}

void update_shift(Step& step) {
  const Parameters& parameters = step.get_parameters();
  const Time now = step.get_time();
  const ShiftStatus status =
      parameters.calendar == kNoIndex
          ? ShiftStatus{}
          : step.get_plant().calendars[parameters.calendar].get_shift_status(
                now, parameters.overtime);
  step.set_condition(kOffShift, !status.is_on_shift);
  if (status.valid_until == kMaxTime) return;
  Time& timer_time = step.upsert_record<ShiftRecord>().timer_time;
  if (timer_time > now && timer_time <= status.valid_until) return;
  timer_time = status.valid_until;
  step.send_message(step.get_index(), status.valid_until - now,
                    {.kind = MessageKind::kShiftTimer});
}

void schedule_failure(Step& step) {
  const Distribution& mtbf = step.get_parameters().mtbf;
  const bool is_reported =
      step.is_live() &&
      (step.get_object().has_fault_sensor ||
       find_closed_gate(step.get_view(), kCompletionGate) != nullptr ||
       has_closed_dependency(step, kNoIndex));
  if (mtbf.mean == 0 || is_reported) return cancel_failure(step);
  const Duration work_time = draw_time_to_failure(step);
  step.get_core().work_until_failure = work_time;
}

void begin_failure(Step& step) {
  // A forecast continues the failure for which a gate has fallen silent.
  const GateRecord* const gate =
      find_closed_gate(step.get_view(), kCompletionGate);
  const Duration repair_time = draw_repair_time(
      step, gate != nullptr ? gate->due_time : step.get_time());
  reset_failure_age(step);
  step.upsert_record<StoppageRecord>().repair_time =
      step.get_time() + repair_time;
  schedule_failure(step);
  update_conditions(step);
}

void end_sampled_failure(Step& step) {
  const auto* const stoppage = step.get_view().find_record<StoppageRecord>();
  if (stoppage == nullptr || stoppage->repair_time <= step.get_time()) return;
  step.modify_record(stoppage).repair_time = step.get_time();
  update_conditions(step);
}

void set_sensor_active(Step& step, SensorIndex sensor, bool is_active) {
  if (find_reported_failure(step)) reset_failure_age(step);
  const auto* const record =
      step.get_view().find_record<ActiveSensorRecord>(sensor);
  if (is_active && record == nullptr) {
    step.append_record(ActiveSensorRecord{step.get_time()}, sensor);
  } else if (!is_active && record != nullptr) {
    const bool was_reported = find_reported_failure(step).has_value();
    step.erase_record(record);
    // The sensor overrides a remaining_repair_time.
    if (step.is_live() && has_repair_crew(step) && was_reported &&
        !find_reported_failure(step))
      end_sampled_failure(step);
  }
  update_conditions(step);
}

void schedule_sensors_clear(Step& step) {
  if (!step.has_condition(kHasActiveSensor)) return;
  // An object that pauses or waits needs no repair.
  if (step.get_core().activity != Activity::kDown &&
      is_only_not_running(step)) {
    return clear_sensors(step);
  }
  const std::optional<Time> failure_time = find_reported_failure(step);
  if (failure_time && has_repair_crew(step))
    return sample_reported_repair(step, *failure_time);
  const Time start_time = failure_time.value_or(step.get_time());
  step.send_message(step.get_index(), draw_repair_time(step, start_time),
                    {.kind = MessageKind::kSensorsClear});
}

void clear_sensors(Step& step) {
  for (const SensorIndex sensor : step.get_object().sensors) {
    set_sensor_active(step, sensor, false);
  }
}

template void advance_clocks(Step&);
template void update_activity_and_timer(Step&);

}  // namespace twinwarp::plant
