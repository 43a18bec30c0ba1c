#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cluster/version_history.h"
#include "simulator/random.h"

namespace twinwarp::simulator {

// A model with what the simulator needs to feed and check it.
struct TestModel {
  const PartitionedModel& get_version(ModelVersion version) const {
    return version == partitioned.version
               ? partitioned
               : upgrades.at(version - partitioned.version - 1);
  }

  const PartitionedModel& get_revision(std::uint32_t revision) const {
    return revision == 0 ? partitioned : revisions.at(revision - 1);
  }
  // It has the LPs of all sensors.
  const PartitionedModel& get_last_revision() const {
    return get_revision(revisions.size());
  }
  // Whether the revision at the time of `reading` has its sensor.
  bool has_sensor(const VersionSwitches& switches,
                  const Reading& reading) const {
    std::uint32_t revision = 0;
    for (const pb::VersionSwitch& entry : switches) {
      if (entry.time() < reading.time) revision = entry.revision();
    }
    return get_revision(revision).model->has_sensor(reading.sensor);
  }

  std::string name;
  // The version with which the cluster is created.
  PartitionedModel partitioned;
  // The following versions, with the same objects, sensors and LPs.
  std::vector<PartitionedModel> upgrades;
  // From revision 1 on. Each adds and removes objects or sensors. A model has
  // either these or `upgrades`.
  std::vector<PartitionedModel> revisions;
  // Of all revisions.
  std::vector<SensorIndex> sensors;
  std::function<Value(SensorIndex, Random&)> draw_value;
  // Returns the parts that are present or have left, minus those that have
  // entered. The results for the LPs of one cut add up to 0.
  std::function<std::int64_t(const Snapshot&)> compute_part_balance;
};

// Returns a model whose objects pass tokens to each other, mostly across LPs,
// with zero-delay chains and timestamp ties. Most readings change what is sent.
// Each of its versions aborts on a state or an event of another.
TestModel create_token_model(LpIndex lp_count, Random& random,
                             bool has_revisions = false);

// Returns a small plant with every object type and sensor kind, spread at
// random over at most `lp_count` LPs.
TestModel create_plant_model(LpIndex lp_count, Random& random,
                             bool has_revisions = false);

}  // namespace twinwarp::simulator
