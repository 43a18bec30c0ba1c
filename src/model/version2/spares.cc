#include "model/version2/spares.h"

#include <string>
#include <utility>

#include "base/record_codec.h"
#include "plant/definition/object_profile.h"
#include "plant/definition/sensors.h"
#include "plant/state/current_object.h"

namespace twinwarp::version2 {

void append_spares(plant::PlantDefinition& plant) {
  std::uint32_t number = 0;
  for (std::uint64_t index = 0; index < plant.spare_count; ++index) {
    plant::ObjectDefinition& spare = plant.objects.emplace_back();
    spare.type = plant::ObjectType::kSpare;
    spare.lp = index * plant.lp_count / plant.spare_count;
    // Skips a name that an object of the file has.
    std::string name;
    do {
      name = "spare-" + std::to_string(++number);
    } while (plant.find_object(name));
    plant.object_names.append_name(name);
    spare.name = plant.object_names.get_last_name();
  }
  plant.has_spares = true;
  plant.home_object_count = plant.objects.size();
  summarize_objects(plant);
}

std::string list_used_spares(const Snapshot& snapshot) {
  std::string records;
  for (const ObjectState& object : snapshot.objects) {
    const plant::StateView state(object.bytes);
    if (state.copy_record<plant::InsertionRecord>().is_attached)
      append_record(records, object.object);
    state.visit_records<plant::AddedSensorRecord>(
        [&](SensorIndex sensor, const auto&) {
          append_record(records, sensor);
        });
  }
  return records;
}

void add_spare_difference(const plant::PlantDefinition& current,
                          const plant::PlantDefinition& edited,
                          std::uint32_t index, PlantDifference& difference) {
  const bool is_slot = index >= plant::kFirstSlotSensor;
  const std::string name = is_slot ? get_sensor_name(current, index)
                                   : std::string(current.objects[index].name);
  nlohmann::json entry = {{"kind", is_slot ? "sensor" : "object"},
                          {"name", name},
                          {"change", "removed"}};
  if (!is_slot && edited.objects[index].is_declared()) {
    entry.update({{"name", edited.objects[index].name}, {"change", "added"}});
    if (entry["name"] == name) return;
    difference.count -= std::erase(difference.entries, entry);
    entry.update({{"change", "renamed"},
                  {"field", "name"},
                  {"from", name},
                  {"to", entry["name"]}});
  }
  ++difference.count;
  difference.entries.insert(difference.entries.begin(), entry);
}

}  // namespace twinwarp::version2
