#include "plant/tracking/resumption.h"

#include "plant/model/availability.h"
#include "plant/model/ideal_time.h"
#include "plant/model/jobs.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"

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

}  // namespace

void resume_tracking(Step& step, const ResumptionMessage& message) {
  remove_surplus_parts(step, message.slot_count);
  notify_devices(step);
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

}  // namespace twinwarp::plant
