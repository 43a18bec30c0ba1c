#include "model/version3/reader.h"

#include <nlohmann/json.hpp>

namespace twinwarp::version3 {

nlohmann::json Reader::describe_state(ObjectIndex object,
                                      std::string_view state) const {
  nlohmann::json description = PlantVersion::describe_state(object, state);
  if (description.contains("target_capacity")) {
    description["parameters"]["capacity"] = description["target_capacity"];
    description.erase("target_capacity");
  }
  return description;
}

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version3
