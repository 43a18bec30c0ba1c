#pragma once

#include <memory>
#include <vector>

#include "history/segment.h"
#include "kernel/model.h"

namespace twinwarp {

// A model and the assignment of its objects to LPs. LPs with nearby indexes
// tend to be placed on the same node.
struct PartitionedModel {
  LpIndex get_sensor_lp(SensorIndex sensor) const {
    return object_lps[model->get_reading_receiver(sensor)];
  }

  std::shared_ptr<const Model> model;
  std::vector<LpIndex> object_lps;
  LpIndex lp_count = 0;
};

}  // namespace twinwarp
