#pragma once

// In a forecast, the label of a part is its ID, variant and color.

#include <memory>
#include <vector>

#include "kernel/relabeling.h"
#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Returns Tiling::read_label_fields for a forecast without changes from `fork`.
std::vector<LabelFields> list_read_label_fields(const PlantDefinition& plant,
                                                const Tiling& tiling,
                                                const Snapshot& fork);

// `plant` must outlive the result.
std::unique_ptr<Relabeling> create_part_relabeling(
    const PlantDefinition& plant);

}  // namespace twinwarp::plant
