#include "scenario/study.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "scenario/request.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// Beyond the seeds of every earlier stage.
constexpr std::uint32_t kFreshSeedOffset = kMaxReplicationCount;
constexpr int kFinalistCount = 5;

struct ScreeningRound {
  int candidate_count = 0;
  std::uint32_t replication_count = 0;
  std::uint32_t seed_offset = 0;
};

// The last one confirms the finalists.
std::vector<ScreeningRound> list_screening_rounds(const pb::Study& study) {
  const int count = study.sensitivity().candidates_size();
  std::vector<ScreeningRound> rounds;
  if (count > 2 * kFinalistCount) rounds.push_back({count, 2, 0});
  if (count > kFinalistCount) {
    rounds.push_back(
        {std::min(count, std::max(count / 5, 2 * kFinalistCount)), 6, 2});
  }
  rounds.push_back({std::min(count, kFinalistCount), study.replication_count(),
                    kFreshSeedOffset});
  return rounds;
}

// The gain of a candidate excludes that of the request's own changes, which the
// baseline lacks. So a further alternative has only those.
bool needs_reference_runs(const pb::ScenarioRequest& stage) {
  return changes_behavior(restore_submitted_request(stage));
}

int get_batch_size(const pb::ScenarioRequest& stage) {
  return int{kMaxAlternativeCount} - (needs_reference_runs(stage) ? 1 : 0);
}

void set_seed_offset(std::uint32_t offset, pb::ScenarioRequest& stage) {
  // Submission sets an absent seed, and the first stage may not know it.
  if (stage.has_seed())
    stage.set_seed(stage.seed() - stage.study().seed_offset() + offset);
  stage.mutable_study()->set_seed_offset(offset);
}

void set_sensitivity_stage(pb::ScenarioRequest& stage) {
  pb::Study& study = *stage.mutable_study();
  const pb::SensitivityPlan& plan = study.sensitivity();
  const std::vector<ScreeningRound> rounds = list_screening_rounds(study);
  const ScreeningRound& round = rounds.at(plan.round_index());
  const int begin = static_cast<int>(plan.batch_begin());
  const int end =
      std::min(begin + get_batch_size(stage), round.candidate_count);
  stage.clear_alternatives();
  for (int index = begin; index < end; ++index) {
    pb::ScenarioAlternative& alternative = *stage.add_alternatives();
    alternative.set_name(plan.candidates(index).object_name());
    alternative.set_changes(
        json::array({create_candidate_change(study, index)}).dump());
  }
  if (needs_reference_runs(stage)) stage.add_alternatives()->set_changes("[]");
  stage.set_includes_baseline(true);
  stage.set_rank_kpi("job_count");
  stage.set_replication_count(round.replication_count);
  study.set_is_confirming(&round == &rounds.back());
  set_seed_offset(round.seed_offset, stage);
}

void record_gains(const pb::ScenarioResult& result,
                  pb::ScenarioRequest& stage) {
  const auto batch = list_candidate_gains(stage, result);
  pb::SensitivityPlan& plan = *stage.mutable_study()->mutable_sensitivity();
  auto& candidates = *plan.mutable_candidates();
  int index = static_cast<int>(plan.batch_begin());
  for (const std::vector<float>& gains : batch)
    candidates[index++].mutable_gains()->Add(gains.begin(), gains.end());
  plan.set_batch_begin(index);
  if (index <
      list_screening_rounds(stage.study())[plan.round_index()].candidate_count)
    return;
  const auto sum_gains = [](const pb::SensitivityPlan::Candidate* candidate) {
    return std::reduce(candidate->gains().begin(), candidate->gains().end());
  };
  std::stable_sort(candidates.pointer_begin(),
                   candidates.pointer_begin() + index,
                   [&](const auto* left, const auto* right) {
                     return sum_gains(left) > sum_gains(right);
                   });
  plan.set_batch_begin(0);
  plan.set_round_index(plan.round_index() + 1);
}

std::uint32_t count_sensitivity_runs(const pb::ScenarioRequest& request) {
  const int batch_size = get_batch_size(request);
  const int shared_run_count = needs_reference_runs(request) ? 2 : 1;
  std::uint32_t count = 0;
  for (const ScreeningRound& round : list_screening_rounds(request.study())) {
    const int batch_count = (round.candidate_count - 1) / batch_size + 1;
    count += round.replication_count *
             (round.candidate_count + batch_count * shared_run_count);
  }
  return count;
}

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
    study.set_planned_run_count(count_sensitivity_runs(request));
    set_sensitivity_stage(request);
    return request;
  }
  const std::uint32_t step_count = count_search_steps(study.search());
  study.mutable_search()->set_high_step(step_count);
  study.set_planned_run_count((std::bit_width(step_count) + 1) *
                              request.replication_count());
  set_search_stage(request);
  return request;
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
    record_gains(decode_result(record), next);
    set_sensitivity_stage(next);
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

std::vector<std::vector<float>> list_candidate_gains(
    const pb::ScenarioRequest& stage, const pb::ScenarioResult& result) {
  std::vector<const pb::ScenarioResult*> alternatives = {&result};
  for (const pb::ScenarioResult& later : result.later_alternatives())
    alternatives.push_back(&later);
  const auto* references = &result.baseline_runs();
  if (needs_reference_runs(stage)) {
    references = &alternatives.back()->scenario_runs();
    alternatives.pop_back();
  }
  std::vector<std::vector<float>> batch;
  for (const pb::ScenarioResult* const alternative : alternatives) {
    std::vector<float>& gains = batch.emplace_back();
    for (int run = 0; run < references->size(); ++run) {
      gains.push_back(
          static_cast<float>(alternative->scenario_runs(run).rank_value() -
                             references->at(run).rank_value()));
    }
  }
  return batch;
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
  return change;
}

json create_candidate_change(const pb::Study& study, int index) {
  const json question = json::parse(study.question());
  json change = {
      {"object", study.sensitivity().candidates(index).object_name()}};
  change["set"][question["parameter"].get<std::string>()] = question["value"];
  return change;
}

}  // namespace twinwarp
