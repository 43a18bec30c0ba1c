#include "plant/tracking/resumption.h"

#include "plant/model/availability.h"
#include "plant/model/ideal_time.h"
#include "plant/model/jobs.h"
#include "plant/model/orders.h"
#include "plant/model/removal.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"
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

void erase_sensor_records(Step& step) {
  const auto is_removed = [&](SensorIndex sensor) {
    return !has_sensor(step.get_plant(), sensor);
  };
  const auto* const counter =
      step.get_view().find_record<GateRecord>(kCompletionGate);
  if (counter != nullptr && is_removed(counter->sensor)) {
    step.erase_all_records<FormerCountRecord>();
  }
  step.erase_records<OccupancyRecord>(
      [&](SensorIndex sensor, const auto&) { return is_removed(sensor); });
  const auto* const level = step.get_view().find_record<LevelRecord>();
  if (level != nullptr && (is_removed(level->sensor) ||
                           step.get_object().type < ObjectType::kBuffer)) {
    step.erase_record(level);
    step.erase_all_records<MissingPartsRecord>();
  }
  if (std::ranges::none_of(step.get_object().sensors, [&](SensorIndex sensor) {
        return step.find_sensor(sensor)->kind == SensorKind::kVerdict;
      })) {
    step.erase_all_records<VerdictRecord>();
  }
  clear_removed_sensors(step);
}

}  // namespace

void resume_tracking(Step& step, const ResumptionMessage& message) {
  send_deferred_events(step);
  remove_surplus_parts(step, message.slot_count);
  notify_devices(step);
  register_orders(step);
  if (!step.is_live()) return;
  step.get_view().visit_records<InTransitRecord>(
      [&](auto, const InTransitRecord& record) {
        report_location(step, record.identity.id);
      });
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
  erase_sensor_records(step);
  erase_split_records(step);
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
