#pragma once

#include <map>
#include <vector>

#include "cluster/partitioned_model.h"
#include "kernel/sequential_engine.h"

namespace twinwarp::simulator {

// Computes the expected state of each LP, without any code of src/history.
class SequentialReplay {
 public:
  // The arguments must outlive the replay.
  SequentialReplay(const PartitionedModel& model, const ReadingSet& readings);

  // Requires: `time` is not below that of an earlier call.
  std::vector<LpState> compute_lp_states(Time time);

 private:
  const PartitionedModel& model_;
  const ReadingSet& readings_;
  ReadingSet::const_iterator next_reading_;
  SequentialEngine engine_;
  std::vector<std::uint64_t> lp_reading_digests_;
  // As in LpState::last_readings.
  std::map<SensorIndex, std::vector<Reading>> last_readings_;
};

}  // namespace twinwarp::simulator
