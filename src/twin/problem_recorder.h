#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "cluster/control.pb.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

// Lists the objects of a primary whose handlers have failed, or that keep
// disagreeing with their sensors, in committed history. The lists travel with
// each wave, so that status needs no query of the whole plant.
class ProblemRecorder {
 public:
  ProblemRecorder(const Model& model, const Snapshot& snapshot);

  // As in TentativeSink.
  void record_state(Time time, ObjectIndex object, std::string_view state);
  void revoke_history(Time time, ObjectIndex object);

  void add_problems(Time commit_time, pb::Report& report);

 private:
  struct Problem {
    Time time = 0;
    std::uint32_t failure_code = 0;
    std::optional<Disagreement> disagreement;
  };

  const Model& model_;
  // For each object, its states from the first that has a problem.
  std::map<ObjectIndex, std::vector<Problem>> problems_;
};

}  // namespace twinwarp
