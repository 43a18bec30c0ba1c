#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scenario/statistics/result_aggregator.h"

namespace twinwarp {

// `source` is a pb::RunResult or a pb::ScenarioExecution.
void add_run_counters(const auto& source, std::uint64_t round_count,
                      pb::ScenarioExecution& total) {
  total.set_round_count(total.round_count() + round_count);
  total.set_rolled_back_count(total.rolled_back_count() +
                              source.rolled_back_count());
  total.set_remote_event_count(total.remote_event_count() +
                               source.remote_event_count());
  total.set_remote_anti_message_count(total.remote_anti_message_count() +
                                      source.remote_anti_message_count());
}

// Aggregates replications in any order. Each counts in the result at once, yet
// the result of all is that of their increasing order. With a precision, one
// counts only once it is known to be needed. Runs on an executor thread.
class ResultCollector {
 public:
  // The serialized pb::RunResult messages of each replication.
  using RunResults = std::vector<std::shared_ptr<const std::string>>;
  using Replications = std::map<std::uint32_t, RunResults>;

  struct Update {
    // Has the result, the area series, and the counters of the added runs.
    pb::ScenarioRecord record;
    // If requested: the replications before the first missing one, if any is
    // new.
    std::optional<pb::ScenarioRecord> saved_record;
    std::vector<pb::RunProfile> profiles;
    bool is_settled = false;
    // Whether the result is final.
    bool is_complete = false;
    // Whether fewer replications than the minimum have reached the precision.
    bool is_count_raised = false;
    // Those before the first missing one.
    std::uint32_t ordered_count = 0;
    // The replications before this index will probably be needed.
    std::uint32_t replication_end = 0;
  };

  explicit ResultCollector(pb::ScenarioRecord saved_record)
      : initial_record_(std::move(saved_record)),
        ordered_count_(initial_record_.saved_replication_count()),
        saved_count_(ordered_count_) {}

  Update add_replications(const SharedDefinition& definition,
                          const Replications& replications,
                          bool saves_progress);

 private:
  bool is_precise() const;
  bool is_complete() const;
  void add_next_replication(const std::vector<pb::RunResult>& runs);
  std::uint32_t predict_replication_count() const;
  // `runs` are the parsed `results`.
  void add_replication(std::uint32_t replication, const RunResults& results,
                       const std::vector<pb::RunResult>& runs);

  pb::ScenarioRecord initial_record_;
  // Has the first ordered_count_ replications. Null until the first update.
  std::unique_ptr<ResultAggregator> ordered_;
  std::uint32_t ordered_count_;
  std::uint32_t saved_count_;
  bool is_count_raised_ = false;
  // Parsed, they would take several times the memory.
  Replications early_replications_;
  // Also has those of early_replications_ that count; null while none does.
  std::unique_ptr<ResultAggregator> provisional_;
};

}  // namespace twinwarp
