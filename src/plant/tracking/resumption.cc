#include "plant/tracking/resumption.h"

#include "plant/changes/removal.h"
#include "plant/estimation/line_digest.h"
#include "plant/flow/credit_mode.h"
#include "plant/flow/exit_reservation.h"
#include "plant/flow/ideal_time.h"
#include "plant/flow/jobs.h"
#include "plant/orders/orders.h"
#include "plant/resources/availability.h"
#include "plant/state/held_parts.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/outages.h"
#include "plant/tracking/splits.h"

namespace twinwarp::plant {
namespace {

void remove_surplus_parts(Step& step, std::uint32_t slot_count) {
  const auto has_surplus = [&] {
    const Core& core = step.get_core();
    return core.part_count > 0 &&
           core.part_count + core.granted_count > slot_count;
  };
  if (!has_surplus()) return;
  const auto get_ideal_time = [&] {
    return compute_ideal_time(step.get_object(), step.get_view(),
                              step.get_time());
  };
  const Duration ideal_time = get_ideal_time();
  while (has_surplus()) remove_unaccounted_part(step);
  // The ideal time depends on the first part, and must not jump with it.
  const Duration correction = ideal_time - get_ideal_time();
  step.upsert_record<IdealTimeRecord>().ideal_time += correction;
}

void send_deferred_events(Step& step) {
  step.get_view().visit_records<DeferredEventRecord>(
      [&](ObjectIndex receiver, const DeferredEventRecord& event) {
        step.send_message(receiver,
                          std::max<Duration>(event.time - step.get_time(), 0),
                          event.payload);
      });
  step.erase_all_records<DeferredEventRecord>();
}

}  // namespace

void resume_tracking(Step& step, const ResumptionMessage& message) {
  send_deferred_events(step);
  if (message.uncounted_exit_count > 0) {
    step.upsert_record<RepeatedExitRecord>().count -=
        message.uncounted_exit_count;
  }
  remove_surplus_parts(step, message.slot_count);
  if (step.has_condition(kIsRevised)) clear_removed_sensors(step);
  update_exit_reservation(step);
  update_input_credit_mode(step);
  notify_devices(step);
  report_device_alarms(step, 0);
  if (step.get_object().has_station_calendar) update_shift(step);
  register_orders(step);
  if (!step.is_live()) return;
  if (step.has_condition(kHasOverrides | kIsRemoved))
    notify_neighbor_counters(step);
  step.get_view().visit_records<InTransitRecord>(
      [&](auto, const InTransitRecord& record) {
        if (is_presence_recorded(step, record.identity.id))
          report_location(step, record.identity.id);
      });
  // Without readers, model version 3 recorded no IDs.
  if (!has_directory(step)) {
    visit_held_parts(step.get_view(), [&](const Slot& slot, Holding) {
      if (!slot.part.id.is_generated()) report_location(step, slot.part.id);
    });
  }
  if (!message.has_counter) return;
  if (const SensorDefinition* const sensor =
          step.find_sensor(message.counter)) {
    apply_gate_reading(step, *sensor,
                       {.time = step.get_time(),
                        .sensor = message.counter,
                        .value = Value::from_number(message.counter_value)});
  }
}

void revise_tracking(Step& step, const ObjectDefinition& former) {
  // The migration has dropped the messages of all searches.
  step.set_tracking_flag(kIsLocked, false);
  clear_removed_sensors(step);
  if (step.is_live()) schedule_gate_timeouts(step);
  erase_split_records(step);
  const Section& section = step.get_object().section;
  if (section.reference_counter != former.section.reference_counter ||
      section.reference_slack != former.section.reference_slack)
    discard_reference_offset(step);
  erase_outdated_neighbors(step);
  erase_former_lines(step);
  // An added counter has yet to learn of the changes.
  if (step.has_condition(kHasOverrides | kIsRemoved))
    notify_neighbor_counters(step);
  // So has an added device or fault sensor of a `stop_for`.
  if (step.get_view().copy_record<StoppageRecord>().stop_until >
      step.get_time())
    observe_planned_stop(step);
  const bool had_dependency = has_closed_dependency(step, kNoIndex);
  step.erase_records<ClosedGateRecord>([&](ObjectIndex gate,
                                           const ClosedGateRecord& record) {
    const GateDependent dependent = {step.get_index(),
                                     static_cast<std::uint16_t>(record.output)};
    return std::ranges::count(step.get_plant().objects[gate].gate_dependents,
                              dependent) == 0;
  });
  if (had_dependency != has_closed_dependency(step, kNoIndex)) {
    schedule_failure(step);
  }
  if (step.get_object().gate_dependents != former.gate_dependents) {
    notify_gate_dependents(step);
  }
}

}  // namespace twinwarp::plant
