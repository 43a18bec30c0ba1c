#include "control/control_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "commit/update_batch.h"
#include "control/loss_declaration.h"
#include "control/successor_rank.h"
#include "placement/placement.h"

namespace twinwarp {

ControlNode::ControlNode(const NodeContext& context, const ClusterView& view,
                         ClusterClock& clock)
    : context_(context),
      voter_(context, [&clock] { return clock.get_steady_time(); }),
      state_(context, view, clock) {
  context.messenger.register_service<pb::BallotRequest, pb::BallotReply>(
      [this](Peer peer, pb::BallotRequest& request,
             const Callback<pb::BallotReply>& reply) {
        reply(create_ballot_reply(peer.index, request.read_count()));
      });
  register_coordinator_service<pb::CommitPointRequest, pb::CommitPoint>(
      [this](const auto&, auto reply) {
        coordinator_->confirm_commit_point(std::move(reply));
      });
  register_coordinator_service<pb::HoldRequest, pb::HoldReply>(
      [this](const auto& request, auto reply) {
        coordinator_->hold_sources(request, std::move(reply));
      });
  register_coordinator_service<pb::InputTimeRequest, pb::InputTimeReply>(
      [this](const auto&, auto reply) {
        coordinator_->get_sequencer().issue_time(std::move(reply));
      });
  register_coordinator_service<pb::CommandFenceRequest, pb::CommandFence>(
      [this](const auto& request, auto reply) {
        coordinator_->issue_fence(request, std::move(reply));
      });
  register_coordinator_service<pb::CloseSourceRequest, pb::Empty>(
      [this](const auto& request, auto reply) {
        coordinator_->close_source(request, std::move(reply));
      });
  register_command<pb::SettingsChange, pb::Settings>(
      [this](const auto& request, auto reply) {
        coordinator_->change_settings(request, std::move(reply));
      });
  register_command<pb::DrainRequest, pb::Empty>(
      [this](const auto& request, auto reply) {
        coordinator_->drain_node(request, std::move(reply));
      });
  context.messenger.register_service<pb::SwitchRequest, pb::SwitchReply>(
      [this](Peer peer, pb::SwitchRequest& request,
             const Callback<pb::SwitchReply>& reply) {
        if (!is_coordinating()) return reply(get_role_error());
        // Its parent_id orders it with other edits.
        const absl::Status status = coordinator_->get_fences().check_fence(
            request.fence(), "the plant");
        if (!status.ok()) return reply(status);
        send_confirmed_reply(coordinator_->request_switch(peer.index, request),
                             reply);
      });
  context.messenger.register_service<pb::StatusRequest, pb::ClusterStatus>(
      [this](Peer, pb::StatusRequest& request,
             const Callback<pb::ClusterStatus>& reply) {
        if (!is_elected()) return reply(get_role_error());
        send_confirmed_reply<pb::ClusterStatus>(
            coordinator_->get_status(request), reply);
      });
  context.messenger
      .register_service<pb::DeclarationDraftRequest, pb::DeclareLostRequest>(
          [this](Peer, pb::DeclarationDraftRequest& request,
                 const Callback<pb::DeclareLostRequest>& reply) {
            confirm_refusals(reply)(draft_declaration(request.node()));
          });
  context.messenger.register_service<pb::DeclareLostRequest, pb::LostNode>(
      [this](Peer, pb::DeclareLostRequest& request,
             Callback<pb::LostNode> reply) {
        handle_declaration(request, std::move(reply));
      });
  context.messenger
      .register_service<pb::RevocationRequest, pb::RevocationReply>(
          [this](Peer, pb::RevocationRequest& request,
                 const Callback<pb::RevocationReply>& reply) {
            if (!coordinator_ || !coordinator_->is_in_epoch(request.epoch())) {
              return reply(
                  absl::FailedPreconditionError("the epoch has ended"));
            }
            reply(coordinator_->revoke_grant(request.grant()));
          });
}

void ControlNode::tick() {
  voter_.tick();
  Coordinator::Handover handover;
  if (coordinator_) {
    coordinator_->tick();
    if (coordinator_->should_continue())
      handover = coordinator_->create_handover();
    if (coordinator_->has_ended()) end_epoch();
  }
  if (!coordinator_ && is_election_due()) {
    coordinator_ =
        std::make_unique<Coordinator>(context_, state_, std::move(handover));
  }
}

void ControlNode::handle_updates(const pb::UpdateBatch& batch) {
  const Time now = context_.get_running_time();
  visit_updates(batch, [&](const pb::NodeUpdate& update) {
    for (const auto& entry : update.source_reports().entries()) {
      SourceReport report = unpack_source_report(entry);
      // A source that retries at an evicted node does not wait for the
      // cluster, and would otherwise hold the commit point without limit.
      if (report.wait_duration > 0 &&
          !is_participant(state_.view.configuration, update.node()))
        report.wait_duration = 0;
      state_.sources.record_report(entry.source(), report, now);
    }
    if (!update.is_tentative()) state_.record_watermarks(update.watermarks());
    if (coordinator_) coordinator_->record_update(update);
  });
  if (coordinator_) coordinator_->finish_updates();
}

template <typename Reply>
Callback<Reply> ControlNode::track_reply(Callback<Reply> reply) {
  const auto entry = pending_replies_.emplace(pending_replies_.begin(), reply);
  return [this, entry, reply = std::move(reply)](absl::StatusOr<Reply> result) {
    pending_replies_.erase(entry);
    reply(std::move(result));
  };
}

template <typename Request, typename Reply, typename Serve>
void ControlNode::register_coordinator_service(Serve serve) {
  context_.messenger.register_service<Request, Reply>(
      [this, serve](Peer, Request& request, Callback<Reply> reply) {
        if (!is_coordinating()) return reply(get_role_error());
        serve(request, track_reply(std::move(reply)));
      });
}

template <typename Request, typename Reply, typename Serve>
void ControlNode::register_command(Serve serve) {
  register_coordinator_service<Request, Reply>(
      [this, serve](const Request& request, Callback<Reply> reply) {
        const absl::Status status = coordinator_->get_fences().admit_command(
            request.fence(), describe_command_subject(request));
        if (!status.ok()) return reply(status);
        serve(request, confirm_refusals(std::move(reply)));
      });
}

template <typename Reply>
Callback<Reply> ControlNode::confirm_refusals(Callback<Reply> reply) {
  return [this, reply = std::move(reply)](absl::StatusOr<Reply> result) {
    if (result.ok()) return reply(std::move(result));
    send_confirmed_reply(std::move(result), reply);
  };
}

template <typename Reply>
void ControlNode::send_confirmed_reply(absl::StatusOr<Reply> result,
                                       const Callback<Reply>& reply) {
  // These errors assert nothing, and the caller retries.
  if (absl::IsUnavailable(result.status()) || absl::IsAborted(result.status()))
    return reply(std::move(result));
  coordinator_->confirm_leadership(
      [reply = track_reply(reply), result = std::move(result)]() mutable {
        reply(std::move(result));
      });
}

bool ControlNode::is_coordinating() const {
  return coordinator_ && coordinator_->is_running() &&
         !coordinator_->has_ended();
}

pb::BallotReply ControlNode::create_ballot_reply(NodeIndex reader,
                                                 std::uint32_t read_count) {
  pb::BallotReply reply;
  reply.set_is_voting(voter_.is_voting());
  reply.set_promised_ballot(voter_.get_promised_ballot());
  *reply.mutable_crash_vector() = voter_.get_crash_vector();
  if (!is_coordinating()) return reply;
  *reply.mutable_commit_point() = coordinator_->get_commit_point();
  reply.set_busy_duration(read_meter_.record_reads(reader, read_count));
  coordinator_->confirm_waves(reply.busy_duration());
  return reply;
}

bool ControlNode::is_elected() const {
  return coordinator_ && coordinator_->is_elected() &&
         !coordinator_->has_ended();
}

absl::StatusOr<pb::DeclareLostRequest> ControlNode::draft_declaration(
    NodeIndex node) const {
  if (!is_elected()) return get_role_error();
  TWINWARP_ASSIGN_OR_RETURN(const pb::LostNode disk,
                            coordinator_->find_disk(node));
  pb::DeclareLostRequest request;
  request.set_node(node);
  request.set_disk_id(disk.disk_id());
  *request.mutable_fence() = coordinator_->get_fences().issue_fence();
  return request;
}

void ControlNode::handle_declaration(const pb::DeclareLostRequest& request,
                                     Callback<pb::LostNode> reply) {
  if (!is_elected()) return reply(get_role_error());
  absl::Status admission = coordinator_->find_declared_disk(request).status();
  admission.Update(coordinator_->get_fences().check_fence(
      request.fence(), fmt::format("the loss of node {}", request.node())));
  if (!admission.ok())
    return send_confirmed_reply<pb::LostNode>(admission, reply);
  // The sender may have taken its own isolation for that of the node.
  check_node_absent(
      context_, request.node(),
      [this, request, reply = std::move(reply)](const absl::Status& status) {
        if (!status.ok()) return reply(status);
        if (!is_elected()) return reply(get_role_error());
        // The epochs of a blocked recovery may be shorter than the probe, so
        // the request's deadline replaces its fence from here on.
        coordinator_->declare_lost(request, reply);
      });
}

absl::Status ControlNode::get_role_error() const {
  if (!voter_.is_voting()) {
    return absl::UnavailableError(voter_.describe_problem());
  }
  if (coordinator_ && coordinator_->is_elected()) {
    return absl::UnavailableError(coordinator_->describe_recovery());
  }
  // An empty message tells the caller that another node knows more.
  return absl::UnavailableError("");
}

void ControlNode::end_epoch() {
  const Time now = context_.get_running_time();
  next_election_time_ = now;
  if (!coordinator_->should_continue()) {
    // Different delays keep two candidates from colliding again.
    next_election_time_ +=
        context_.get_heartbeat_interval() *
        (2 + context_.voters.get_rank(context_.get_index())) / 8;
    if (coordinator_->has_resigned()) {
      next_election_time_ += 4 * context_.get_failure_timeout();
    }
    for (const NodeIndex voter : context_.voters) {
      if (coordinator_->has_ballot())
        context_.messenger.send_message(voter, pb::Resignation());
    }
  }
  // The newest first, because one may wrap an older one, which it then erases.
  while (!pending_replies_.empty()) {
    const StatusCallback fail = std::move(pending_replies_.front());
    pending_replies_.pop_front();
    fail(get_role_error());
  }
  coordinator_.reset();
}

bool ControlNode::is_election_due() const {
  if (!voter_.is_voting() || context_.self.is_tiebreaker() ||
      context_.get_running_time() < next_election_time_) {
    return false;
  }
  const NodeIndex self = context_.get_index();
  const VoterSet& voters = context_.voters;
  const NodeIndex count = voters.size();
  const NodeIndex leader =
      voter_.get_leader().value_or(voters.get_node(count - 1));
  if (voter_.get_leader() == self) return true;
  // The leader's successors stand one after another.
  const Duration excess_silence =
      voter_.get_leader_silence() - context_.get_coordinator_timeout();
  return excess_silence >= 0 &&
         excess_silence >= get_successor_rank(state_.view.configuration, voters,
                                              leader, self) *
                               context_.get_heartbeat_interval() / 3;
}

}  // namespace twinwarp
