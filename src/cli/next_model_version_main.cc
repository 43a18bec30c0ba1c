#include "model/model_version.h"
#include "plant/model/plant_model.h"

twinwarp::ModelVersion twinwarp::get_program_model_version() {
  return plant::kModelVersion + 1;
}
