#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/version_history.h"
#include "kernel/sequential_engine.h"
#include "simulator/test_model.h"

namespace twinwarp::simulator {

// Computes the expected state of each LP, without any code of src/history.
class SequentialReplay {
 public:
  // The arguments must outlive the replay.
  SequentialReplay(const TestModel& model, const VersionSwitches& switches,
                   const ReadingSet& readings);

  // Both require that `time` is not below that of an earlier call.
  Snapshot compute_snapshot(Time time);
  std::vector<LpState> compute_lp_states(Time time);
  // At the time of the last call.
  const PartitionedModel& get_model() const { return *model_; }

 private:
  void run_until(Time time);

  const TestModel& versions_;
  // The version that engine_ runs.
  const PartitionedModel* model_;
  const VersionSwitches& switches_;
  VersionSwitches::const_iterator next_switch_;
  const ReadingSet& readings_;
  ReadingSet::const_iterator next_reading_;
  std::optional<SequentialEngine> engine_;
  std::vector<std::uint64_t> lp_reading_digests_;
  // As in LpState::last_readings.
  std::map<SensorIndex, std::vector<Reading>> last_readings_;
};

}  // namespace twinwarp::simulator
