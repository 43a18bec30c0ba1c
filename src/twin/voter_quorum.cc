#include "twin/voter_quorum.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/control.pb.h"
#include "placement/placement.h"

namespace twinwarp {

VoterQuorum::VoterQuorum(TwinService& twin, QuorumRule rule,
                         StatusCallback done)
    : twin_(twin),
      voters_(twin.get_genesis()),
      rule_(rule),
      epoch_(twin.get_configuration().epoch()),
      done_(std::move(done)),
      missing_voters_(voters_.begin(), voters_.end()) {}

void VoterQuorum::record_reply(NodeIndex voter, const absl::Status& status,
                               bool is_repaired) {
  if (is_decided_) return;
  ++reply_count_;
  if (status.ok()) missing_voters_.erase(voter);
  if (is_repaired) ++repaired_count_;
  if (has_quorum()) return confirm_members();
  const std::size_t failure_count =
      reply_count_ + missing_voters_.size() - voters_.size();
  if (rule_ == QuorumRule::kMajority &&
      failure_count == voters_.get_quorum_size()) {
    is_decided_ = true;
    return done_(status);
  }
  if (reply_count_ < voters_.size()) return;
  is_decided_ = true;
  done_(create_quorum_error());
}

bool VoterQuorum::has_quorum() const {
  const bool has_majority = missing_voters_.size() < voters_.get_quorum_size();
  const NodeIndex self = twin_.get_node_index();
  const bool has_local_majority = has_majority && voters_.contains_node(self) &&
                                  !missing_voters_.contains(self);
  switch (rule_) {
    case QuorumRule::kMajority:
      return has_majority;
    case QuorumRule::kLocalMajority:
      return has_local_majority;
    case QuorumRule::kLocalMajorityAfterAll:
      return has_local_majority && reply_count_ == voters_.size();
    case QuorumRule::kRepairedMajorityOrParticipants:
      if (has_majority && reply_count_ == voters_.size() &&
          std::ranges::none_of(missing_voters_, [this](NodeIndex voter) {
            return is_participant(twin_.get_configuration(), voter);
          })) {
        return true;
      }
      break;
  }
  // Repaired voters have forgotten nothing, so their quorum intersects that of
  // each write. Of all voters, at most two have lost data.
  return repaired_count_ >= voters_.get_quorum_size() ||
         missing_voters_.empty();
}

void VoterQuorum::confirm_members() {
  is_decided_ = true;
  twin_.confirm_epoch(epoch_, done_);
}

absl::Status VoterQuorum::create_quorum_error() const {
  return absl::UnavailableError(
      fmt::format("the request needs the control nodes [{}], which do not "
                  "respond or refuse it",
                  fmt::join(missing_voters_, ", ")));
}

}  // namespace twinwarp
