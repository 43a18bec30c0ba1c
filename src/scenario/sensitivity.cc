#include "scenario/sensitivity.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/record_codec.h"
#include "scenario/study.h"

namespace twinwarp {
namespace {

using Candidate = pb::SensitivityPlan::Candidate;
using RunOutcomes = google::protobuf::RepeatedPtrField<pb::RunOutcome>;

constexpr int kMinFinalistCount = 5;

// The gain of a candidate excludes that of the request's own changes, which the
// baseline lacks. So a further alternative has only those.
bool needs_reference_runs(const pb::ScenarioRequest& stage) {
  return changes_behavior(restore_submitted_request(stage));
}

int get_batch_size(const pb::ScenarioRequest& stage) {
  return int{kMaxAlternativeCount} - (needs_reference_runs(stage) ? 1 : 0);
}

MeanEstimator get_gains(const Candidate& candidate) {
  return candidate.gains().empty()
             ? MeanEstimator()
             : decode_record<MeanEstimator>(candidate.gains());
}

const RunOutcomes& get_reference_runs(const pb::ScenarioRequest& stage,
                                      const pb::ScenarioResult& result) {
  return needs_reference_runs(stage)
             ? result.later_alternatives().rbegin()->scenario_runs()
             : result.baseline_runs();
}

// See SensitivityPlan::reference_shortfall.
double measure_shortfall(const RunOutcomes& runs) {
  double sum = 0;
  double min = INFINITY;
  for (const pb::RunOutcome& run : runs) {
    sum += run.rank_value();
    min = std::min<double>(min, run.rank_value());
  }
  return sum / runs.size() - min;
}

double compute_min_gain(const MeanEstimator& gains) {
  return gains.get_mean().value() -
         gains.compute_half_width().value_or(INFINITY);
}

// All replications of a candidate can lack the rare failure on which its gain
// depends, and then agree with each other. So the bound allows for a loss like
// the reference's worst, as often as it can be without having occurred.
double compute_max_gain(const MeanEstimator& gains, double shortfall) {
  return gains.get_mean().value() +
         gains.compute_half_width().value_or(INFINITY) +
         shortfall * estimate_probability(0, gains.get_count()).high;
}

// Adds the gains of the candidates of `stage` to `batch`, which has the
// estimator of each.
void add_gains(const pb::ScenarioRequest& stage,
               const pb::ScenarioResult& result,
               std::vector<MeanEstimator>& batch) {
  const RunOutcomes& references = get_reference_runs(stage, result);
  for (int index = 0; index < std::ssize(batch); ++index) {
    const auto& runs =
        (index == 0 ? result : result.later_alternatives(index - 1))
            .scenario_runs();
    for (int run = 0; run < references.size(); ++run) {
      batch[index].add_sample(runs.at(run).rank_value() -
                              references[run].rank_value());
    }
  }
}

int count_stage_candidates(const pb::ScenarioRequest& stage) {
  const pb::SensitivityPlan& plan = stage.study().sensitivity();
  return std::min(
      get_batch_size(stage),
      static_cast<int>(plan.remaining_count() - plan.batch_begin()));
}

// Returns the runs of `stage` and of the later ones, if no candidate is
// dropped.
std::uint32_t count_remaining_runs(const pb::ScenarioRequest& stage) {
  const pb::Study& study = stage.study();
  const pb::SensitivityPlan& plan = study.sensitivity();
  if (study.is_confirming()) return count_runs(stage);
  const auto count_replication_runs = [&](std::uint32_t candidate_count) {
    const int batch_count = (candidate_count - 1) / get_batch_size(stage) + 1;
    return candidate_count +
           batch_count * (needs_reference_runs(stage) ? 2 : 1);
  };
  const std::uint32_t round_run_count =
      plan.replication_end() == 0
          ? 1
          : count_replication_runs(plan.remaining_count() - plan.batch_begin());
  return stage.replication_count() * round_run_count +
         (study.replication_count() - plan.replication_end()) *
             count_replication_runs(plan.remaining_count()) +
         study.replication_count() *
             count_replication_runs(get_batch_size(stage));
}

// Sets the runs of a stage with candidates.
void set_comparison(pb::ScenarioRequest& stage) {
  pb::Study& study = *stage.mutable_study();
  pb::SensitivityPlan& plan = *study.mutable_sensitivity();
  const int begin = static_cast<int>(plan.batch_begin());
  const auto replication_begin =
      static_cast<std::uint32_t>(get_gains(plan.candidates(begin)).get_count());
  const int remaining_count = static_cast<int>(plan.remaining_count());
  if (remaining_count <= get_batch_size(stage) ||
      replication_begin == study.replication_count()) {
    study.set_is_confirming(true);
    plan.set_remaining_count(std::min(
        plan.candidates_size(), std::max(remaining_count, kMinFinalistCount)));
    stage.set_replication_count(study.replication_count());
    set_seed_offset(kFreshSeedOffset, stage);
  } else {
    plan.set_replication_end(std::min(std::max(2 * replication_begin, 2U),
                                      study.replication_count()));
    stage.set_replication_count(plan.replication_end() - replication_begin);
    set_seed_offset(replication_begin, stage);
  }
  stage.clear_alternatives();
  const int end = begin + count_stage_candidates(stage);
  for (int index = begin; index < end; ++index) {
    pb::ScenarioAlternative& alternative = *stage.add_alternatives();
    alternative.set_name(plan.candidates(index).object_name());
    alternative.set_changes(
        nlohmann::json::array({create_candidate_change(study, index)}).dump());
  }
  if (needs_reference_runs(stage)) stage.add_alternatives()->set_changes("[]");
  stage.set_includes_baseline(true);
}

// Sorts the remaining candidates, and drops those that are worse than another.
void finish_round(pb::SensitivityPlan& plan) {
  const auto begin = plan.mutable_candidates()->pointer_begin();
  const auto end = begin + plan.remaining_count();
  std::stable_sort(begin, end, [](const auto* left, const auto* right) {
    return get_gains(*left).get_mean() > get_gains(*right).get_mean();
  });
  double best_gain = -INFINITY;
  for (auto entry = begin; entry != end; ++entry)
    best_gain = std::max(best_gain, compute_min_gain(get_gains(**entry)));
  const auto dropped =
      std::stable_partition(begin, end, [&](const Candidate* candidate) {
        return compute_max_gain(get_gains(*candidate),
                                plan.reference_shortfall()) >= best_gain;
      });
  plan.set_remaining_count(dropped - begin);
  plan.set_batch_begin(0);
}

void record_gains(const pb::ScenarioResult& result,
                  pb::ScenarioRequest& stage) {
  pb::SensitivityPlan& plan = *stage.mutable_study()->mutable_sensitivity();
  int index = static_cast<int>(plan.batch_begin());
  std::vector<MeanEstimator> batch(count_stage_candidates(stage));
  for (int offset = 0; offset < std::ssize(batch); ++offset)
    batch[offset] = get_gains(plan.candidates(index + offset));
  add_gains(stage, result, batch);
  for (const MeanEstimator& gains : batch)
    plan.mutable_candidates(index++)->set_gains(encode_record(gains));
  plan.set_batch_begin(index);
  if (plan.batch_begin() == plan.remaining_count()) finish_round(plan);
}

}  // namespace

void begin_sensitivity(pb::ScenarioRequest& stage) {
  pb::SensitivityPlan& plan = *stage.mutable_study()->mutable_sensitivity();
  plan.set_remaining_count(plan.candidates_size());
  stage.set_rank_kpi("job_count");
  // Otherwise the first stage is the request itself, which is the reference.
  if (plan.candidates_size() <= get_batch_size(stage)) set_comparison(stage);
  stage.mutable_study()->set_planned_run_count(count_remaining_runs(stage));
}

void advance_sensitivity(const pb::ScenarioResult& result,
                         pb::ScenarioRequest& stage) {
  pb::Study& study = *stage.mutable_study();
  if (study.sensitivity().replication_end() == 0) {
    study.mutable_sensitivity()->set_reference_shortfall(
        measure_shortfall(result.scenario_runs()));
  } else {
    record_gains(result, stage);
  }
  set_comparison(stage);
  study.set_planned_run_count(study.completed_run_count() +
                              count_remaining_runs(stage));
}

nlohmann::json create_candidate_change(const pb::Study& study, int index) {
  const auto question = nlohmann::json::parse(study.question());
  nlohmann::json change = {
      {"object", study.sensitivity().candidates(index).object_name()}};
  change["set"][question["parameter"].get<std::string>()] = question["value"];
  return change;
}

std::vector<RankedCandidate> rank_candidates(const pb::ScenarioRequest& stage,
                                             const pb::ScenarioResult& result) {
  // The replications that have selected a finalist overstate its gain.
  std::vector<MeanEstimator> finalists(count_stage_candidates(stage));
  add_gains(stage, result, finalists);
  const pb::SensitivityPlan& plan = stage.study().sensitivity();
  std::vector<RankedCandidate> ranking;
  double best_gain = -INFINITY;
  for (const Candidate& candidate : plan.candidates()) {
    const bool is_finalist = ranking.size() < finalists.size();
    ranking.push_back(
        {candidate.object_name(),
         is_finalist ? finalists[ranking.size()] : get_gains(candidate),
         is_finalist});
    best_gain = std::max(best_gain, compute_min_gain(ranking.back().gains));
  }
  const double shortfall =
      std::max(plan.reference_shortfall(),
               measure_shortfall(get_reference_runs(stage, result)));
  for (RankedCandidate& entry : ranking)
    entry.may_be_best = compute_max_gain(entry.gains, shortfall) >= best_gain;
  std::ranges::stable_sort(
      ranking, std::greater(), [](const RankedCandidate& entry) {
        return std::pair(entry.is_finalist, entry.gains.get_mean());
      });
  return ranking;
}

}  // namespace twinwarp
