#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "history/segment.h"
#include "kernel/model.h"

namespace twinwarp {

class PlantVersion;

// Identifies an event handler together with the layout of its states and
// events. Counts from 1.
using ModelVersion = std::uint32_t;

// Determines one revision of a cluster's model. Revision 0 is the definition
// that the cluster began with. The protocol does not interpret the bytes.
struct ModelSource {
  std::string definition;
  // One for each further revision.
  std::vector<std::string> deltas;
  ModelVersion first_model_version = 1;
  std::uint64_t seed = 0;
};

// The model that this release runs, and the assignment of its objects to LPs.
// LPs with nearby indexes tend to be placed on the same node.
struct PartitionedModel {
  // False for a sensor that a later revision adds.
  bool is_known_sensor(SensorIndex sensor) const {
    return model->get_reading_receiver(sensor) < object_lps.size();
  }
  LpIndex get_sensor_lp(SensorIndex sensor) const {
    if (sensor < sensor_lps.size()) return sensor_lps[sensor];
    return object_lps[model->get_reading_receiver(sensor)];
  }

  // Converts the states and pending events of whole LPs.
  // Requires: from <= to <= version.
  void migrate_snapshot(ModelVersion from, ModelVersion to,
                        Snapshot& snapshot) const {
    TWINWARP_CHECK(from <= to && to <= version);
    for (; from < to; ++from) migrate_to_next_version(from, snapshot);
  }

  // Both require a plant model.
  const PlantVersion& get_plant_version(ModelVersion model_version) const {
    return *plant_versions.at(model_version - 1);
  }
  const PlantVersion& get_plant() const { return get_plant_version(version); }

  std::shared_ptr<const Model> model;
  std::vector<LpIndex> object_lps;
  // The results of get_sensor_lp for the first sensors. May be empty.
  std::vector<LpIndex> sensor_lps;
  LpIndex lp_count = 0;
  ModelVersion version = 1;
  // Deterministic, because each replica of an LP migrates its own copy, and
  // independent of which other LPs `snapshot` holds.
  std::function<void(ModelVersion from, Snapshot& snapshot)>
      migrate_to_next_version;
  // Likewise, from the previous revision. Its objects, sensors and LPs keep
  // their indexes in this one, and each sensor its LP.
  std::function<void(const PartitionedModel& previous, Snapshot& snapshot)>
      migrate_from_revision;
  // Called when this becomes the newest revision; see list_revision_end_times.
  // May be empty.
  std::function<void(std::vector<Time>)> set_revision_end_times;
  // Whether a reading may change the rate of events. Requires that sensor_lps
  // lacks its sensor. May be empty.
  std::function<bool(const Reading&)> is_rate_change;
  // Returns the name of the area of a sensor's object. May be empty.
  std::function<std::string(SensorIndex)> get_sensor_area;
  // For the model versions 1 to `version`; empty unless `model` is a plant.
  std::vector<std::shared_ptr<const PlantVersion>> plant_versions;
};

}  // namespace twinwarp
