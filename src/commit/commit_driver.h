#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "clock/cluster_clock.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "commit/bulk_steps.h"
#include "commit/grant_table.h"
#include "commit/lateness_pacer.h"
#include "consensus/proposer.h"
#include "flow/flow_controller.h"
#include "sources/loss_announcer.h"
#include "sources/source_table.h"

namespace twinwarp {

// Advances the commit point during one activated epoch, on the coordinator. The
// primaries' grants, or else a wave, give a time through which history is final
// and durable, which is then written to the register. Waves overlap.
class CommitDriver {
 public:
  // `proposer` must be destroyed together with the driver. No time is closed
  // before the running time `reopen_end_time`, which the driver may raise.
  // It lowers that time when `lateness` is lowered.
  CommitDriver(const NodeContext& context, Proposer& proposer,
               const ClusterClock& clock, SourceTable& sources,
               Time& reopen_end_time, LatenessPacer& pacer,
               pb::EarlierWaves earlier_waves);

  // Starts a wave if one is due. Cheap; called after anything that may matter.
  void advance_round();
  // For each result of ReportCollector::add_report.
  void handle_report(const pb::Report& report);
  // For ReportCollector::get_broadcast_wave.
  void record_broadcast(std::uint64_t wave_number);
  void record_grant(const pb::Grant& grant) { grants_.record_grant(grant); }
  pb::RevocationReply revoke_grant(const pb::Grant& grant);

  // A quorum has accepted this time.
  Time get_commit_time() const { return commit_time_; }
  Time get_final_time() const { return final_time_; }
  // No later time has been closed.
  Time get_close_time() const { return close_time_; }
  // No later time will be closed. Requires: time >= get_close_time().
  void set_time_limit(Time time) {
    TWINWARP_CHECK(time >= close_time_);
    time_limit_ = time;
  }
  // Whether the primaries could continue their terms in an epoch that starts
  // now.
  bool may_continue_terms() const {
    return !bulk_steps_.is_active() &&
           final_time_ == proposer_.get_commit_time();
  }
  // Includes those of this epoch.
  const pb::EarlierWaves& get_waves() const { return all_waves_; }
  // The report of the last wave.
  const std::optional<pb::Report>& get_report() const { return report_; }

  // Calls `done` once every node has received a directive sent after this call.
  void notify_after_broadcast(std::function<void()> done);

  // For `duration`, reads wait for waves, which are therefore frequent and are
  // confirmed by a quorum even if they commit nothing.
  void confirm_waves(Duration duration);

  pb::FlowLimit get_flow_limit() const {
    return flow_.get_directive().value_or(pb::FlowDirective()).limit();
  }
  // Of the oldest wave that a primary has not answered; 0 without one.
  Duration get_wave_age() const;
  bool is_stalled() const;
  // How long after the last change of the settings or the plant the next may
  // start. Each needs an epoch, and so would add to the stalls before it.
  Duration get_min_change_interval() const;
  // Says in one line what limits the commit point.
  std::string describe_limit() const;

 private:
  struct Wave {
    Time start_time = 0;
    Time close_time = 0;
    // Later than close_time while the simulation has a backlog.
    Time target_time = 0;
  };

  // The value of reopen_end_time_ if ingest is blocked now.
  Time get_max_reopen_end_time() const;
  Time get_clock_limit() const;
  // The time to which ingest could be closed now.
  Time get_target_time() const;
  Duration get_wave_interval(Time target) const;
  // Returns whether bulk steps determine the waves.
  bool advance_bulk_steps();
  void start_wave(std::optional<Time> bulk_split_time = std::nullopt);
  void send_clock_update();
  void use_grants(Time target);
  void log_saturation(const pb::Report& report);
  void control_flow(const pb::FlowReport& report);
  void announce_commit();
  void write_final_time(Time time,
                        const std::vector<std::uint64_t>& batch_counts);

  const NodeContext& context_;
  Proposer& proposer_;
  const ClusterClock& clock_;
  SourceTable& sources_;
  // Before this running time, writers that waited for disk space can still
  // write.
  Time& reopen_end_time_;
  LatenessPacer& pacer_;

  // The waves that some primary has not answered.
  std::deque<Wave> waves_;
  std::uint64_t wave_number_ = 0;
  pb::EarlierWaves all_waves_;
  // No wave of an earlier epoch has closed a later time than the last wave.
  bool has_closed_earlier_time_ = !all_waves_.has_close_time();
  // The last wave that every node has answered.
  std::uint64_t broadcast_wave_number_ = 0;
  // The last such wave after which a quorum has confirmed the ballot.
  std::uint64_t confirmed_wave_number_ = 0;
  Time confirmation_end_time_ = kInfinitePast;
  Time wave_start_time_ = kInfinitePast;
  // The same without the waves that only repeat an earlier one.
  Time round_start_time_ = kInfinitePast;
  Time clock_update_time_ = kInfinitePast;
  Duration mean_wave_duration_ = 0;
  // The answered waves since final_time_ advanced.
  std::uint32_t failed_wave_count_ = 0;
  // The start of the first wave since the last one that gave a GVT.
  std::optional<Time> in_flight_since_;
  Time commit_time_;
  Time announced_time_ = kMinTime;
  Time final_time_;
  Time close_time_;
  const Time initial_commit_time_ = commit_time_;
  BulkSteps bulk_steps_{context_.get_settings().segment_duration(),
                        context_.memory_budget_bytes};
  Time time_limit_ = kMaxTime;
  std::optional<pb::Report> report_;
  bool is_saturation_logged_ = context_.backoff.is_saturated();
  FlowController flow_;
  LossAnnouncer losses_{sources_};
  GrantTable grants_;
  // The running time at which final_time_ last advanced.
  Time advance_time_ = kInfinitePast;
  // Each with the number of its wave.
  std::deque<std::pair<std::uint64_t, std::function<void()>>>
      broadcast_waiters_;
};

}  // namespace twinwarp
