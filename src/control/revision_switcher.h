#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "base/lifetime.h"
#include "clock/cluster_clock.h"
#include "cluster/coordinator_client.h"
#include "cluster/revision.pb.h"
#include "commit/commit_driver.h"
#include "flow/request_control.h"

// The switch to another revision of the model; see docs/internals/versions.md.
namespace twinwarp {

// On any node: has `revision` chosen, and returns its switch, which may lie
// ahead. Fails with kAlreadyExists if its parent is no longer the newest
// revision, and with kUnavailable if the outcome is unknown.
void apply_revision(const NodeContext& context, CoordinatorClient& coordinator,
                    pb::Revision revision, Callback<pb::VersionSwitch> done,
                    RequestCheck check_awaited);

// The coordinator's part, during one activated epoch. It also keeps the commit
// point from passing a switch, since only a recovery migrates the state.
class RevisionSwitcher {
 public:
  // `proposer` and `driver` must be destroyed together with the switcher.
  // `change_time` is that of CoordinatorState.
  RevisionSwitcher(const NodeContext& context, Proposer& proposer,
                   const ClusterClock& clock, CommitDriver& driver,
                   Time& change_time);

  absl::StatusOr<pb::SwitchReply> request_switch(
      NodeIndex sender, const pb::SwitchRequest& request);

  // True once the commit point has reached a switch, and if a participant has
  // failed a step that holds the commit point.
  bool needs_new_epoch() const {
    return has_failed_ || driver_.get_commit_time() >= get_next_switch_time();
  }

  // Whether no switch lies ahead, or is being chosen.
  bool is_idle() const {
    return step_ == Step::kIdle && get_next_switch_time() == kMaxTime;
  }

 private:
  // Each but the first is a round of directives to all participants.
  enum class Step {
    kIdle,
    // They store the revision and load its model.
    kLoading,
    // They stop admitting readings beyond a time, and report their last one.
    // The switch is then written to the register.
    kLimiting,
    // They record the switch, and so can store the readings of new sensors.
    kRecording,
    // They admit all readings again.
    kReleasing,
  };

  Time get_next_switch_time() const;
  bool may_start_switch() const;
  void start_round(Step step);
  bool is_required(NodeIndex node) const;
  void handle_report(
      NodeIndex node,
      const absl::StatusOr<RoutedReply<pb::SwitchReport>>& report);
  void finish_round();
  void write_switch();

  const NodeContext& context_;
  Proposer& proposer_;
  const ClusterClock& clock_;
  CommitDriver& driver_;
  Time& change_time_;
  // The version that this epoch runs.
  const VersionIndex version_;
  Step step_ = Step::kIdle;
  pb::SwitchDirective directive_;
  // Of the current round.
  std::set<NodeIndex> pending_nodes_;
  std::uint32_t loaded_voter_count_ = 0;
  bool is_round_complete_ = false;
  Time last_reading_time_ = kMinTime;
  // The participants whose direct link has failed a call.
  std::set<NodeIndex> relayed_nodes_;
  bool has_failed_ = false;
  Lifetime lifetime_;
};

}  // namespace twinwarp
