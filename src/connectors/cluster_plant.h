#pragma once

#include <memory>

#include "client/cluster_client.h"
#include "plant/model/definition.h"

namespace twinwarp {

// Returns what an ingest token may know of the cluster's plant: the name, kind
// and range of each sensor, and the name and LP of each object. That suffices
// to resolve and route readings, but not to simulate. Blocks.
absl::StatusOr<std::shared_ptr<const plant::PlantDefinition>>
fetch_sensor_catalog(const ClusterClientOptions& options);

// Returns the argument of ClusterClient::start_routing.
SensorLps list_sensor_lps(const plant::PlantDefinition& plant);

}  // namespace twinwarp
