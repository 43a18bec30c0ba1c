#include "scenario/study.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "scenario/sensitivity.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// If no value meets the target, the last stage has the costliest.
std::uint32_t get_current_step(const pb::SearchPlan& plan) {
  return std::min(std::midpoint(plan.low_step(), plan.high_step()),
                  count_search_steps(plan) - 1);
}

void set_search_stage(pb::ScenarioRequest& stage) {
  pb::Study& study = *stage.mutable_study();
  const pb::SearchPlan& plan = study.search();
  json changes =
      study.changes().empty() ? json::array() : json::parse(study.changes());
  changes.push_back(create_search_change(study, get_current_step(plan)));
  stage.set_changes(changes.dump());
  study.set_is_confirming(plan.low_step() == plan.high_step());
  if (study.is_confirming()) set_seed_offset(kFreshSeedOffset, stage);
}

void record_search_outcome(const pb::ScenarioResult& result,
                           pb::SearchPlan& plan) {
  const auto count = std::ranges::count_if(result.scenario_runs(),
                                           &pb::RunOutcome::meets_target);
  if (static_cast<double>(count) / result.scenario_runs_size() >=
      plan.probability()) {
    plan.set_high_step(get_current_step(plan));
  } else {
    plan.set_low_step(get_current_step(plan) + 1);
  }
}

}  // namespace

pb::ScenarioRequest begin_study(pb::ScenarioRequest request) {
  pb::Study& study = *request.mutable_study();
  study.set_changes(request.changes());
  study.set_replication_count(request.replication_count());
  if (study.has_sensitivity()) {
    begin_sensitivity(request);
    return request;
  }
  const std::uint32_t step_count = count_search_steps(study.search());
  study.mutable_search()->set_high_step(step_count);
  if (request.window_start() > request.fork_time())
    study.mutable_search()->set_start_time(request.window_start());
  study.set_planned_run_count((std::bit_width(step_count) + 1) *
                              request.replication_count());
  set_search_stage(request);
  return request;
}

void set_seed_offset(std::uint32_t offset, pb::ScenarioRequest& stage) {
  // Submission sets an absent seed, and the first stage may not know it.
  if (stage.has_seed())
    stage.set_seed(stage.seed() - stage.study().seed_offset() + offset);
  stage.mutable_study()->set_seed_offset(offset);
}

double compute_study_progress(const pb::ScenarioRequest& stage,
                              double stage_progress) {
  return (stage.study().completed_run_count() +
          stage_progress * count_runs(stage)) /
         stage.study().planned_run_count();
}

pb::ScenarioRequest advance_study(const pb::ScenarioRequest& stage,
                                  const std::string& result) {
  pb::ScenarioRecord record;
  record.set_result(result);
  pb::ScenarioRequest next = stage;
  pb::Study& study = *next.mutable_study();
  study.set_stage_index(study.stage_index() + 1);
  study.set_completed_run_count(study.completed_run_count() +
                                count_runs(stage));
  if (study.has_sensitivity()) {
    advance_sensitivity(decode_result(record), next);
  } else {
    record_search_outcome(decode_result(record), *study.mutable_search());
    set_search_stage(next);
  }
  return next;
}

pb::ScenarioRequest restore_submitted_request(pb::ScenarioRequest request) {
  if (!request.has_study()) return request;
  request.set_changes(request.study().changes());
  request.set_replication_count(request.study().replication_count());
  set_seed_offset(0, request);
  request.clear_alternatives();
  request.clear_rank_kpi();
  request.set_includes_baseline(false);
  return request;
}

std::uint32_t count_search_steps(const pb::SearchPlan& plan) {
  // The margin keeps a rounding error from adding a step.
  return 1 +
         static_cast<std::uint32_t>(std::ceil(
             (plan.costliest_value() - plan.cheapest_value()) / plan.step() -
             1e-6));
}

json get_search_value(const pb::SearchPlan& plan, std::uint32_t step) {
  const double value = step + 1 == count_search_steps(plan)
                           ? plan.costliest_value()
                           : plan.cheapest_value() + step * plan.step();
  if (plan.is_duration()) return format_duration(std::llround(value));
  // Without the rounding error of the sum.
  return json::parse(fmt::format("{:.10g}", value));
}

json create_search_change(const pb::Study& study, std::uint32_t step) {
  const json question = json::parse(study.question());
  json change;
  for (const char* const field : {"object", "area", "type"}) {
    if (!question.value(field, json()).is_null())
      change[field] = question[field];
  }
  const std::string parameter = question["parameter"];
  (parameter == "stop_for" ? change : change["set"])[parameter] =
      get_search_value(study.search(), step);
  if (parameter == "stop_for" && study.search().has_start_time())
    change["at"] = format_time(study.search().start_time());
  return change;
}

}  // namespace twinwarp
