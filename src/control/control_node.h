#pragma once

#include <list>
#include <memory>

#include "commit/read_meter.h"
#include "consensus/voter.h"
#include "control/coordinator.h"

namespace twinwarp {

// The role of nodes 0 to 4: votes on the control register, stands for election
// when the coordinator is silent, and serves as the coordinator if it wins.
class ControlNode {
 public:
  ControlNode(const NodeContext& context, const ClusterView& view,
              ClusterClock& clock);

  void tick();
  // Cheap; called before messages are flushed.
  void advance_failover() {
    if (coordinator_ && coordinator_->has_urgent_step()) tick();
  }
  // For the result of TreeRelay::flush_updates.
  void handle_updates(const pb::UpdateBatch& batch);

 private:
  // Returns a callback for coordinator_. If that ends without calling it, the
  // caller gets an error at once instead of a timeout.
  template <typename Reply>
  Callback<Reply> track_reply(Callback<Reply> reply);
  // Serves `Request` with `serve` while this node coordinates a running epoch.
  template <typename Request, typename Reply, typename Serve>
  void register_coordinator_service(Serve serve);
  // Likewise, if the FenceTable admits the request.
  template <typename Request, typename Reply, typename Serve>
  void register_command(Serve serve);
  // Sends `result`, which was computed from the coordinator's state, once a
  // quorum has confirmed that this state is chosen and no later ballot exists.
  template <typename Reply>
  void send_confirmed_reply(absl::StatusOr<Reply> result,
                            const Callback<Reply>& reply);
  // Applies send_confirmed_reply to the errors of a command, whose success a
  // write to the register confirms.
  template <typename Reply>
  Callback<Reply> confirm_refusals(Callback<Reply> reply);
  bool is_coordinating() const;
  pb::BallotReply create_ballot_reply(NodeIndex reader,
                                      std::uint32_t read_count);
  bool is_elected() const;
  absl::StatusOr<pb::DeclareLostRequest> draft_declaration(
      NodeIndex node) const;
  void handle_declaration(const pb::DeclareLostRequest& request,
                          Callback<pb::LostNode> reply);
  absl::Status get_role_error() const;
  void end_epoch();
  bool is_election_due() const;

  const NodeContext& context_;
  Voter voter_;
  CoordinatorState state_;
  std::unique_ptr<Coordinator> coordinator_;
  // See track_reply.
  std::list<StatusCallback> pending_replies_;
  ReadMeter read_meter_{context_};
  Time next_election_time_ = 0;
};

}  // namespace twinwarp
