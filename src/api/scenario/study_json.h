#pragma once

#include <nlohmann/json_fwd.hpp>

#include "api/field_parser.h"
#include "plant/definition/definition.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Takes the fields "sensitivity" and "search". A search leaves its two extreme
// values as the alternatives of `request`, for the window to cover them.
absl::Status parse_study(const plant::PlantDefinition& plant,
                         FieldParser& fields, pb::ScenarioRequest& request);

// Replaces `request`, which has a study and is otherwise valid, with its first
// stage.
absl::Status prepare_first_stage(pb::ScenarioRequest& request);

// These do nothing for a request without a study.
void add_study_question(const pb::ScenarioRequest& request,
                        nlohmann::json& description);
void add_study_result(const pb::ScenarioRequest& request,
                      const pb::ScenarioResult& result,
                      nlohmann::json& description);

}  // namespace twinwarp
