#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "membership/peer_monitor.h"
#include "replication/log_recovery.h"
#include "twin/node_state.h"
#include "twin/participant_machine.h"
#include "twin/primary_runtime.h"
#include "twin/twin_service.h"

namespace twinwarp {

// This node's part in one epoch: recovers its LPs or continues its term, hands
// them to a PrimaryRuntime, relays and reports the waves, and watches its
// peers. It must be destroyed before a later epoch changes a replica.
class EpochSession {
 public:
  // Forwards `compressed`, the wire form of `recover`, and starts the recovery.
  // It replaces `term` unless that continues. `statistics` accumulates.
  EpochSession(const NodeContext& context, NodeState& state,
               std::unique_ptr<PrimaryTerm>& term, pb::Directive recover,
               const pb::Directive& compressed, NodeStatistics& statistics);

  std::uint64_t get_number() const { return recover_.epoch(); }
  // Of the last epoch that was activated before this one.
  std::uint64_t get_previous_number() const {
    return recover_.recover().previous().epoch();
  }
  bool is_recovered() const { return runtime_.has_value(); }
  bool is_running() const { return runtime_ && runtime_->is_running(); }
  bool is_active() const { return runtime_ && runtime_->is_active(); }
  bool is_connected() const { return monitor_.is_connected(); }

  bool is_next_wave(const pb::Directive::Wave& wave) const {
    return machine_.is_next_wave(wave);
  }
  // Bounds the time since the coordinator sent `wave`, which is the next one.
  Duration get_max_delay(const pb::Directive::Wave& wave) const;
  // For the next wave. The first one activates the epoch.
  void handle_directive(const pb::Directive& directive);
  // `neighbor` in a tree has sent a message of this epoch.
  void record_message(NodeIndex neighbor) { monitor_.record_reply(neighbor); }
  void handle_link_failure(NodeIndex peer) { monitor_.suspect_peer(peer); }

  PrimaryRuntime& get_runtime() {
    TWINWARP_CHECK(runtime_.has_value());
    return *runtime_;
  }

  void tick();
  // Returns whether work remains.
  bool run_slice();

 private:
  bool continues_term() const;
  const pb::Configuration& get_configuration() const {
    return recover_.recover().next();
  }
  void watch_partners();
  void start_recovery();
  RecoveryOutcome continue_term();
  void restore_recovered_lp(LpIndex lp);
  void finish_recovery(const RecoveryOutcome& outcome);

  const NodeContext& context_;
  NodeState& state_;
  std::unique_ptr<PrimaryTerm>& term_;
  const pb::Directive recover_;
  NodeStatistics& statistics_;
  const Time start_time_ = context_.clock.get_monotonic_time();
  ParticipantMachine machine_;
  PeerMonitor monitor_;

  std::optional<LogRecovery> recovery_;
  std::vector<Snapshot> snapshots_;

  // Empty until the LPs are recovered.
  std::optional<PrimaryRuntime> runtime_;
  Time next_probe_time_ = 0;
};

}  // namespace twinwarp
