#include "plant/state/current_object.h"

#include <algorithm>
#include <cmath>

namespace twinwarp::plant {
namespace {

void apply_insertion(const InsertionRecord& insertion,
                     ObjectDefinition& object) {
  object.type = insertion.type;
  object.area = insertion.area;
  object.is_feeder = insertion.is_feeder;
  object.inputs = {insertion.input};
  object.outputs = {insertion.output};
}

// An object that parts cannot avoid passes them on without working on them.
void apply_removal(const StateView& state, ObjectDefinition& object) {
  if (state.get_core().has_condition(kHasOverrides)) {
    object.parameters = state.copy_record<OverrideRecord>().parameters;
  }
  if (object.type == ObjectType::kSpare) return;
  object.parameters.mtbf = {};
  object.parameters.calendar = kNoIndex;
  if (object.is_avoidable) return;
  object.parameters = kBypassParameters;
  if (is_station(object.type)) object.type = ObjectType::kStation;
  object.has_changeover = object.reserves_exit = false;
  object.has_pitch = object.has_variant_times = false;
  object.max_dwell_time = 0;
}

std::optional<double> convert_bound(double bound) {
  return std::isfinite(bound) ? std::optional(bound) : std::nullopt;
}

}  // namespace

void CurrentObject::revise_definition(const StateView& state) {
  revision_ = std::make_unique<Revision>(Revision{*definition_});
  ObjectDefinition& object = revision_->definition;
  const ObjectDefinition* const entry = std::exchange(definition_, &object);
  if (const auto* const insertion = state.find_record<InsertionRecord>();
      insertion != nullptr && insertion->is_attached) {
    apply_insertion(*insertion, object);
  }
  state.visit_records<OutputRecord>(
      [&](std::uint32_t output, const OutputRecord& record) {
        object.outputs[output] = record.link;
      });
  state.visit_records<InputRecord>(
      [&](std::uint32_t input, const InputRecord& record) {
        object.inputs[input] = record.link;
      });
  state.visit_records<TransferTimeRecord>(
      [&](ObjectIndex transfer, const TransferTimeRecord& record) {
        const bool is_own = &plant_->objects[transfer] == entry;
        for (Link& link : is_own ? object.inputs : object.outputs) {
          if (is_own || link.peer == transfer) link.delay = record.travel_time;
        }
      });
  if (const auto* const record = state.find_record<ExitCapacityRecord>();
      record != nullptr && object.has_default_reservation) {
    const std::uint32_t exit_capacity =
        record->capacity == ExitCapacityRecord::kDeclaredCapacity
            ? plant_->objects[object.outputs[0].peer].parameters.capacity
            : record->capacity;
    object.reserves_exit =
        exit_capacity >= get_current_parameters(object, state).capacity;
  }
  if (state.get_core().has_condition(kIsRemoved)) apply_removal(state, object);
  revise_sensors(state);
}

void CurrentObject::revise_sensors(const StateView& state) {
  ObjectDefinition& object = revision_->definition;
  const std::vector<SensorIndex> declared = std::exchange(object.sensors, {});
  object.has_fault_sensor = object.has_completion_sensor =
      object.has_body_id_sensor = false;
  const auto add_sensor = [&](SensorIndex index, SensorDefinition sensor) {
    if (state.get_core().has_condition(kIsRemoved) ||
        state.find_record<RemovedSensorRecord>(index) != nullptr) {
      return;
    }
    object.has_fault_sensor |= reports_faults(sensor.kind);
    object.has_completion_sensor |= reports_completions(sensor.kind);
    object.has_body_id_sensor |= sensor.kind == SensorKind::kBodyId;
    object.sensors.push_back(index);
    revision_->sensors.push_back(std::move(sensor));
  };
  for (const SensorIndex index : declared) {
    add_sensor(index, plant_->sensors[index]);
  }
  state.visit_records<AddedSensorRecord>(
      [&](SensorIndex index, const AddedSensorRecord& record) {
        add_sensor(index, {.kind = record.sensor_kind,
                           .effect = record.effect,
                           .min = convert_bound(record.min),
                           .max = convert_bound(record.max)});
      });
}

const SensorDefinition* CurrentObject::find_revised_sensor(
    SensorIndex sensor) const {
  const std::vector<SensorIndex>& indexes = definition_->sensors;
  const auto match = std::find(indexes.begin(), indexes.end(), sensor);
  return match == indexes.end() ? nullptr
                                : &revision_->sensors[match - indexes.begin()];
}

}  // namespace twinwarp::plant
