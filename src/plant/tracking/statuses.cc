#include "plant/tracking/statuses.h"

#include <algorithm>

#include "plant/resources/failure_times.h"
#include "plant/tracking/gates.h"

namespace twinwarp::plant {
namespace {

// Overtime outlasts its last job by this, or by two cycles.
constexpr Duration kMinOvertimeGap = 2 * kMinute;

bool reports_occupancy(const Step& step, std::uint32_t count) {
  return step.get_view().search_records<OccupancyRecord>(
             [&](SensorIndex sensor, const OccupancyRecord& record) {
               return record.count == count &&
                      step.find_sensor(sensor) != nullptr;
             }) != nullptr;
}

void forward_probe(Step& step, SilenceProbe probe) {
  const ObjectIndex neighbor =
      find_main_neighbor(step.get_plant().objects, step.get_object(),
                         probe.cause == Activity::kStarved);
  if (neighbor == kNoObject || probe.remaining_count-- == 0) return;
  step.send_message(neighbor, 0, probe);
}

// The station is down until a probe returns, which it does in the same instant.
// The probes repeat at growing intervals, because the other stop may end first.
ActivityPrediction probe_neighbors(Step& step, Time increase_time) {
  const Time now = step.get_time();
  const Duration cycle_time = step.get_parameters().process_time.mean;
  auto& silence = step.upsert_record<SilenceRecord>();
  if (silence.next_probe_time <= now) {
    silence = {now +
               std::max({2 * cycle_time, (now - increase_time) / 8, kSecond})};
    for (const Activity cause : {Activity::kStarved, Activity::kBlocked}) {
      forward_probe(step, {.cause = cause,
                           .origin = step.get_index(),
                           .increase_time = increase_time});
    }
  }
  return {silence.cause, silence.next_probe_time - now};
}

bool explains_silence(Step& step, const SilenceProbe& probe) {
  const bool is_idle = is_idle_gate(step);
  if (step.get_core().has_condition(kStopped) && !is_idle) return true;
  const GateRecord* const gate =
      find_closed_gate(step.get_view(), kCompletionGate);
  if (gate == nullptr || step.get_core().part_count == 0) return false;
  const Duration interval = std::max(step.get_parameters().process_time.mean,
                                     gate->sampling_interval);
  if (!is_idle && step.get_time() - gate->increase_time < 3 * interval)
    return false;
  // Of two gates that fell silent together, the one downstream is the cause.
  const Duration lead = probe.increase_time - gate->increase_time;
  const Duration tolerance = step.get_plant().clock_tolerance;
  return probe.cause == Activity::kStarved ? lead > tolerance
                                           : lead >= -tolerance;
}

ActivityPrediction predict_overtime_activity(const Step& step,
                                             ActivityPrediction prediction) {
  const Time now = step.get_time();
  const Time work_end_time =
      step.get_view().copy_record<OvertimeRecord>().work_end_time;
  const Time end_time =
      work_end_time +
      std::max(2 * step.get_parameters().process_time.mean, kMinOvertimeGap);
  if (end_time <= now) return prediction;
  const bool is_working = now < work_end_time;
  return {is_working ? Activity::kWorking : Activity::kStarved,
          std::min(prediction.delay,
                   (is_working ? work_end_time : end_time) - now)};
}

// Returns the activity of a gate's station that has a part, from its own
// sensors and links. kDown means that these show no cause.
Activity classify_job(Step& step, const GateRecord& gate, Activity modeled) {
  const ObjectDefinition& object = step.get_object();
  const Stage stage = step.get_slot(0).stage;
  if (stage == Stage::kWaiting || reports_occupancy(step, 0))
    return Activity::kStarved;
  // Between rare samples, the station is assumed to work.
  const bool is_late =
      stage == Stage::kAwaitingReading && gate.sampling_interval == 0;
  if (modeled != Activity::kDown && !is_late) return modeled;
  if (!has_space(step)) return Activity::kBlocked;
  if (modeled == Activity::kDown) return modeled;
  if (object.follows_slow_station && !reports_occupancy(step, 1))
    return Activity::kStarved;
  return object.precedes_slow_station ? Activity::kBlocked : modeled;
}

// Returns the activity of a silent station for which no neighbor is the cause.
Activity classify_unexplained_silence(Step& step) {
  const bool reports_no_fault =
      std::ranges::any_of(step.get_object().sensors, [&](SensorIndex sensor) {
        const SensorKind kind = step.find_sensor(sensor)->kind;
        if (step.has_condition(kStopped) ? kind != SensorKind::kFault
                                         : !reports_faults(kind))
          return false;
        // A sensor that reports changes may have had none since the start, or
        // since the migration from model version 3.
        const auto* const signal =
            step.get_view().find_record<FaultSignalRecord>(sensor);
        return signal == nullptr || signal->is_good != 0;
      });
  if (!reports_no_fault) return Activity::kDown;
  return reports_occupancy(step, 1) ? Activity::kBlocked : Activity::kStarved;
}

}  // namespace

bool has_space(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  for (std::size_t output = 0; output < object.count_regular_outputs();
       ++output) {
    const Link& link = object.outputs[output];
    if (step.get_view().get_outputs()[output].has_usable_credit() ||
        link.credit_mode == CreditMode::kOnRequest ||
        step.get_plant().objects[link.peer].has_body_id_sensor) {
      return true;
    }
  }
  return false;
}

void handle_silence_probe(Step& step, SilenceProbe probe) {
  if (probe.origin == step.get_index()) {
    step.upsert_record<SilenceRecord>().cause = probe.cause;
  } else if (step.get_core().has_condition(kOffShift)) {
    // The model knows the calendar, and so whether the buffers still last.
  } else if (explains_silence(step, probe)) {
    step.send_message(probe.origin, 0, probe);
  } else {
    forward_probe(step, probe);
  }
}

ActivityPrediction revise_prediction(Step& step,
                                     ActivityPrediction prediction) {
  const Core& core = step.get_core();
  if (core.has_condition(kOffShift))
    return predict_overtime_activity(step, prediction);
  const GateRecord* const gate =
      find_closed_gate(step.get_view(), kCompletionGate);
  if (gate == nullptr ||
      (core.has_condition(kStopped) && !is_only_not_running(step)))
    return prediction;
  prediction.activity = core.part_count == 0
                            ? Activity::kStarved
                            : classify_job(step, *gate, prediction.activity);
  const Time work_end_time =
      step.get_view().copy_record<SkippedWorkRecord>().work_end_time;
  if (prediction.activity == Activity::kStarved &&
      step.get_time() < work_end_time) {
    prediction = {Activity::kWorking,
                  std::min(prediction.delay, work_end_time - step.get_time())};
  }
  if (prediction.activity != Activity::kDown) {
    step.erase_all_records<SilenceRecord>();
    return prediction;
  }
  prediction = probe_neighbors(step, gate->increase_time);
  if (prediction.activity == Activity::kDown)
    prediction.activity = classify_unexplained_silence(step);
  return prediction;
}

bool is_only_not_running(const Step& step) {
  const StateView state = step.get_view();
  const auto stoppage = state.copy_record<StoppageRecord>();
  return state.get_core().has_condition(kStopped) &&
         stoppage.stopped_device_count == 0 &&
         std::max(stoppage.stop_until, stoppage.repair_time) <=
             step.get_time() &&
         state.search_records<ActiveSensorRecord>(
             [&](SensorIndex sensor, const auto&) {
               return step.find_sensor(sensor)->kind != SensorKind::kRunning;
             }) == nullptr;
}

bool is_idle_gate(const Step& step) {
  return find_closed_gate(step.get_view(), kCompletionGate) != nullptr &&
         is_only_not_running(step);
}

void count_skipped_work(Step& step) {
  const auto gate = step.get_view().copy_record<GateRecord>(kCompletionGate);
  // Between rare samples, the station has counted as working already.
  if (!step.is_station() || !step.is_running() || gate.sampling_interval > 0)
    return;
  const Slot& slot = step.get_slot(0);
  const Duration cycle_time = step.get_object().scale_by_variant(
      step.get_parameters().process_time.mean, slot.part.variant);
  const Time end_time = slot.arrival_time + cycle_time;
  // A smaller difference may be the variation of the cycle time.
  if (end_time - step.get_time() > cycle_time / 4)
    step.upsert_record<SkippedWorkRecord>().work_end_time = end_time;
}

void count_overtime_job(Step& step) {
  if (!is_station(step.get_object().type)) return;
  const Parameters parameters = step.get_parameters();
  const Duration cycle_time = parameters.process_time.mean;
  const Time now = step.get_time();
  Time& end_time = step.upsert_record<OvertimeRecord>().work_end_time;
  const Duration work_time = std::max(end_time, now) - now + cycle_time;
  // A late sample also reports the jobs from before the end of the shift.
  if (!step.get_plant()
           .calendars[parameters.calendar]
           .get_shift_status(now - work_time, parameters.overtime)
           .is_on_shift) {
    end_time = now + work_time;
  }
}

}  // namespace twinwarp::plant
