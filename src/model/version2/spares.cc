#include "model/version2/spares.h"

#include <string>
#include <utility>

#include "plant/model/object_profile.h"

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

}  // namespace twinwarp::version2
