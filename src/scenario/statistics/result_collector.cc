#include "scenario/statistics/result_collector.h"

#include <algorithm>
#include <cmath>

#include "rpc/message_codec.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// A few samples often underestimate the variance, and each further round of
// replications takes as long as a run.
constexpr std::uint32_t kSpareReplicationCount = 2;

std::vector<pb::RunResult> parse_run_results(
    const ResultCollector::RunResults& results) {
  std::vector<pb::RunResult> runs;
  for (const auto& result : results)
    runs.push_back(parse_message<pb::RunResult>(*result));
  return runs;
}

}  // namespace

ResultCollector::Update ResultCollector::add_replications(
    const SharedDefinition& definition, const Replications& replications,
    bool saves_progress) {
  if (ordered_ == nullptr) {
    ordered_ = std::make_unique<ResultAggregator>(definition,
                                                  initial_record_.request());
    if (ordered_count_ > 0) ordered_->restore_state(initial_record_);
  }
  Update update;
  pb::ScenarioExecution& counters = *update.record.mutable_execution();
  for (const auto& [replication, results] : replications) {
    const std::vector<pb::RunResult> runs = parse_run_results(results);
    for (const pb::RunResult& run : runs) {
      add_run_counters(run, run.profile().round_count(), counters);
      update.profiles.push_back(run.profile());
    }
    if (!is_complete()) add_replication(replication, results, runs);
  }
  const ResultAggregator& aggregator = provisional_ ? *provisional_ : *ordered_;
  // With a precision, a replication that no result has yet may end first.
  if (provisional_ || ordered_count_ > 0)
    aggregator.encode_result(update.record, /*includes_state=*/false);
  update.is_settled = aggregator.is_settled();
  update.is_complete = is_complete();
  update.is_count_raised = is_count_raised_;
  update.ordered_count = ordered_count_;
  update.replication_end = predict_replication_count();
  // A saved record lacks is_count_raised_.
  if (saves_progress && ordered_count_ > saved_count_ && !update.is_complete &&
      !is_count_raised_) {
    saved_count_ = ordered_count_;
    pb::ScenarioRecord& saved = update.saved_record.emplace();
    saved.set_saved_replication_count(saved_count_);
    ordered_->encode_result(saved, /*includes_state=*/true);
  }
  return update;
}

bool ResultCollector::is_precise() const {
  return initial_record_.request().has_precision() &&
         ordered_count_ >= kFirstReplicationCount &&
         ordered_->compute_precision_ratio() <= 1;
}

bool ResultCollector::is_complete() const {
  const pb::ScenarioRequest& request = initial_record_.request();
  return ordered_count_ == request.replication_count() ||
         (ordered_count_ >= request.settling().min_replication_count() &&
          is_precise());
}

void ResultCollector::add_next_replication(
    const std::vector<pb::RunResult>& runs) {
  // Only the minimum lets a replication follow precise ones.
  is_count_raised_ |= is_precise();
  ordered_->add_replication(ordered_count_++, runs);
}

std::uint32_t ResultCollector::predict_replication_count() const {
  const pb::ScenarioRequest& request = initial_record_.request();
  if (!request.has_precision() || ordered_count_ < kFirstReplicationCount)
    return count_initial_replications(request);
  // An interval narrows with the square root of the count.
  const double ratio = ordered_->compute_precision_ratio();
  return static_cast<std::uint32_t>(std::clamp<double>(
      std::ceil(ordered_count_ * ratio * ratio) + kSpareReplicationCount,
      request.settling().min_replication_count(), request.replication_count()));
}

void ResultCollector::add_replication(std::uint32_t replication,
                                      const RunResults& results,
                                      const std::vector<pb::RunResult>& runs) {
  TWINWARP_CHECK(replication >= ordered_count_ &&
                 !early_replications_.contains(replication));
  const pb::ScenarioRequest& request = initial_record_.request();
  const std::uint32_t needed_count = request.has_precision()
                                         ? kFirstReplicationCount
                                         : request.replication_count();
  if (replication < needed_count) {
    if (provisional_ == nullptr && replication > ordered_count_)
      provisional_ = std::make_unique<ResultAggregator>(*ordered_);
    if (provisional_ != nullptr)
      provisional_->add_replication(replication, runs);
  }
  if (replication == ordered_count_) {
    add_next_replication(runs);
  } else {
    early_replications_[replication] = results;
  }
  while (early_replications_.contains(ordered_count_) && !is_complete()) {
    const auto next = early_replications_.extract(ordered_count_);
    add_next_replication(parse_run_results(next.mapped()));
  }
  if (early_replications_.lower_bound(needed_count) ==
      early_replications_.begin())
    provisional_.reset();
}

}  // namespace twinwarp
