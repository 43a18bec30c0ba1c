#pragma once

#include <map>

#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Mean process times, and the travel times of transfers.
using ProcessTimes = std::map<ObjectIndex, Duration>;

// Returns the working time in which a part gets from the farthest object to a
// sink, if buffers and conveyors hold the share `queue_occupancy` of their
// capacity. `longer_times` apply where they exceed those of the plant file.
Duration estimate_lead_time(const PlantDefinition& plant,
                            const ProcessTimes& longer_times,
                            double queue_occupancy = 0.5);

// Returns 0 if the plant has no station.
Duration get_median_cycle_time(const PlantDefinition& plant);

}  // namespace twinwarp::plant
