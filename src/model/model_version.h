#pragma once

#include "model/partitioned_model.h"

namespace twinwarp {

// Returns plant::kModelVersion. The program twinwarp_next_model, which the
// tests upgrade to, links a definition that returns the next version. That has
// the same handler, reader and states.
ModelVersion get_program_model_version();

}  // namespace twinwarp
