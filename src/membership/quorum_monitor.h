#pragma once

#include <map>

#include "absl/status/status.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Sends this node's failure reports and requests to join, and infers from their
// replies whether it reaches a quorum of the voters. It adds no call of its
// own, because all nodes would send it just when the voters are busiest.
class QuorumMonitor {
 public:
  explicit QuorumMonitor(const NodeContext& context) : context_(context) {}

  // A call, not a message, so that a cut link is noticed and relayed, and a
  // dead connection is replaced.
  template <typename Request>
  void call_voters(const Request& request) {
    for (const NodeIndex voter : context_.voters) {
      call_times_.try_emplace(voter, context_.tasks.get_observed_time());
      context_.messenger.call_peer<pb::Empty>(
          voter, Lane::kLive, request, context_.get_failure_timeout(),
          [this, voter](const absl::StatusOr<pb::Empty>& reply) {
            if (reply.ok()) call_times_.erase(voter);
          });
    }
  }

  // Call for each directive. A new epoch or commit shows that a quorum works.
  void record_progress(std::uint64_t epoch, Time commit_time);

  // Fails with kUnavailable if no quorum has answered for the failure timeout.
  // The owner must then repeat call_voters, which alone may end that.
  absl::Status check_quorum() const;

 private:
  const NodeContext& context_;
  // By voter: the observed time of the first call since its last reply.
  std::map<NodeIndex, Time> call_times_;
  std::uint64_t epoch_ = 0;
  Time commit_time_ = kMinTime;
};

}  // namespace twinwarp
