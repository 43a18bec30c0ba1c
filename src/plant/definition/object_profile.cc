#include "plant/definition/object_profile.h"

namespace twinwarp::plant {
namespace {

bool has_special_rules(const ObjectDefinition& object, bool is_live) {
  return object.is_device() || object.pool != kNoObject ||
         object.reserves_exit || object.unloads_carrier ||
         object.has_changeover || object.has_pitch ||
         object.has_variant_times || object.max_dwell_time != 0 ||
         (is_live ? object.has_devices : object.has_remote_devices) ||
         object.parameters.capacity == 0 || object.parameters.batch_size > 1;
}

Profile select_profile(const ObjectDefinition& object, bool is_live) {
  if (is_live && (object.has_completion_sensor || object.has_body_id_sensor)) {
    return Profile::kGeneral;
  }
  if (object.type == ObjectType::kCrew) return Profile::kGeneral;
  if (has_special_rules(object, is_live)) return Profile::kUndisturbed;
  const bool is_linear = object.inputs.size() == 1 &&
                         object.outputs.size() == 1 &&
                         object.inputs[0].credit_mode <= CreditMode::kImmediate;
  if (allows_type(Profile::kJunction, object.type)) {
    return is_linear ? Profile::kLinearQueue : Profile::kJunction;
  }
  return is_linear && allows_type(Profile::kLinearStation, object.type)
             ? Profile::kLinearStation
             : Profile::kUndisturbed;
}

}  // namespace

void summarize_objects(PlantDefinition& plant) {
  plant.summaries.clear();
  plant.summaries.reserve(plant.objects.size());
  for (const ObjectDefinition& object : plant.objects) {
    const Distribution& process_time = object.parameters.process_time;
    plant.summaries.push_back(
        {.input = object.inputs.empty() ? Link() : object.inputs[0],
         .output = object.outputs.empty() ? Link() : object.outputs[0],
         .mean_time = process_time.mean,
         .first_shape = process_time.first_shape,
         .second_shape = process_time.second_shape,
         .capacity = object.parameters.capacity,
         .distribution_kind = static_cast<std::uint8_t>(process_time.kind),
         .type = object.type,
         .live_profile = select_profile(object, true),
         .forecast_profile = select_profile(object, false)});
  }
}

}  // namespace twinwarp::plant
