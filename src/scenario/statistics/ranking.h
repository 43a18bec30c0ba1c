#pragma once

#include <vector>

#include "scenario/store/result_reader.h"

namespace twinwarp {

struct RankedAlternative {
  // In the request.
  int index = 0;
  const pb::ScenarioResult* result = nullptr;
  // From 1. Equal means have equal ranks.
  int rank = 1;
  // From the paired replications.
  Estimate difference_from_best;
};

// Returns the alternatives of `result`, best first.
std::vector<RankedAlternative> rank_alternatives(
    const pb::ScenarioRequest& request, const pb::ScenarioResult& result);

}  // namespace twinwarp
