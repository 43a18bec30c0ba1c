#include "membership/quorum_monitor.h"

#include <fmt/format.h>

#include <vector>

namespace twinwarp {

void QuorumMonitor::record_progress(std::uint64_t epoch, Time commit_time) {
  if (epoch > epoch_ || commit_time > commit_time_) call_times_.clear();
  epoch_ = epoch;
  commit_time_ = commit_time;
}

absl::Status QuorumMonitor::check_quorum() const {
  const Duration timeout = context_.get_failure_timeout();
  std::vector<NodeIndex> silent_voters;
  for (const auto& [voter, call_time] : call_times_) {
    if (context_.tasks.get_observed_time() - call_time >= timeout)
      silent_voters.push_back(voter);
  }
  if (silent_voters.size() + context_.get_quorum_size() <=
      context_.voters.size()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(fmt::format(
      "node {} has no quorum: the control nodes [{}] do not answer it",
      context_.get_index(), fmt::join(silent_voters, ", ")));
}

}  // namespace twinwarp
