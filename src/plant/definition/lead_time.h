#pragma once

#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Returns the working time in which a part gets from the farthest object to a
// sink, if buffers and conveyors hold the share `queue_occupancy` of their
// capacity.
Duration estimate_lead_time(const PlantDefinition& plant,
                            double queue_occupancy = 0.5);

// Returns 0 if the plant has no station.
Duration get_median_cycle_time(const PlantDefinition& plant);

}  // namespace twinwarp::plant
