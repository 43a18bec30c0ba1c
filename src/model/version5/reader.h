#pragma once

#include "model/plant_version.h"

namespace twinwarp::version5 {

// Gives the answers of model version 5.
class Reader : public PlantVersion {
 public:
  using PlantVersion::PlantVersion;
};

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version5
