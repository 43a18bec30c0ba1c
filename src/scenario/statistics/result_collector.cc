#include "scenario/statistics/result_collector.h"

#include "rpc/message_codec.h"

namespace twinwarp {
namespace {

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
    add_replication(replication, results, runs);
  }
  const ResultAggregator& aggregator = provisional_ ? *provisional_ : *ordered_;
  aggregator.encode_result(update.record, /*includes_state=*/false);
  update.is_settled = aggregator.is_settled();
  if (saves_progress && ordered_count_ > saved_count_ &&
      ordered_count_ < initial_record_.request().replication_count()) {
    saved_count_ = ordered_count_;
    pb::ScenarioRecord& saved = update.saved_record.emplace();
    saved.set_saved_replication_count(saved_count_);
    ordered_->encode_result(saved, /*includes_state=*/true);
  }
  return update;
}

void ResultCollector::add_replication(std::uint32_t replication,
                                      const RunResults& results,
                                      const std::vector<pb::RunResult>& runs) {
  TWINWARP_CHECK(replication >= ordered_count_ &&
                 !early_replications_.contains(replication));
  if (provisional_ == nullptr && replication > ordered_count_)
    provisional_ = std::make_unique<ResultAggregator>(*ordered_);
  if (provisional_ != nullptr) provisional_->add_replication(replication, runs);
  if (replication == ordered_count_) {
    ordered_->add_replication(ordered_count_++, runs);
  } else {
    early_replications_[replication] = results;
  }
  while (const auto next = early_replications_.extract(ordered_count_))
    ordered_->add_replication(ordered_count_++,
                              parse_run_results(next.mapped()));
  if (early_replications_.empty()) provisional_.reset();
}

}  // namespace twinwarp
