#include "model/version5/reader.h"

namespace twinwarp::version5 {

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version5
