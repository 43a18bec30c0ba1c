#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "cluster/revision.pb.h"
#include "commit/tree_reducer.h"
#include "ingest/primary_admission.h"
#include "membership/bulk_lane_monitor.h"
#include "membership/load_meter.h"
#include "membership/peer_monitor.h"
#include "replication/history_maintainer.h"
#include "replication/log_writer.h"
#include "replication/lp_recovery.h"
#include "twin/live_timeline.h"
#include "twin/node_state.h"
#include "twin/participant_machine.h"
#include "twin/twin_service.h"

namespace twinwarp {

// This node's part in one epoch: recovers its LPs, and once the epoch is
// activated admits their readings, simulates them and answers commit rounds.
// It must be destroyed before a later epoch changes a replica.
class Epoch {
 public:
  // Forwards `compressed`, the wire form of `recover`, and starts the recovery.
  // `statistics` accumulates.
  Epoch(const NodeContext& context, NodeState& state, pb::Directive recover,
        const pb::Directive& compressed, NodeStatistics& statistics);

  std::uint64_t get_number() const { return recover_.epoch(); }
  NodeIndex get_parent() const { return tree_.get_position().parent; }
  const std::vector<NodeIndex>& get_children() const {
    return tree_.get_position().children;
  }
  bool is_active() const { return active_.has_value(); }
  bool is_connected() const { return monitor_.is_connected(); }

  // False after a lost wave; only a new epoch repairs that.
  bool is_next_wave(const pb::Directive::Wave& wave) const {
    return machine_.is_next_wave(wave);
  }
  // Bounds the time since the coordinator sent `wave`, which is the next one.
  Duration get_max_delay(const pb::Directive::Wave& wave) const;
  // For the next wave. The first one activates the epoch.
  void handle_directive(const pb::Directive& directive);
  // Requires: is_active().
  pb::SwitchReport handle_switch_directive(
      const pb::SwitchDirective& directive);
  void handle_report(NodeIndex child, const pb::Report& report);
  void handle_batch(NodeIndex sender, const pb::EventBatch& batch);
  void handle_acknowledgement(NodeIndex sender, std::uint64_t batch_count) {
    links_.record_acknowledgement(sender, batch_count);
  }
  void handle_eviction() { monitor_.replace_connections(); }
  void handle_link_failure(NodeIndex peer) { monitor_.suspect_peer(peer); }

  // These require is_active().
  void record_commit(Time time) { active_->admission.record_commit(time); }
  void admit_readings(const pb::AdmitRequest& request,
                      Callback<pb::AdmitReply> reply);
  absl::StatusOr<pb::SpeculativeReply> read_state(ObjectIndex object) const;

  void tick();
  // Returns whether work remains.
  bool run_slice();
  // Fails the requests in progress.
  void abort_requests();

 private:
  // What exists once the epoch is activated.
  struct Active {
    explicit Active(Epoch& epoch);

    LogWriter writer;
    GrantIssuer grants;
    PrimaryAdmission admission;
    HistoryMaintainer maintainer;
    LoadMeter load;
  };

  using Wave = ParticipantMachine::Wave;

  const pb::Configuration& get_configuration() const {
    return recover_.recover().next();
  }
  void watch_partners();
  void start_recovery();
  void restore_recovered_lp(LpIndex lp, const RecoveryOutcome& outcome);
  void finish_lp_recovery(const absl::Status& status);
  void update_grant(bool is_engine_idle);
  void report_wave(const Wave& wave);
  void add_warnings(pb::Report& report) const;
  void update_statistics();

  const NodeContext& context_;
  NodeState& state_;
  const pb::Directive recover_;
  NodeStatistics& statistics_;
  const NodeStatistics initial_statistics_;
  ParticipantMachine machine_;
  PeerMonitor monitor_;
  BulkLaneMonitor bulk_lanes_{context_, get_configuration(), monitor_};
  TreeReducer tree_;
  EventLinks links_;

  RecoveryClient recovery_client_;
  // One for each LP of which this node is the primary.
  std::list<LpRecovery> recoveries_;
  std::vector<Snapshot> snapshots_;
  pb::Report recovery_report_;

  // Null until the LPs are recovered.
  std::unique_ptr<LiveTimeline> timeline_;
  std::optional<Active> active_;
  // The latest time that was reported.
  Time reported_time_ = kMinTime;
  // Readings were written since the last slice that finished its work.
  bool has_new_readings_ = false;
  // Of the last pb::SwitchDirective.
  std::uint64_t switch_round_ = 0;
  bool is_history_complete_ = false;
  Time next_probe_time_ = 0;
};

}  // namespace twinwarp
