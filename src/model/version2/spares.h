#pragma once

#include <string>

#include "kernel/snapshot.h"
#include "model/revision/difference.h"
#include "plant/definition/definition.h"

namespace twinwarp::version2 {

// Model versions 1 and 2 gave each plant spare objects, which a change could
// insert into a link, and each object the sensor slots OBJECT:sensor1 to
// OBJECT:sensor4. A cluster that began with them keeps them until its revision
// 1: those in use continue to work, and no change uses another.
void append_spares(plant::PlantDefinition& plant);

// Returns records of the indexes of the inserted spares and the defined slots.
std::string list_used_spares(const Snapshot& snapshot);

// Adds what revision 1, `edited`, does to one of them.
void add_spare_difference(const plant::PlantDefinition& current,
                          const plant::PlantDefinition& edited,
                          std::uint32_t index, PlantDifference& difference);

}  // namespace twinwarp::version2
