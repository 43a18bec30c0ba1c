#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "clock/cluster_clock.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "consensus/proposer.h"
#include "sources/close_announcements.h"
#include "sources/source_table.h"

namespace twinwarp {

// Keeps the register and the SourceTable of one coordinator in agreement.
class HoldManager {
 public:
  HoldManager(const NodeContext& context, Proposer& proposer,
              ClusterClock& clock, SourceTable& sources)
      : context_(context),
        proposer_(proposer),
        clock_(clock),
        sources_(sources) {}

  // Loads the sources from the register, at the activation of the epoch.
  void start_epoch();

  // A new holder starts at `commit_time`, or at its entry's decided_time. One
  // that is in the future is durable before `reply`.
  void hold_sources(const pb::HoldRequest& request, Time commit_time,
                    Callback<pb::HoldReply> reply);
  // From the next wave on, nodes register each current watermark of `source`.
  // Returns the announcement's ID; see CloseAnnouncements.
  std::uint64_t announce_close(const std::string& source);
  void record_broadcast(const std::string& source, std::uint64_t id) {
    announcements_.record_broadcast(source, id, clock_.get_time());
  }
  void withdraw_close(const std::string& source, std::uint64_t id) {
    announcements_.withdraw_close(source, id);
  }
  // Whether a watermark has followed the fence of `request`.
  bool is_superseded(const pb::CloseSourceRequest& request) const {
    return announcements_.is_superseded(request);
  }
  // Requires: is_superseded for a close of `source`.
  bool is_superseded_by_repeat(const std::string& source) const {
    return announcements_.is_superseded_by_repeat(source);
  }
  void record_reports(const pb::Watermarks& reports) {
    for (const pb::Watermarks::Entry& report : reports.entries())
      announcements_.record_report(report);
  }
  // Calls `done` once the register does not list the source of `request`.
  void close_source(const pb::CloseSourceRequest& request,
                    std::function<void()> done);

  // Applies deferred closes, follows a clock step that the sources confirm, and
  // ends expired holds unless `is_commit_stalled`.
  void supervise_sources(bool is_commit_stalled);

  // Adds the sources and the warnings about clocks. Returns whether every
  // holder is current and the cluster follows wall-clock.
  bool add_status(pb::ClusterStatus& status) const;

 private:
  // Returns whether a close keeps `entry` from starting a hold, and then adds
  // its source to `reply`.
  bool refuse_closed_source(const pb::HoldRequest::Entry& entry,
                            pb::HoldReply& reply) const;
  bool may_precede_close(const pb::HoldRequest::Entry& entry) const;
  // Supersedes the announced closes of its source if `entry` follows them.
  void order_with_closes(const pb::HoldRequest::Entry& entry);
  bool is_closing(const std::string& source) const;
  void apply_pending_closes();
  // Starts the outages of the pollers whose next poll is overdue.
  void close_overdue_pollers();
  void store_lags();
  void write_sources(absl::FunctionRef<void(pb::ControlState&)> update_holders,
                     std::function<void()> done);

  const NodeContext& context_;
  Proposer& proposer_;
  ClusterClock& clock_;
  SourceTable& sources_;
  CloseAnnouncements announcements_{context_.clock};
  std::vector<std::pair<pb::CloseSourceRequest, std::function<void()>>>
      pending_closes_;
  Time epoch_start_time_ = kMinTime;
  Time next_close_time_ = kMinTime;
  Time next_lag_check_time_ = kMinTime;
};

}  // namespace twinwarp
