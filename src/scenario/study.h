#pragma once

// A study runs in stages. Each is an ordinary request, which the result of the
// previous one determines. See journal/studies.md.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "scenario/request.h"

namespace twinwarp {

// That of the last stage; beyond the seeds of every earlier one.
inline constexpr std::uint32_t kFreshSeedOffset = kMaxReplicationCount;

// Returns the first stage of a valid `request` with a study.
pb::ScenarioRequest begin_study(pb::ScenarioRequest request);
// Whether `request` is a stage before the last. Clients never see its result.
inline bool is_screening(const pb::ScenarioRequest& request) {
  return request.has_study() && !request.study().is_confirming();
}
// Returns the stage after a screening one with the complete, encoded `result`.
pb::ScenarioRequest advance_study(const pb::ScenarioRequest& stage,
                                  const std::string& result);
// Makes the runs of `stage` use the seeds from that of the study plus `offset`.
void set_seed_offset(std::uint32_t offset, pb::ScenarioRequest& stage);
double compute_study_progress(const pb::ScenarioRequest& stage,
                              double stage_progress);
// Returns the request of a stage as it was submitted, and any other unchanged.
pb::ScenarioRequest restore_submitted_request(pb::ScenarioRequest request);

std::uint32_t count_search_steps(const pb::SearchPlan& plan);
// Returns the value, and the JSON change that sets it.
nlohmann::json get_search_value(const pb::SearchPlan& plan, std::uint32_t step);
nlohmann::json create_search_change(const pb::Study& study, std::uint32_t step);

}  // namespace twinwarp
