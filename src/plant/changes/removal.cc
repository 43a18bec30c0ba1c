#include "plant/changes/removal.h"

#include "plant/flow/credit_mode.h"
#include "plant/flow/exit_reservation.h"
#include "plant/flow/ideal_time.h"
#include "plant/flow/jobs.h"
#include "plant/kpi/observed_time.h"
#include "plant/resources/availability.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

template <typename Record>
void set_marker(Step& step, std::uint32_t key, bool is_present) {
  if (is_present) {
    step.upsert_record<Record>(key);
  } else if (const auto* record = step.get_view().find_record<Record>(key)) {
    step.erase_record(record);
  }
}

// Starts or ends sampled failures as the remaining sensors require.
void refresh_object(Step& step) {
  const bool had_fault_sensor = step.get_object().has_fault_sensor;
  step.reload_object();
  if (step.get_object().has_fault_sensor != had_fault_sensor) {
    schedule_failure(step);
  }
  clear_removed_sensors(step);
}

}  // namespace

void clear_removed_sensors(Step& step) {
  const auto is_removed = [&](SensorIndex sensor, const auto&...) {
    return step.find_sensor(sensor) == nullptr;
  };
  const auto has_kind = [&](SensorKind kind) {
    return std::ranges::any_of(step.get_object().sensors,
                               [&](SensorIndex sensor) {
                                 return step.find_sensor(sensor)->kind == kind;
                               });
  };
  step.erase_records<ActiveSensorRecord>(is_removed);
  step.erase_records<OccupancyRecord>(is_removed);
  // After bad quality, the record has count=0 and names no sensor.
  const auto* const level = step.get_view().find_record<LevelRecord>();
  if (level != nullptr && (!has_kind(SensorKind::kCount) ||
                           (level->count > 0 && is_removed(level->sensor)) ||
                           step.get_object().type < ObjectType::kBuffer)) {
    step.erase_record(level);
    step.erase_all_records<LevelBiasRecord>();
    step.erase_all_records<MissingPartsRecord>();
  }
  if (!has_kind(SensorKind::kVerdict)) step.erase_all_records<VerdictRecord>();
  erase_removed_fault_signals(step);
  erase_removed_gates(step);
  update_observed_time(step);
  update_conditions(step);
}

void send_output_status(Step& step, bool is_closed) {
  for (const Link& link : step.get_object().inputs) {
    step.send_message(link.peer, 0,
                      {.kind = MessageKind::kOutputStatus,
                       .flag = is_closed,
                       .link = link.peer_link});
  }
}

void apply_change(Step& step, const RemovalChange& change) {
  if (step.get_object().type == ObjectType::kSpare) {
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  if (step.get_core().has_condition(kIsRemoved) == change.is_removed) return;
  set_removed_condition(step, change.is_removed);
  discard_source_part(step);
  refresh_object(step);
  update_exit_reservation(step);
  update_input_credit_mode(step);
  schedule_failure(step);
  update_shift(step);
  notify_neighbor_counters(step);
  if (step.get_object().is_avoidable)
    send_output_status(step, change.is_removed);
}

void apply_change(Step& step, const SensorRemovalChange& change) {
  set_marker<RemovedSensorRecord>(step, change.sensor, change.is_removed);
  refresh_object(step);
}

void update_output_status(Step& step, const Message& message) {
  set_marker<ClosedOutputRecord>(step, message.link, message.flag);
  step.reload_object();
  // An inserted spare has no other output, so its sender must avoid it.
  if (!step.get_plant().objects[step.get_index()].is_declared()) {
    send_output_status(step, message.flag);
  }
}

}  // namespace twinwarp::plant
