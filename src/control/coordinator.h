#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/node_context.h"
#include "commit/commit_driver.h"
#include "commit/report_collector.h"
#include "consensus/proposer.h"
#include "control/coordinator_state.h"
#include "control/fence_table.h"
#include "control/input_sequencer.h"
#include "control/recovery_meter.h"
#include "control/revision_switcher.h"
#include "placement/primary_selection.h"
#include "sources/hold_manager.h"

namespace twinwarp {

// Leads one epoch: wins its ballot, chooses members and placement, has every LP
// recovered, activates the epoch in the register and runs commit rounds. Any
// change of membership ends it, and a new Coordinator starts the next epoch.
// It does the I/O for a CoordinatorMachine.
class Coordinator {
 public:
  // The last epoch that has begun, whose terms the next one may continue.
  struct LastEpoch {
    pb::Configuration configuration;
    pb::EarlierWaves waves;
    // Absent unless a failure in a large cluster has ended it.
    std::optional<MoveLimits> move_limits;
    bool has_deferred_primaries = false;
  };
  struct Handover {
    std::optional<Proposer::Handover> ballot;
    std::optional<LastEpoch> last_epoch;
  };

  // `handover` is that of this node's last coordinator, if it has just ended.
  Coordinator(const NodeContext& context, CoordinatorState& state,
              Handover handover);

  void tick();
  // Whether a tick now would shorten a stall.
  bool has_urgent_step() const;
  bool has_ended() const {
    return machine_.get_outcome() != Outcome::kPending ||
           proposer_.has_failed();
  }
  // Whether the epoch ended by choice, with the voters' support intact.
  bool should_continue() const {
    return machine_.get_outcome() == Outcome::kContinue;
  }
  bool has_resigned() const {
    return machine_.get_outcome() == Outcome::kResign;
  }
  // Moves the configurations out. Requires: should_continue().
  Handover create_handover();
  bool has_ballot() const { return proposer_.has_ballot(); }
  // Whether the epoch is activated; the functions below require it.
  bool is_running() const { return driver_.has_value(); }

  // A later epoch may have committed more.
  pb::CommitPoint get_commit_point() const;
  // Replies once a quorum has confirmed that there is no later epoch.
  void confirm_commit_point(Callback<pb::CommitPoint> reply);
  void confirm_waves(Duration duration) { driver_->confirm_waves(duration); }
  FenceTable& get_fences() { return fences_; }
  InputSequencer& get_sequencer() { return sequencer_; }
  void hold_sources(const pb::HoldRequest& request,
                    Callback<pb::HoldReply> reply);
  void issue_fence(const pb::CommandFenceRequest& request,
                   Callback<pb::CommandFence> reply);
  void close_source(const pb::CloseSourceRequest& request,
                    Callback<pb::Empty> reply);
  void change_settings(const pb::SettingsChange& change,
                       Callback<pb::Settings> reply);
  absl::StatusOr<pb::SwitchReply> request_switch(
      NodeIndex sender, const pb::SwitchRequest& request) {
    return switcher_->request_switch(sender, request);
  }
  void drain_node(const pb::DrainRequest& request, Callback<pb::Empty> reply);

  // These may be called at any time.
  void record_update(const pb::NodeUpdate& update);
  // Call after each batch of updates.
  void finish_updates();
  // Whether the recovery of `epoch` has started, and the epoch has not ended.
  bool is_in_epoch(std::uint64_t epoch) const {
    return reports_ && epoch == configuration_.epoch() && !has_ended();
  }
  // Requires is_in_epoch().
  pb::RevocationReply revoke_grant(const pb::Grant& grant);
  bool is_elected() const { return machine_.get_phase() != Phase::kElecting; }
  // These require is_elected().
  void confirm_leadership(std::function<void()> done) {
    proposer_.confirm_leadership(std::move(done));
  }
  // Returns `node` with its current disk.
  absl::StatusOr<pb::LostNode> find_disk(NodeIndex node) const;
  // Fails unless `request` names the current disk of its node.
  absl::StatusOr<pb::LostNode> find_declared_disk(
      const pb::DeclareLostRequest& request) const;
  // The caller has found that the node does not respond.
  void declare_lost(const pb::DeclareLostRequest& request,
                    Callback<pb::LostNode> reply);
  pb::ClusterStatus get_status(const pb::StatusRequest& request) const;
  std::string describe_recovery() const;

 private:
  using Phase = CoordinatorMachine::Phase;
  using Outcome = CoordinatorMachine::Outcome;

  std::optional<MoveLimits> find_move_limits() const;
  void finish_election();
  // `now` is the running time.
  bool awaits_support(Time now);
  void suspect_awaited_primaries();
  void check_health();
  void start_recovery();
  // `suspects` may have lost a message of the last epoch.
  void choose_terms(std::set<NodeIndex> suspects);
  void handle_update(const pb::NodeUpdate& update);
  // For each result of ReportCollector::add_report.
  void handle_report(const pb::Report& report);
  // `should_resign`: another control node may not have this problem.
  void block_epoch(BlockingCause cause, bool should_resign);
  void activate_epoch();
  bool may_evicted_node_acknowledge(const std::string& source) const;
  // How long the commit point keeps its lag, for writers that were delayed.
  Duration get_pacing_duration() const;
  void supervise_epoch();
  // Returns whether the epoch should end for a change of membership.
  bool supervise_membership();
  bool supervise_primaries();
  void supervise_commit();
  void record_backup(const pb::SettingsChange& change,
                     Callback<pb::Settings> reply);
  bool may_declare_lost(std::set<NodeIndex> nodes) const;
  absl::Status admit_declaration(const pb::DeclareLostRequest& request);
  void write_declaration(const pb::DeclareLostRequest& request,
                         Callback<pb::LostNode> reply);
  void free_disk_space();
  void request_set_aside() const;
  pb::DiskOwnerTable create_disk_owners() const;
  std::set<NodeIndex> get_lost_nodes() const;
  std::set<NodeIndex> get_drained_nodes() const;
  // The nodes that get no LPs: those drained and those declared lost.
  std::set<NodeIndex> get_excluded_nodes() const;
  std::uint64_t count_missing_copies() const;
  void add_warnings(pb::ClusterStatus& status) const;

  const NodeContext& context_;
  CoordinatorState& state_;
  Membership& membership_;
  ClusterClock& clock_;
  CoordinatorMachine machine_{state_.recovery_attempts,
                              context_.get_running_time()};
  Time next_supervision_time_ = 0;
  // Supervision waits for the voters until this running time; kMaxTime while a
  // quorum answers promptly.
  Time support_deadline_ = kMaxTime;
  mutable Time next_urgent_check_time_ = 0;
  // By clock_, from the start of the recovery on.
  Time last_tick_time_ = 0;
  pb::Configuration configuration_;
  // Until the recovery starts.
  std::optional<LastEpoch> last_epoch_;
  pb::EarlierWaves earlier_waves_;
  // The epoch has ended because members or primaries must change.
  bool has_ended_for_placement_ = false;
  Proposer proposer_;
  HoldManager holds_{context_, proposer_, clock_, state_.sources};
  FenceTable fences_{context_.clock, [this] { return proposer_.get_ballot(); }};
  InputSequencer sequencer_{context_, proposer_, clock_};
  // From the start of the recovery on.
  std::optional<ReportCollector> reports_;
  std::optional<RecoveryMeter> recovery_meter_;
  // These await the activation.
  std::vector<pb::Grant> early_grants_;
  std::vector<pb::DurableWatermark> early_watermarks_;
  std::optional<CommitDriver> driver_;
  std::optional<RevisionSwitcher> switcher_;
  // The result of select_primaries.
  bool has_deferred_primaries_ = false;
  // Their return also changes the members of a log.
  bool has_deferred_members_ = false;
  // No epoch starts for them before this running time.
  Time return_time_ = kMaxTime;
  // The previous epoch had all copies, on the same nodes. Until this running
  // time, status assumes that they remain.
  Time recount_end_time_ = kInfinitePast;
};

}  // namespace twinwarp
