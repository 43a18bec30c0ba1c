#include "model/model_version.h"

#include "plant/model/plant_model.h"

namespace twinwarp {

ModelVersion get_program_model_version() { return plant::kModelVersion; }

}  // namespace twinwarp
