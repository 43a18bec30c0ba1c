#include "model/version2/reader.h"

#include <nlohmann/json.hpp>

namespace twinwarp::version2 {

nlohmann::json Reader::describe_part_totals(
    const plant::PartTotals& totals) const {
  nlohmann::json description = PlantVersion::describe_part_totals(totals);
  description.erase("withdrawn");
  return description;
}

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version2
