#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "absl/status/statusor.h"
#include "model/partitioned_model.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// Returns the live model of `definition`, with the readers and the migrations
// of all earlier model versions.
PartitionedModel create_live_plant(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    std::uint64_t seed);

// The same for a stored revision; see model/revision/plant_source.h.
absl::StatusOr<PartitionedModel> load_live_plant(const ModelSource& source);

// Returns the last release that has the event handler of `version`.
// Requires: 1 <= version < plant::kModelVersion.
std::string_view get_last_release(ModelVersion version);

}  // namespace twinwarp
