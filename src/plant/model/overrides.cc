#include "plant/model/overrides.h"

#include <algorithm>

#include "plant/model/availability.h"
#include "plant/model/ideal_time.h"
#include "plant/model/structure.h"
#include "plant/model/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// Replaces with samples what the live plant would learn from readings.
void begin_forecast(Step& step) {
  end_tracking(step);
  schedule_failure(step);
  schedule_sensors_clear(step);
}

void apply_change(Step& step, const Parameters& parameters) {
  if (step.get_core().has_condition(kIsRemoved) &&
      step.get_object().type != ObjectType::kSpare) {
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  const bool has_new_mtbf = parameters.mtbf != step.get_parameters().mtbf;
  if (parameters.process_time != step.get_parameters().process_time) {
    checkpoint_ideal_time(step);
  }
  step.upsert_record<OverrideRecord>().parameters = parameters;
  step.set_condition(kHasOverrides, true);
  if (step.get_core().has_condition(kIsRevised)) step.reload_object();
  if (has_new_mtbf) schedule_failure(step);
  update_shift(step);
}

// Overlapping stops add up to their union. A duration of 0 ends the stop.
void apply_change(Step& step, const StopChange& stop) {
  Time& stop_until = step.upsert_record<StoppageRecord>().stop_until;
  stop_until = stop.duration == 0
                   ? kMinTime
                   : std::max(stop_until, step.get_time() + stop.duration);
  update_conditions(step);
}

void apply_change(Step& step, const WeightChange& change) {
  step.upsert_record<WeightRecord>(change.key).weight = change.weight;
}

void apply_change(Step& step, const PartId& id) {
  if (step.get_view().find_record_by_id<WatchRecord>(id) == nullptr) {
    step.append_record(WatchRecord{id});
  }
}

// An insertion in this instant is not complete yet, but is selected as well.
std::optional<ObjectDefinition> describe_insertion(const Step& step) {
  const auto* const insertion = step.get_view().find_record<InsertionRecord>();
  if (insertion == nullptr) return std::nullopt;
  ObjectDefinition object = {.type = insertion->type, .area = insertion->area};
  if (insertion->is_attached) return object;
  const ObjectDefinitions& objects = step.get_plant().objects;
  const Links& outputs = objects[insertion->input.peer].outputs;
  const std::size_t output = insertion->input.peer_link;
  object.area = output < outputs.size() ? objects[outputs[output].peer].area
                                        : step.get_plant().areas.size();
  return object;
}

void queue_selection(Step& step, const Value& value) {
  const Selection selection = parse_selection(value).value_or(Selection{});
  const std::optional<ObjectDefinition> object = describe_insertion(step);
  const bool is_removed = step.get_core().has_condition(kIsRemoved) &&
                          step.get_object().type != ObjectType::kSpare;
  const bool is_selected =
      object && selection.matches(*object) &&
      (!is_removed || selection.parameter == Parameter::kRemove) &&
      has_parameter(*object, selection.parameter) &&
      (selection.type || is_area_parameter(object->type, selection.parameter));
  step.append_record(SelectionRecord{static_cast<std::uint64_t>(
      is_selected ? selection.parameter : Parameter::kFork)});
}

// Returns Parameter::kFork if the value is for other objects.
Parameter take_selected_parameter(Step& step) {
  const auto* const record = step.get_view().find_record<SelectionRecord>();
  if (record == nullptr) return Parameter::kFork;
  const auto parameter = static_cast<Parameter>(record->parameter);
  step.erase_record(record);
  return parameter;
}

}  // namespace

void apply_parameter_reading(Step& step, const Reading& reading) {
  Parameter parameter = get_parameter(reading.sensor);
  if (parameter == Parameter::kFork) return begin_forecast(step);
  if (parameter == Parameter::kSelection) {
    return queue_selection(step, reading.value);
  }
  if (parameter == Parameter::kSelectedValue) {
    parameter = take_selected_parameter(step);
    if (parameter == Parameter::kFork) return;
  }
  if (!has_parameter(step.get_object(), parameter)) {
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  const auto change =
      interpret_change(step.get_plant(), step.get_object(),
                       step.get_parameters(), parameter, reading.value);
  if (!change.ok()) return;
  std::visit([&](const auto& contents) { apply_change(step, contents); },
             *change);
}

}  // namespace twinwarp::plant
