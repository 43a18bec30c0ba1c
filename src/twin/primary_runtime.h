#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "cluster/revision.pb.h"
#include "ingest/primary_admission.h"
#include "membership/peer_monitor.h"
#include "placement/load_sampler.h"
#include "replication/history_maintainer.h"
#include "twin/participant_machine.h"
#include "twin/primary_term.h"

namespace twinwarp {

// Runs a PrimaryTerm for one epoch: admits the readings of its LPs,
// simulates them, logs their history and grants time. All of that may precede
// the epoch's activation, for which only the verdicts and the coordinator wait.
class PrimaryRuntime {
 public:
  // `recover`, `monitor` and `term` must outlive the runtime. `statistics`
  // accumulates.
  PrimaryRuntime(const NodeContext& context, NodeState& state,
                 const pb::Directive& recover, PeerMonitor& monitor,
                 PrimaryTerm& term, NodeStatistics& statistics);

  void start_running();
  bool is_running() const { return is_running_; }
  bool is_active() const { return maintainer_.has_value(); }
  // The first wave activates the runtime.
  void handle_wave(const pb::Directive& directive);
  // Interrupts the requests in progress.
  void end_epoch();

  // These require is_running().
  void admit_readings(const pb::AdmitRequest& request,
                      Callback<pb::AdmitReply> reply);
  void tick();
  // Returns whether work remains.
  bool run_slice();
  void update_grant(bool is_engine_idle);

  // These require is_active().
  void record_commit(Time time) { admission_.record_commit(time); }
  absl::StatusOr<pb::SpeculativeReply> read_state(ObjectIndex object);
  pb::SwitchReport handle_switch_directive(
      const pb::SwitchDirective& directive);
  // Calls `send_report` once the reported history is durable.
  void report_wave(const ParticipantMachine::Wave& wave,
                   std::function<void(pb::Report)> send_report);

 private:
  void add_warnings(pb::Report& report) const;
  void update_statistics();

  const NodeContext& context_;
  NodeState& state_;
  LoadSampler load_{context_.clock, context_.model.lp_count};
  const pb::Configuration& configuration_;
  LogWriter& writer_;
  NodeStatistics& statistics_;
  const NodeStatistics& initial_statistics_;
  const bool has_lps_;
  EventLinks& links_;
  LiveTimeline& timeline_;
  GrantIssuer grants_;
  PrimaryAdmission admission_;
  // From the activation on.
  std::optional<HistoryMaintainer> maintainer_;
  bool is_running_ = false;
  // The latest time that was reported.
  Time reported_time_ = kMinTime;
  // Readings were written since the last slice that finished its work.
  bool has_new_readings_ = false;
  // Of the last pb::SwitchDirective.
  std::uint64_t switch_round_ = 0;
  bool is_history_complete_ = false;
  Lifetime lifetime_;
};

}  // namespace twinwarp
