#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Stands in for the physical plant: a Mode::kForecast run that reports what its
// sensors would. Analog values are left to the caller. Not thread-safe.
class GroundTruth {
 public:
  // Body IDs match those of a twin with the same `start_time`.
  GroundTruth(std::shared_ptr<const PlantDefinition> definition,
              std::uint64_t seed, Time start_time);
  GroundTruth(std::shared_ptr<const PlantDefinition> definition,
              std::uint64_t seed, Snapshot start);
  ~GroundTruth();

  // Applies an analog reading or a parameter change to the plant. In-range
  // values matter only after one that was out of range. Requires: reading.time
  // is after the last `end_time`.
  void add_reading(const Reading& reading);

  // Runs through `end_time`. Returns the readings of all sensors except analog
  // ones since the last call, sorted by ReadingOrder, with distinct identities.
  std::vector<Reading> run_until(Time end_time);

  Snapshot take_snapshot() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp::plant
