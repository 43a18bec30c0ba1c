#pragma once

#include "model/plant_version.h"

namespace twinwarp::version2 {

// Gives the answers of model version 2. tests/test_stored_cluster.py compares
// them with those that its release recorded.
class Reader : public PlantVersion {
 public:
  using PlantVersion::PlantVersion;

  nlohmann::json describe_part_totals(
      const plant::PartTotals& totals) const override;
};

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version2
