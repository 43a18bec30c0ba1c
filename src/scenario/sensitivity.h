#pragma once

// The stages of a sensitivity study; see scenario/study.h.

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "scenario/scenario.pb.h"
#include "scenario/statistics/statistics.h"

namespace twinwarp {

// These turn `stage` into the first one, and into the one after `result`.
void begin_sensitivity(pb::ScenarioRequest& stage);
void advance_sensitivity(const pb::ScenarioResult& result,
                         pb::ScenarioRequest& stage);

nlohmann::json create_candidate_change(const pb::Study& study, int index);

struct RankedCandidate {
  std::string object_name;
  MeanEstimator gains;
  // Whether its gains are from the fresh seeds of the last stage.
  bool is_finalist = false;
  // False if the runs show that another candidate gains more.
  bool may_be_best = false;
};

// Returns the finalists and then the others, each by their gain. `result` is of
// `stage`, which is the last.
std::vector<RankedCandidate> rank_candidates(const pb::ScenarioRequest& stage,
                                             const pb::ScenarioResult& result);

}  // namespace twinwarp
