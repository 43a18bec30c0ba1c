#include "plant/changes/overrides.h"

#include <algorithm>
#include <cmath>

#include "plant/changes/removal.h"
#include "plant/changes/retired_changes.h"
#include "plant/changes/thresholds.h"
#include "plant/estimation/failure_factors.h"
#include "plant/flow/credit_mode.h"
#include "plant/flow/exit_reservation.h"
#include "plant/flow/ideal_time.h"
#include "plant/flow/transfer_time.h"
#include "plant/inventory/census.h"
#include "plant/orders/due_orders.h"
#include "plant/orders/orders.h"
#include "plant/resources/availability.h"
#include "plant/resources/crews.h"
#include "plant/resources/failure_times.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// The size of its request limits those of a what-if.
constexpr std::size_t kMaxLiveWatchCount = 256;

// Replaces with samples what the live plant would learn from readings.
void begin_forecast(Step& step, double fork_value) {
  const bool draws_errors = fork_value == kDrawnEstimatesValue;
  draw_failure_factors(step, draws_errors);
  end_estimation(step, /*uses_estimates=*/fork_value == 0 || draws_errors);
  end_tracking(step);
  schedule_failure(step);
  schedule_sensors_clear(step);
  if (has_orders(step.get_view())) begin_order_forecast(step);
}

void apply_change(Step& step, const Parameters& parameters) {
  const Parameters former = step.get_parameters();
  if (parameters.process_time != step.get_parameters().process_time) {
    checkpoint_ideal_time(step);
  }
  step.upsert_record<OverrideRecord>().parameters = parameters;
  step.set_condition(kHasOverrides, true);
  if (step.get_core().has_condition(kIsRevised)) step.reload_object();
  update_exit_reservation(step);
  update_input_credit_mode(step);
  revise_failure_time(step, former.mtbf);
  revise_observations(step, step.get_object(), former);
  if (former.process_time != parameters.process_time ||
      former.capacity != parameters.capacity ||
      former.mtbf != parameters.mtbf || former.mttr != parameters.mttr)
    notify_neighbor_counters(step);
  update_shift(step);
}

// Overlapping stops add up to their union. A duration of 0 ends the stop.
void apply_change(Step& step, const StopChange& stop) {
  Time& stop_until = step.upsert_record<StoppageRecord>().stop_until;
  stop_until = stop.duration == 0
                   ? kMinTime
                   : std::max(stop_until, step.get_time() + stop.duration);
  observe_planned_stop(step);
  update_conditions(step);
}

void apply_change(Step& step, const RepairPriorityChange& change) {
  set_repair_priority(step, change.priority);
}

void apply_change(Step& step, const RepairTimeChange& change) {
  set_remaining_repair_time(step, change.remaining_time);
}

void apply_change(Step& step, const WeightChange& change) {
  step.upsert_record<WeightRecord>(change.key).weight = change.weight;
}

void apply_change(Step& step, const PartId& id) {
  if (step.get_view().find_record_by_id<WatchRecord>(id) == nullptr) {
    step.append_record(WatchRecord{id});
  }
  const StateView state = step.get_view();
  if (step.is_live() &&
      state.count_records<WatchRecord>() > kMaxLiveWatchCount) {
    step.erase_record(state.find_record<WatchRecord>());
  }
}

void apply_change(Step& step, const OrderChange& change) {
  apply_order_change(step, change);
}

void apply_change(Step& step, const DueChange& change) {
  apply_due_change(step, change);
}

void apply_change(Step& step, const PartCorrection& correction) {
  request_correction(step, correction);
}

// In a forecast with estimates, `value` changes the estimated cycle time to
// that of `parameters`. It changes the ideal one as it would without estimates.
void change_estimated_cycle_time(Step& step, const Parameters& parameters,
                                 const Value& value) {
  // A station that is out of service may have the parameters of its bypass.
  Parameters modeled = step.get_view().copy_record<OverrideRecord>().parameters;
  modeled.process_time.mean =
      std::llround(static_cast<double>(modeled.process_time.mean) *
                   step.get_view().copy_record<EstimatedRecord>().ideal_share);
  const auto change = interpret_change(step.get_plant(), step.get_object(),
                                       modeled, Parameter::kCycleTime, value);
  if (change.ok()) modeled = std::get<Parameters>(*change);
  checkpoint_ideal_time(step);
  apply_change(step, parameters);
  step.upsert_record<EstimatedRecord>().ideal_share =
      static_cast<double>(modeled.process_time.mean) /
      static_cast<double>(std::max<Duration>(parameters.process_time.mean, 1));
}

}  // namespace

void apply_parameter_reading(Step& step, const Reading& reading) {
  Parameter parameter = get_parameter(reading.sensor);
  if (parameter == Parameter::kFork && reading.sequence == kExitLogSequence)
    return step.set_tracking_flag(kLogsExits, true);
  // See create_departure_readings.
  if (parameter == Parameter::kFork && reading.sequence > 0) {
    if (const auto id = PartId::parse_text(reading.value.get_string()))
      step.append_record(DepartureRecord{*id});
    return;
  }
  if (parameter == Parameter::kFork)
    return begin_forecast(step, reading.value.get_number());
  if (parameter == Parameter::kThreshold)
    return apply_threshold_reading(step, reading);
  if (is_retired(parameter)) {
    const auto selected = apply_retired_change(step, parameter, reading.value);
    if (!selected) return;
    parameter = *selected;
  }
  // The change is for the object in service, and not for its bypass. A transfer
  // has none.
  const ObjectDefinition& entry = step.get_plant().objects[step.get_index()];
  const ObjectDefinition& object =
      entry.is_declared() && entry.type != ObjectType::kTransfer
          ? entry
          : step.get_object();
  if (!has_parameter(object, parameter)) {
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  const auto* const record = step.get_view().find_record<OverrideRecord>();
  auto change = interpret_change(
      step.get_plant(), object,
      record != nullptr ? record->parameters : entry.parameters, parameter,
      reading.value);
  if (!change.ok()) return;
  if (auto* const order = std::get_if<OrderChange>(&*change)) {
    order->sequence = reading.sequence;
  } else if (auto* const due = std::get_if<DueChange>(&*change)) {
    due->sequence = reading.sequence;
  }
  if (parameter == Parameter::kCycleTime &&
      step.get_view().find_record<EstimatedRecord>() != nullptr) {
    return change_estimated_cycle_time(step, std::get<Parameters>(*change),
                                       reading.value);
  }
  std::visit([&](const auto& contents) { apply_change(step, contents); },
             *change);
}

}  // namespace twinwarp::plant
