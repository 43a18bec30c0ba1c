#include "control/revision_switcher.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/timeouts.h"
#include "control/fenced_command.h"
#include "placement/placement.h"
#include "rpc/retry.h"

namespace twinwarp {
namespace {

// A switch lies this far ahead of the cluster's clock, so that all nodes know
// it before a current reading, or the commit point, reaches it.
constexpr Duration kSwitchLead = 500 * kMillisecond;
// Covers the loading of the largest plant on a busy node.
constexpr Duration kApplyTimeout = 2 * kMinute;
constexpr Duration kMinSwitchPollInterval = 50 * kMillisecond;

}  // namespace

void apply_revision(const NodeContext& context, CoordinatorClient& coordinator,
                    pb::Revision revision, Callback<pb::VersionSwitch> done,
                    RequestCheck check_awaited) {
  pb::SwitchRequest request;
  request.set_revision_id(revision.id());
  request.set_parent_id(revision.parent_id());
  context.versions.record_revision(std::move(revision));
  // Each request costs the coordinator a call to every node.
  const Duration interval = std::max(kMinSwitchPollInterval,
                                     context.get_member_count() * kMillisecond);
  run_with_retries<pb::VersionSwitch>(
      context.tasks,
      RetrySchedule({interval, interval},
                    context.get_running_time() + kApplyTimeout),
      [&context, &coordinator, request,
       check_awaited = std::move(check_awaited)](
          Duration, int, const Callback<pb::VersionSwitch>& finish) {
        send_fenced_command<pb::SwitchReply>(
            context, coordinator, request, check_awaited,
            [finish](const absl::StatusOr<pb::SwitchReply>& reply) {
              // Another code than kUnavailable ends the attempts.
              if (absl::IsUnavailable(reply.status())) {
                return finish(absl::AbortedError(reply.status().message()));
              }
              if (!reply.ok()) return finish(reply.status());
              if (reply->has_version_switch())
                return finish(reply->version_switch());
              finish(absl::UnavailableError(
                  "some nodes have not loaded the plant"));
            });
      },
      [done =
           std::move(done)](const absl::StatusOr<pb::VersionSwitch>& result) {
        if (!absl::IsAborted(result.status())) return done(result);
        done(absl::UnavailableError(result.status().message()));
      });
}

RevisionSwitcher::RevisionSwitcher(const NodeContext& context,
                                   Proposer& proposer,
                                   const ClusterClock& clock,
                                   CommitDriver& driver, Time& change_time)
    : context_(context),
      proposer_(proposer),
      clock_(clock),
      driver_(driver),
      change_time_(change_time),
      version_(find_version(context.genesis, driver.get_commit_time() + 1)) {
  TWINWARP_CHECK(context.genesis.switches_size() ==
                 proposer.get_state().switches_size());
  directive_.set_epoch(proposer.get_ballot());
  driver.set_time_limit(get_next_switch_time());
}

absl::StatusOr<pb::SwitchReply> RevisionSwitcher::request_switch(
    NodeIndex sender, const pb::SwitchRequest& request) {
  pb::SwitchReply reply;
  if (step_ != Step::kIdle) return reply;
  if (const auto* const chosen =
          find_revision_switch(context_.genesis, request.revision_id())) {
    *reply.mutable_version_switch() = *chosen;
    return reply;
  }
  if (request.parent_id() != get_newest_revision_id(context_.genesis)) {
    if (request.parent_id() != 0 &&
        find_revision_switch(context_.genesis, request.parent_id()) ==
            nullptr) {
      return absl::UnavailableError("this coordinator has been superseded");
    }
    return absl::AlreadyExistsError(fmt::format(
        "revision={} was applied meanwhile; review the difference again",
        get_newest_switch(context_.genesis).revision()));
  }
  if (!may_start_switch()) return reply;
  directive_.set_revision_id(request.revision_id());
  directive_.set_source(sender);
  start_round(Step::kLoading);
  return reply;
}

Time RevisionSwitcher::get_next_switch_time() const {
  return get_version_end_time(context_.genesis, version_);
}

// A switch stalls the commit point only when that reaches it, so the backlog
// shows too late that switches are too frequent.
bool RevisionSwitcher::may_start_switch() const {
  constexpr VersionIndex kMaxUnpacedSwitchCount = 3;
  const bool has_queue =
      get_newest_version(context_.genesis) - version_ >= kMaxUnpacedSwitchCount;
  return context_.get_running_time() - change_time_ >=
         std::max(driver_.get_min_change_interval(),
                  has_queue ? 2 * kShortPacingDuration : 0);
}

void RevisionSwitcher::start_round(Step step) {
  step_ = step;
  directive_.set_round(directive_.round() + 1);
  *directive_.mutable_switches() = context_.genesis.switches();
  const pb::Configuration& configuration =
      proposer_.get_state().configuration();
  pending_nodes_.clear();
  loaded_voter_count_ = 0;
  is_round_complete_ = true;
  for (const pb::Member& member : configuration.members()) {
    const NodeIndex node = member.index();
    if (!is_participant(configuration, node)) continue;
    pending_nodes_.insert(node);
    send_hedged_call<pb::SwitchReport>(
        context_.messenger,
        relayed_nodes_.contains(node)
            ? context_.list_routes(node, directive_.round())
            : std::vector{PeerRoute(node)},
        directive_, context_.get_call_timeout(),
        lifetime_.guard_callback(
            [this, node, round = directive_.round()](const auto& report) {
              if (!report.ok()) relayed_nodes_.insert(node);
              if (round == directive_.round() && pending_nodes_.erase(node) > 0)
                handle_report(node, report);
            }));
  }
}

// A node without LPs may be slow, or have a stalled disk. It is awaited only to
// complete the quorum, and is evicted if it lags behind the switch.
bool RevisionSwitcher::is_required(NodeIndex node) const {
  return node == context_.get_index() ||
         find_member(proposer_.get_state().configuration(), node)->state() ==
             pb::Member::ACTIVE;
}

void RevisionSwitcher::handle_report(
    NodeIndex node,
    const absl::StatusOr<RoutedReply<pb::SwitchReport>>& report) {
  if (report.ok()) {
    last_reading_time_ =
        std::max(last_reading_time_, report->reply.last_reading_time());
  }
  const bool is_loaded = report.ok() && report->reply.is_loaded();
  if (is_required(node)) is_round_complete_ &= is_loaded;
  if (is_loaded && context_.voters.contains_node(node)) ++loaded_voter_count_;
  // The revision must survive the loss of two control nodes.
  const bool has_quorum = loaded_voter_count_ >= context_.get_quorum_size();
  if (std::ranges::any_of(pending_nodes_, [&](NodeIndex pending) {
        return is_required(pending) || (is_round_complete_ && !has_quorum &&
                                        context_.voters.contains_node(pending));
      })) {
    return;
  }
  pending_nodes_.clear();
  is_round_complete_ &= has_quorum;
  finish_round();
}

void RevisionSwitcher::finish_round() {
  if (!is_round_complete_) {
    // The next epoch removes the limits, and announces the switch if it is
    // chosen.
    has_failed_ = step_ != Step::kLoading;
    if (!has_failed_) step_ = Step::kIdle;
    return;
  }
  switch (step_) {
    case Step::kLoading:
      last_reading_time_ =
          std::max(clock_.get_bounded_time(), driver_.get_close_time()) +
          kSwitchLead;
      directive_.set_admission_limit(last_reading_time_);
      driver_.set_time_limit(
          std::min(last_reading_time_, get_next_switch_time()));
      return start_round(Step::kLimiting);
    case Step::kLimiting:
      return write_switch();
    case Step::kRecording:
      directive_.clear_admission_limit();
      driver_.set_time_limit(get_next_switch_time());
      return start_round(Step::kReleasing);
    default:
      step_ = Step::kIdle;
  }
}

void RevisionSwitcher::write_switch() {
  const pb::VersionSwitch& previous = get_newest_switch(context_.genesis);
  pb::VersionSwitch next;
  // The record of a lost hold may be 1 ns after last_reading_time_.
  next.set_time(
      (std::max(last_reading_time_, previous.time()) / kMillisecond + 1) *
      kMillisecond);
  next.set_model_version(context_.model.version);
  next.set_has_spread_segments(true);
  next.set_has_index_offset(true);
  next.set_revision(previous.revision() + 1);
  next.set_revision_id(directive_.revision_id());
  TWINWARP_CHECK(next.time() > driver_.get_close_time());
  change_time_ = context_.get_running_time();
  spdlog::info("switching to revision={} after {}", next.revision(),
               format_time(next.time()));
  proposer_.write_state(
      [&](pb::ControlState& state) { *state.add_switches() = next; },
      [this] {
        has_failed_ =
            !context_.versions.record_switches(proposer_.get_state().switches())
                 .ok();
        if (!has_failed_) start_round(Step::kRecording);
      });
}

}  // namespace twinwarp
