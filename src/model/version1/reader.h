#pragma once

#include <memory>

#include "model/plant_version.h"

namespace twinwarp::version1 {

// Returns a reader that gives the answers of release 0.1.0.
// tests/end_to_end/storage/test_stored_cluster.py compares the two.
std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version1
