#include "twin/problem_recorder.h"

#include <algorithm>

#include "commit/report_collector.h"

namespace twinwarp {
namespace {

void add_failure(ObjectIndex object, std::uint32_t code, pb::Report& report) {
  report.set_failed_object_count(report.failed_object_count() + 1);
  if (report.failed_objects_size() == kMaxProblemCount) return;
  pb::FailedObject& entry = *report.add_failed_objects();
  entry.set_object(object);
  entry.set_code(code);
}

void add_disagreement(ObjectIndex object, const Disagreement& disagreement,
                      pb::Report& report) {
  report.set_disagreement_count(report.disagreement_count() + 1);
  if (report.disagreements_size() == kMaxProblemCount) return;
  pb::ObjectDisagreement& entry = *report.add_disagreements();
  entry.set_object(object);
  entry.set_code(disagreement.code);
  entry.set_since(disagreement.since);
}

}  // namespace

ProblemRecorder::ProblemRecorder(const Model& model, const Snapshot& snapshot)
    : model_(model) {
  for (const ObjectState& state : snapshot.objects) {
    record_state(snapshot.time, state.object, state.bytes);
  }
}

void ProblemRecorder::record_state(Time time, ObjectIndex object,
                                   std::string_view state) {
  const Problem problem{time, get_failure_code(state),
                        model_.find_disagreement(state)};
  if (problem.failure_code != 0 || problem.disagreement ||
      problems_.contains(object)) {
    problems_[object].push_back(problem);
  }
}

void ProblemRecorder::revoke_history(Time time, ObjectIndex object) {
  if (const auto entry = problems_.find(object); entry != problems_.end()) {
    std::erase_if(entry->second, [time](const Problem& problem) {
      return problem.time >= time;
    });
  }
}

void ProblemRecorder::add_problems(Time commit_time, pb::Report& report) {
  for (auto& [object, problems] : problems_) {
    const auto uncommitted =
        std::ranges::upper_bound(problems, commit_time, {}, &Problem::time);
    if (uncommitted == problems.begin()) continue;
    const Problem& last = uncommitted[-1];
    bool is_current = last.failure_code != 0;
    if (is_current) add_failure(object, last.failure_code, report);
    if (last.disagreement && last.disagreement->until > commit_time) {
      add_disagreement(object, *last.disagreement, report);
      is_current = true;
    }
    problems.erase(problems.begin(), uncommitted - (is_current ? 1 : 0));
  }
  std::erase_if(problems_,
                [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace twinwarp
