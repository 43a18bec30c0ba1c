#pragma once

// A study runs in stages. Each is an ordinary request, which the result of the
// previous one determines. See journal/studies.md.

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "scenario/scenario.pb.h"

namespace twinwarp {

// Returns the first stage of a valid `request` with a study.
pb::ScenarioRequest begin_study(pb::ScenarioRequest request);
// Whether `request` is a stage before the last. Clients never see its result.
inline bool is_screening(const pb::ScenarioRequest& request) {
  return request.has_study() && !request.study().is_confirming();
}
// Returns the stage after a screening one with the complete, encoded `result`.
pb::ScenarioRequest advance_study(const pb::ScenarioRequest& stage,
                                  const std::string& result);
double compute_study_progress(const pb::ScenarioRequest& stage,
                              double stage_progress);
// Returns the request of a stage as it was submitted, and any other unchanged.
pb::ScenarioRequest restore_submitted_request(pb::ScenarioRequest request);

// Returns the result of a sensitivity stage for each of its candidates.
std::vector<std::vector<float>> list_candidate_gains(
    const pb::ScenarioRequest& stage, const pb::ScenarioResult& result);

std::uint32_t count_search_steps(const pb::SearchPlan& plan);
// Returns the value, and the JSON change that sets it.
nlohmann::json get_search_value(const pb::SearchPlan& plan, std::uint32_t step);
nlohmann::json create_search_change(const pb::Study& study, std::uint32_t step);
nlohmann::json create_candidate_change(const pb::Study& study, int index);

}  // namespace twinwarp
