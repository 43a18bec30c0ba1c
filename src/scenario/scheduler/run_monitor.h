#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "scenario/context.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// The scheduler's side of one attempt at a run. It starts the run, renews its
// lease and detects its failure. Destruction aborts the run, unless the next
// scheduler can recover it.
class RunMonitor {
 public:
  // The attempt fails if the run makes no progress for `stall_timeout`. It
  // also fails once a worker has blocked it for `block_timeout`, and for longer
  // than it had run before.
  RunMonitor(ScenarioContext& context, pb::RunSpecification specification,
             Duration stall_timeout, Duration block_timeout = kMaxTime);
  RunMonitor(const RunMonitor&) = delete;
  RunMonitor& operator=(const RunMonitor&) = delete;
  ~RunMonitor();

  void tick();

  std::uint64_t get_run_id() const { return run_id_; }
  const pb::RunSpecification& get_specification() const {
    return specification_;
  }
  const std::vector<NodeIndex>& get_nodes() const { return nodes_; }
  // Of each node, at the start.
  const std::vector<std::uint64_t>& get_incarnations() const {
    return incarnations_;
  }
  Duration get_age() const {
    return context_.get_monotonic_time() - start_time_;
  }

  // The time between polls that showed progress, so without the start and
  // without long stalls.
  Duration get_advancing_duration() const { return advancing_duration_; }

  // Extrapolates the progress, or a stall of a run on one node, once that has
  // lasted a second.
  std::optional<Duration> estimate_remaining_duration() const;

  // A result becomes a failure if a node of the run fails later.
  const pb::RunStatus& get_status() const { return status_; }
  bool has_outcome() const {
    return status_.has_result() || status_.has_failure();
  }
  // Whether it has failed by `block_timeout`.
  bool is_blocked() const { return is_blocked_; }
  // Returns the serialized pb::RunResult, once.
  std::string take_result() { return std::move(*status_.mutable_result()); }

 private:
  void send_poll(const pb::RunPoll& poll);
  void handle_status(absl::StatusOr<pb::RunStatus> status);
  void check_members();
  void record_starved_nodes();
  void check_blocking_workers();
  void fail_attempt(std::string message, NodeIndex suspected_node);

  ScenarioContext& context_;
  const pb::RunSpecification specification_;
  const std::vector<NodeIndex> nodes_;
  const std::uint64_t run_id_;
  const Duration stall_timeout_;
  const Duration block_timeout_;
  const Time start_time_;
  // The configuration's incarnation of each node, at the start.
  std::vector<std::uint64_t> incarnations_;
  std::uint64_t checked_epoch_ = 0;
  Time last_progress_time_;
  // The first progress above 0, which follows the loading of the start state.
  double first_progress_ = 0;
  Time first_progress_time_ = 0;
  Duration advancing_duration_ = 0;
  // Since when each node is starved. Omits unavoidable_nodes_.
  std::map<NodeIndex, Time> starvation_times_;
  // Those that were chosen although they were known to be starved.
  std::set<NodeIndex> unavoidable_nodes_;
  bool is_blocked_ = false;
  bool is_polling_ = false;
  pb::RunStatus status_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
