#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "model/partitioned_model.h"
#include "model/revision/difference.h"

namespace twinwarp {

struct PlantEdit {
  PlantDifference difference;
  // For ModelSource::deltas. These two are empty if there is no difference.
  std::string delta;
  std::shared_ptr<const plant::PlantDefinition> definition;
};

// Turns the plant file `text` into the revision after `current`, which is the
// definition of `source`. Fails with the mistakes in `text`.
absl::StatusOr<PlantEdit> create_plant_edit(
    const ModelSource& source, const plant::PlantDefinition& current,
    std::string_view text);

// The same without `definition`. Only the loading of the delta finds the
// mistakes in the flow.
absl::StatusOr<PlantEdit> create_plant_delta(
    const ModelSource& source, const plant::PlantDefinition& current,
    std::string_view text);

}  // namespace twinwarp
