#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "cluster/revision.pb.h"
#include "ingest/primary_admission.h"
#include "membership/peer_monitor.h"
#include "placement/load_sampler.h"
#include "replication/history_maintainer.h"
#include "replication/log_writer.h"
#include "twin/live_timeline.h"
#include "twin/node_state.h"
#include "twin/participant_machine.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Runs the LPs of which this node is the primary: admits their readings,
// simulates them, logs their history and grants time. All of that may precede
// the epoch's activation, for which only the verdicts and the coordinator wait.
class PrimaryRuntime {
 public:
  // Builds the engine from `snapshot`. `configuration`, `monitor` and `writer`
  // must outlive the runtime. `statistics` accumulates.
  PrimaryRuntime(const NodeContext& context, NodeState& state,
                 const pb::Configuration& configuration, PeerMonitor& monitor,
                 LogWriter& writer, Snapshot snapshot,
                 NodeStatistics& statistics);

  void start_running();
  bool is_running() const { return is_running_; }
  bool is_active() const { return maintainer_.has_value(); }
  // The first wave activates the runtime.
  void handle_wave(const pb::Directive& directive);
  void handle_batch(NodeIndex sender, const pb::EventBatch& batch);
  void handle_acknowledgement(NodeIndex sender, std::uint64_t batch_count) {
    links_.record_acknowledgement(sender, batch_count);
  }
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
  PeerMonitor& monitor_;
  LogWriter& writer_;
  NodeStatistics& statistics_;
  const NodeStatistics initial_statistics_;
  const bool has_lps_;
  EventLinks links_;
  LiveTimeline timeline_;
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
};

}  // namespace twinwarp
