#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "plant/state/records.h"

namespace twinwarp::plant {

// Of a removed object that parts cannot avoid. The time is positive, so that no
// removal lets parts circulate in zero time.
inline constexpr Parameters kBypassParameters = {
    .process_time = {.mean = 100 * kMillisecond}};

// The definition of an object after the removals (plant/changes/removal.h) and
// insertions (model/version2/spares.h) that its state records. Costs nothing
// for an object without any.
class CurrentObject {
 public:
  // `plant` must outlive this.
  CurrentObject(const PlantDefinition& plant, ObjectIndex index,
                const StateView& state)
      : plant_(&plant), definition_(&plant.objects[index]) {
    if (state.get_core().has_condition(kIsRevised)) [[unlikely]] {
      revise_definition(state);
    }
  }

  const ObjectDefinition& get_definition() const { return *definition_; }

  // Returns null if `sensor`, which belongs to this object, has been removed or
  // is a slot that has not been defined.
  const SensorDefinition* find_sensor(SensorIndex sensor) const {
    if (revision_ != nullptr) return find_revised_sensor(sensor);
    return sensor < plant_->sensors.size() &&
                   !plant_->sensors[sensor].is_removed
               ? &plant_->sensors[sensor]
               : nullptr;
  }

 private:
  struct Revision {
    ObjectDefinition definition;
    // One for each of definition.sensors.
    std::vector<SensorDefinition> sensors;
  };

  void revise_definition(const StateView& state);
  void revise_sensors(const StateView& state);
  const SensorDefinition* find_revised_sensor(SensorIndex sensor) const;

  const PlantDefinition* plant_;
  const ObjectDefinition* definition_;
  std::unique_ptr<Revision> revision_;
};

}  // namespace twinwarp::plant
