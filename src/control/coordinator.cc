#include "control/coordinator.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/compression.h"
#include "consensus/lost_nodes.h"
#include "control/epoch_ends.h"
#include "control/retention_change.h"
#include "control/settings_change.h"
#include "control/version_switch.h"
#include "membership/active_epochs.h"
#include "membership/disk_replacement.h"
#include "placement/placement.h"
#include "placement/primary_selection.h"
#include "placement/terms.h"
#include "placement/zones.h"
#include "sources/hold_owners.h"
#include "sources/hold_registrar.h"

namespace twinwarp {
namespace {

// Every node reports its copies within this time of an epoch's start.
constexpr Duration kRecountDuration = 500 * kMillisecond;
// On noisy machines, another epoch usually starts sooner, and saves this one.
// The delay is also at least this many recoveries.
constexpr Duration kPrimaryReturnDelay = kSecond;
constexpr int kPrimaryReturnFactor = 50;
constexpr Duration kSupervisionInterval = 20 * kMillisecond;
// If a wave waits for more, the cause is common, and probes would add to it.
constexpr std::size_t kMaxProbedPrimaryCount = 6;
// The checks visit all nodes and LPs, so their intervals grow with the nodes,
// and their cost for each second does not. See journal/voter-load.md.
constexpr Duration kSupervisionIntervalPerNode = 100 * kMicrosecond;
constexpr Duration kUrgentCheckIntervalPerNode = 10 * kMicrosecond;

void record_clock_sample(ClusterClock& clock, NodeIndex voter,
                         const pb::VoterReply& reply, Time request_time) {
  clock.record_sample(voter, reply.wall_time(), request_time,
                      reply.has_steady_time()
                          ? std::optional(reply.steady_time())
                          : std::nullopt);
}

}  // namespace

Coordinator::Coordinator(const NodeContext& context, CoordinatorState& state,
                         Handover handover)
    : context_(context),
      state_(state),
      membership_(state.membership),
      clock_(state.clock),
      last_epoch_(std::move(handover.last_epoch)),
      proposer_(
          context, std::bind_front(record_clock_sample, std::ref(clock_)),
          membership_.get_highest_epoch(),
          [this] {
            activate_settings(context_, proposer_,
                              [this] { finish_election(); });
          },
          std::move(handover.ballot)) {}

Coordinator::Handover Coordinator::create_handover() {
  Handover handover{proposer_.create_handover()};
  if (has_ended_for_placement_ && machine_.get_phase() != Phase::kBlocked &&
      (!driver_ || (driver_->may_continue_terms() && switcher_->is_idle()))) {
    const std::optional<MoveLimits> move_limits = find_move_limits();
    handover.last_epoch = {std::move(configuration_),
                           driver_ ? driver_->get_waves() : earlier_waves_,
                           move_limits, has_deferred_primaries_};
  }
  return handover;
}

// Commit already trails after a failure, and waits for the slowest new term.
std::optional<MoveLimits> Coordinator::find_move_limits() const {
  const std::size_t member_count = context_.get_member_count();
  if (member_count < kLargeClusterNodeCount ||
      !membership_.has_suspects(configuration_)) {
    return std::nullopt;
  }
  return MoveLimits{std::max<std::size_t>(member_count / 20, 3),
                    member_count / 10};
}

void Coordinator::finish_election() {
  switch_model_version(context_, proposer_, [this] {
    // The probes name the newest revision. The recovery reports a failure.
    context_.versions.record_switches(proposer_.get_state().switches())
        .IgnoreError();
    machine_.finish_election(context_.get_running_time());
    membership_.start_health_check(proposer_.get_state().configuration());
  });
}

void Coordinator::tick() {
  proposer_.tick();
  if (!is_elected() || has_ended()) return;
  if (machine_.get_phase() == Phase::kCheckingHealth) return check_health();
  suspect_awaited_primaries();
  membership_.probe_suspects();
  if (switcher_ && switcher_->needs_new_epoch()) return machine_.end_epoch();
  // An epoch outlasts a pause of all nodes, but only a new one records
  // downtime.
  if (const Time now = clock_.get_time();
      now - std::exchange(last_tick_time_, now) >=
      get_min_downtime(context_.get_settings())) {
    return machine_.end_epoch();
  }
  if (const Time now = context_.get_running_time();
      !awaits_support(now) &&
      (now >= next_supervision_time_ || has_urgent_step())) {
    next_supervision_time_ =
        now + std::max(kSupervisionInterval, kSupervisionIntervalPerNode *
                                                 context_.get_member_count());
    supervise_epoch();
  }
  if (driver_) driver_->advance_round();
}

// After a stall of this node, its probes are overdue too. And an epoch that
// ended now would have no handover, so the next one would restart all terms.
bool Coordinator::awaits_support(Time now) {
  support_deadline_ =
      proposer_.has_recent_support()
          ? kMaxTime
          : std::min(support_deadline_,
                     now + 2 * context_.get_heartbeat_interval());
  return support_deadline_ != kMaxTime && now < support_deadline_;
}

// The waves so detect a silent primary without any message of their own.
void Coordinator::suspect_awaited_primaries() {
  if (!reports_) return;
  const Duration timeout = context_.get_takeover_timeout();
  const Time now = context_.get_running_time();
  const Duration age = machine_.get_phase() == Phase::kRecovering
                           ? machine_.get_phase_age(now)
                           : (driver_ ? driver_->get_wave_age() : 0);
  // Most stalls end before commit has used up their primary's grant.
  const Duration delay =
      state_.commit_delay.measure_delay(proposer_.get_commit_time(), now);
  std::vector<NodeIndex> nodes;
  if (timeout < context_.get_silence_timeout() &&
      std::min(age, delay) >= timeout / 2) {
    nodes = reports_->list_awaited_primaries();
  }
  if (nodes.size() > kMaxProbedPrimaryCount) nodes.clear();
  membership_.set_awaited_primaries(std::move(nodes), age, delay >= timeout);
}

bool Coordinator::has_urgent_step() const {
  if (!is_elected() || has_ended()) return has_ended();
  const Time now = context_.get_running_time();
  if (now < next_urgent_check_time_) return false;
  if (machine_.get_phase() == Phase::kCheckingHealth
          ? membership_.is_health_check_finished()
          : membership_.has_suspects(configuration_))
    return true;
  next_urgent_check_time_ =
      now + kUrgentCheckIntervalPerNode * context_.get_member_count();
  return false;
}

pb::CommitPoint Coordinator::get_commit_point() const {
  pb::CommitPoint point;
  point.set_epoch(configuration_.epoch());
  point.set_time(driver_->get_commit_time());
  point.set_membership_epoch(configuration_.membership_epoch());
  point.set_switch_count(context_.genesis.switches_size());
  point.set_settings_version(context_.get_settings().version());
  return point;
}

void Coordinator::confirm_commit_point(Callback<pb::CommitPoint> reply) {
  proposer_.confirm_leadership(
      [this, reply = std::move(reply)] { reply(get_commit_point()); });
}

void Coordinator::hold_sources(const pb::HoldRequest& request,
                               Callback<pb::HoldReply> reply) {
  holds_.hold_sources(request, driver_->get_commit_time(), std::move(reply));
}

// Such a node acknowledges a known holder's watermarks until its directives
// time out. A coordinator that is cut off with it sends them for a call
// timeout, which may end after the eviction.
bool Coordinator::may_evicted_node_acknowledge(
    const std::string& source) const {
  const Time now = context_.get_running_time();
  const std::size_t evicted_count = std::ranges::count(
      configuration_.members(), pb::Member::EVICTED, &pb::Member::state);
  const Duration elapsed = now - state_.eviction_time.value_or(now);
  const Duration overlap = std::max<Duration>(
      context_.get_call_timeout() - context_.get_eviction_timeout(), 0);
  return evicted_count > 0 &&
         elapsed < std::min(context_.get_watermark_timeout(source),
                            get_hold_cache_timeout(context_.genesis) + overlap);
}

void Coordinator::issue_fence(const pb::CommandFenceRequest& request,
                              Callback<pb::CommandFence> reply) {
  pb::CommandFence fence = fences_.issue_fence();
  if (!request.has_closed_source()) return reply(fence);
  if (!may_change_hold(proposer_.get_state(), request.closed_source(),
                       request.areas(), context_.is_token_revoked))
    return reply(create_hold_owner_error(request.closed_source()));
  if (may_evicted_node_acknowledge(request.closed_source())) {
    return reply(absl::AbortedError(
        "an evicted node may still acknowledge the source's watermarks"));
  }
  fence.set_announcement_id(holds_.announce_close(request.closed_source()));
  driver_->notify_after_broadcast([this, source = request.closed_source(),
                                   fence, reply = std::move(reply)] {
    holds_.record_broadcast(source, fence.announcement_id());
    reply(fence);
  });
}

void Coordinator::close_source(const pb::CloseSourceRequest& request,
                               Callback<pb::Empty> reply) {
  const bool is_own_fence = request.fence().epoch() == proposer_.get_ballot();
  if (request.fence().is_withdrawn()) {
    if (is_own_fence)
      holds_.withdraw_close(request.source(),
                            request.fence().announcement_id());
    return reply(pb::Empty());
  }
  if (is_own_fence && holds_.is_superseded(request)) {
    // Nodes know the hold again, so the close needs another announcement.
    if (holds_.is_superseded_by_repeat(request.source()))
      return reply(absl::AbortedError("the source has repeated a watermark"));
    // The close precedes a watermark that would start the hold again.
    return reply(pb::Empty());
  }
  const absl::Status status =
      fences_.admit_command(request.fence(), describe_command_subject(request));
  if (!status.ok()) return reply(status);
  // The reply waits until no node believes any longer that the source holds.
  holds_.close_source(request, [this, reply = std::move(reply)] {
    driver_->notify_after_broadcast([reply] { reply(pb::Empty()); });
  });
}

void Coordinator::change_settings(const pb::SettingsChange& change,
                                  Callback<pb::Settings> reply) {
  if (change.has_backup_time()) return record_backup(change, std::move(reply));
  const Time now = context_.get_running_time();
  if (now - state_.change_time < driver_->get_min_change_interval()) {
    return reply(absl::AbortedError(
        "the commit point has not caught up since the last change"));
  }
  state_.change_time = now;
  request_settings(context_, proposer_, change,
                   [this, reply = std::move(reply)](
                       const absl::StatusOr<pb::Settings>& settings) {
                     if (settings.ok()) machine_.end_epoch();
                     reply(settings);
                   });
}

void Coordinator::record_backup(const pb::SettingsChange& change,
                                Callback<pb::Settings> reply) {
  const Time time = change.backup_time();
  if (time < context_.genesis.start_time() ||
      time > driver_->get_commit_time()) {
    return reply(absl::InvalidArgumentError(
        fmt::format("at={} is not a committed time", format_time(time))));
  }
  pb::ControlState next_state = proposer_.get_state();
  const bool changes_settings =
      record_backup_run(change, get_newest_settings(context_, next_state),
                        clock_.get_bounded_time(), next_state);
  proposer_.write_state([&](pb::ControlState& state) { state = next_state; },
                        [this, changes_settings, reply = std::move(reply)] {
                          if (changes_settings) machine_.end_epoch();
                          reply(context_.get_settings());
                        });
}

void Coordinator::free_disk_space() {
  if (proposer_.get_state().has_requested_settings()) return;
  const std::optional<pb::Settings> settings =
      raise_retention_floor(context_.get_settings(), context_.genesis,
                            proposer_.get_state(), driver_->get_commit_time());
  if (!settings) return;
  spdlog::warn("a disk is nearly full, so the history before {} expires",
               format_time(settings->retention_floor()));
  proposer_.write_state(
      [&](pb::ControlState& state) {
        *state.mutable_requested_settings() = *settings;
      },
      [this] { machine_.end_epoch(); });
}

void Coordinator::drain_node(const pb::DrainRequest& request,
                             Callback<pb::Empty> reply) {
  if (find_member(configuration_, request.node()) == nullptr) {
    return reply(absl::NotFoundError(
        fmt::format("node {} is not a member of the cluster", request.node())));
  }
  std::set<NodeIndex> drained = get_drained_nodes();
  if (request.is_drained()) {
    drained.insert(request.node());
  } else {
    drained.erase(request.node());
  }
  const std::size_t remaining_count = std::ranges::count_if(
      configuration_.members(), [&](const pb::Member& member) {
        return !drained.contains(member.index()) && !member.is_tiebreaker() &&
               !is_declared_lost(proposer_.get_state(), member.index());
      });
  if (request.is_drained() && remaining_count < context_.get_replica_count()) {
    return reply(absl::FailedPreconditionError(fmt::format(
        "draining node {} would leave {} nodes for {} copies of each LP",
        request.node(), remaining_count, context_.get_replica_count())));
  }
  proposer_.write_state(
      [&drained](pb::ControlState& state) {
        state.mutable_drained_nodes()->Assign(drained.begin(), drained.end());
      },
      [reply = std::move(reply)] { reply(pb::Empty()); });
}

absl::StatusOr<pb::LostNode> Coordinator::find_disk(NodeIndex node) const {
  const pb::Member* member =
      find_member(proposer_.get_state().configuration(), node);
  if (member == nullptr && node >= context_.genesis.node_count()) {
    return absl::NotFoundError(
        fmt::format("node {} is not a member of the cluster", node));
  }
  return create_lost_node(proposer_.get_state(), node);
}

absl::StatusOr<pb::LostNode> Coordinator::find_declared_disk(
    const pb::DeclareLostRequest& request) const {
  TWINWARP_ASSIGN_OR_RETURN(pb::LostNode lost, find_disk(request.node()));
  if (lost.disk_id() == request.disk_id()) return lost;
  return absl::FailedPreconditionError(fmt::format(
      "node {} has been replaced, so it is not lost", request.node()));
}

// A write that reaches no quorum now may be chosen at any later time, so one
// without an effect goes first.
void Coordinator::declare_lost(const pb::DeclareLostRequest& request,
                               Callback<pb::LostNode> reply) {
  if (is_declared_lost(proposer_.get_state(), request.node()))
    return write_declaration(request, std::move(reply));
  proposer_.write_state([](pb::ControlState&) {},
                        [this, request, reply = std::move(reply)] {
                          write_declaration(request, reply);
                        });
}

// No recovery reads a node that the last epoch has done without.
bool Coordinator::may_declare_lost(std::set<NodeIndex> nodes) const {
  const pb::Configuration& activated = proposer_.get_state().configuration();
  nodes.merge(get_lost_nodes());
  std::erase_if(
      nodes, [&](NodeIndex node) { return !is_participant(activated, node); });
  return is_within_fault_model(create_zone_map(activated), nodes);
}

// Concurrent commands would otherwise each declare some nodes, and then fail.
absl::Status Coordinator::admit_declaration(
    const pb::DeclareLostRequest& request) {
  std::set<NodeIndex> nodes(request.command_nodes().begin(),
                            request.command_nodes().end());
  nodes.insert(request.node());
  if (!may_declare_lost(nodes)) {
    return absl::FailedPreconditionError(
        fmt::format("nodes [{}] cannot be declared lost in addition to nodes "
                    "[{}]; the limit is two nodes, or one zone",
                    fmt::join(nodes, ", "), fmt::join(get_lost_nodes(), ", ")));
  }
  const Time now = context_.get_running_time();
  for (const auto& [node, time] : state_.announced_loss_times) {
    if (now - time < 2 * kRequestTimeout) nodes.insert(node);
  }
  if (!may_declare_lost(nodes))
    return absl::UnavailableError("another command is declaring nodes lost");
  for (const NodeIndex node : request.command_nodes())
    state_.announced_loss_times[node] = now;
  return absl::OkStatus();
}

void Coordinator::write_declaration(const pb::DeclareLostRequest& request,
                                    Callback<pb::LostNode> reply) {
  const NodeIndex node = request.node();
  const absl::StatusOr<pb::LostNode> lost = find_declared_disk(request);
  if (!lost.ok()) return reply(lost);
  if (is_running() && is_participant(configuration_, node)) {
    return reply(absl::UnavailableError(fmt::format(
        "node {} still takes part in epoch {}", node, configuration_.epoch())));
  }
  const bool is_declared = is_declared_lost(proposer_.get_state(), node);
  if (!is_declared &&
      context_.clock.get_monotonic_time() >= request.deadline()) {
    return reply(absl::AbortedError(fmt::format(
        "the declaration for node {} was delayed for too long", node)));
  }
  if (!is_declared) {
    if (absl::Status status = admit_declaration(request); !status.ok())
      return reply(std::move(status));
  }
  auto done = [lost, reply = std::move(reply)] { reply(lost); };
  if (is_declared) return proposer_.confirm_leadership(std::move(done));
  spdlog::warn("node {} is declared lost", node);
  proposer_.write_state(
      [&lost](pb::ControlState& state) { *state.add_lost_nodes() = *lost; },
      std::move(done));
}

void Coordinator::record_update(const pb::NodeUpdate& update) {
  holds_.record_reports(update.source_reports());
  if (is_in_epoch(update.epoch())) handle_update(update);
}

void Coordinator::finish_updates() {
  if (!driver_ || has_ended()) return;
  driver_->record_broadcast(reports_->get_broadcast_wave());
  driver_->advance_round();
}

pb::RevocationReply Coordinator::revoke_grant(const pb::Grant& grant) {
  if (driver_) return driver_->revoke_grant(grant);
  early_grants_.push_back(grant);
  pb::RevocationReply reply;
  reply.set_final_time(proposer_.get_commit_time());
  reply.set_commit_time(proposer_.get_commit_time());
  return reply;
}

void Coordinator::handle_update(const pb::NodeUpdate& update) {
  if (driver_) {
    if (update.has_grant()) driver_->record_grant(update.grant());
    if (update.is_tentative()) state_.record_watermarks(update.watermarks());
  } else {
    if (update.has_grant()) early_grants_.push_back(update.grant());
    std::ranges::copy(update.watermarks(),
                      std::back_inserter(early_watermarks_));
  }
  for (const pb::Report& report : update.reports()) {
    // The activation does not wait for this node, which recovers no LP.
    if (report.wave() == 0 && !report.problems().empty() &&
        (is_term_continued(configuration_, update.node()) ||
         (reports_->is_recovery_reported() &&
          machine_.get_phase() != Phase::kBlocked))) {
      return machine_.end_epoch();
    }
    if (report.has_machine_load())
      membership_.record_load(update.node(), report.machine_load());
    if (report.has_recovery_duration())
      recovery_meter_->record_report(update.node(), report.recovery_duration(),
                                     context_.get_running_time());
    const auto merged = reports_->add_report(update.node(), report);
    if (!merged) continue;
    if (driver_) driver_->record_broadcast(reports_->get_broadcast_wave());
    handle_report(*merged);
  }
}

void Coordinator::handle_report(const pb::Report& report) {
  state_.load_balancer.record_loads(report);
  if (driver_) return driver_->handle_report(report);
  TWINWARP_CHECK(report.wave() == 0);
  if (report.problems().empty()) return activate_epoch();
  BlockingCause cause{
      fmt::format("{}", fmt::join(report.problems(), "; ")),
      {report.awaited_nodes().begin(), report.awaited_nodes().end()}};
  std::ranges::sort(cause.awaited_nodes);
  if (!cause.awaited_nodes.empty()) {
    cause.description =
        fmt::format("recovery waits for nodes [{}]; start them, {}; {}",
                    fmt::join(cause.awaited_nodes, ", "),
                    may_declare_lost({cause.awaited_nodes.begin(),
                                      cause.awaited_nodes.end()})
                        ? "or run `twinwarp cluster declare-lost`"
                        : "because at most two nodes or one zone may be lost",
                    cause.description);
  }
  // Replicas are read through any route, so no coordinator could do better.
  block_epoch(std::move(cause), false);
}

void Coordinator::check_health() {
  membership_.send_probes(false);
  clock_.follow_median(context_.get_quorum_size());
  // Each clock needs two samples, which are a heartbeat apart.
  if (machine_.check_health(
          {.is_finished = membership_.is_health_check_finished(),
           .is_clock_synchronized =
               clock_.is_synchronized() && !clock_.is_bound_behind(),
           .clock_timeout = 2 * context_.get_call_timeout()},
          context_.get_running_time())) {
    start_recovery();
  }
}

void Coordinator::start_recovery() {
  const pb::Configuration& previous = proposer_.get_state().configuration();
  TWINWARP_CHECK(previous.epoch() < proposer_.get_ballot());
  last_tick_time_ = clock_.get_time();
  configuration_.set_epoch(proposer_.get_ballot());
  configuration_.set_coordinator(context_.get_index());
  *configuration_.mutable_voters() = context_.genesis.voters();
  membership_.set_lost_nodes(get_lost_nodes());
  std::set<NodeIndex> suspects = membership_.list_reported_suspects();
  std::uint32_t active_count = 0;
  for (pb::Member& member : membership_.finish_health_check(
           configuration_.epoch(), get_excluded_nodes(),
           !state_.blocking_cause.description.empty())) {
    active_count += member.state() == pb::Member::ACTIVE ? 1 : 0;
    *configuration_.add_members() = std::move(member);
  }
  keep_evicted_disks(previous, configuration_);
  set_active_epochs(previous, configuration_);
  if (active_count < context_.get_replica_count()) {
    return block_epoch(
        {fmt::format("{} nodes respond, and {} are needed", active_count,
                     context_.get_replica_count())},
        true);
  }
  if (const absl::Status status =
          check_model_version(context_, proposer_.get_state());
      !status.ok()) {
    return block_epoch({std::string(status.message())}, false);
  }
  if (!clock_.is_synchronized()) {
    return block_epoch(
        {fmt::format(
            "no {} clocks of the control nodes [{}] agree; correct the "
            "clocks, or start the other control nodes",
            context_.get_quorum_size(),
            fmt::join(proposer_.get_responsive_voters(), ", "))},
        true);
  }
  *configuration_.mutable_settings() =
      add_downtime(context_.get_settings(), proposer_.get_commit_time(),
                   clock_.get_bounded_time());
  place_lps(previous, get_drained_nodes(), context_.model.lp_count,
            context_.get_replica_count(), configuration_);
  state_.load_balancer.start_epoch();
  state_.load_balancer.apply_plan(configuration_);
  state_.balancer.apply_plan(configuration_);
  const bool was_complete = state_.complete_epoch == previous.epoch();
  const bool had_copies =
      was_complete || state_.copied_epoch == previous.epoch();
  const bool has_move_limits = last_epoch_ && last_epoch_->move_limits;
  pb::Configuration planned;
  *planned.mutable_lps() = configuration_.lps();
  has_deferred_primaries_ =
      select_primaries(
          previous, had_copies, configuration_,
          has_move_limits ? *last_epoch_->move_limits : MoveLimits()) ||
      (has_move_limits && last_epoch_->has_deferred_primaries);
  has_deferred_members_ = !has_same_log_members(planned, configuration_);
  if (had_copies && configuration_.membership_epoch() <= previous.epoch() &&
      has_same_log_members(previous, configuration_)) {
    state_.copied_epoch = configuration_.epoch();
    if (was_complete)
      recount_end_time_ = context_.get_running_time() + kRecountDuration;
  }
  set_epoch_ends(previous, proposer_.get_value(), state_.complete_epoch,
                 configuration_);
  choose_terms(std::move(suspects));

  reports_.emplace(configuration_);
  recovery_meter_.emplace(context_.get_running_time());
  pb::Directive directive;
  directive.set_epoch(configuration_.epoch());
  directive.set_commit_time(proposer_.get_commit_time());
  directive.set_now(clock_.get_bounded_time());
  pb::Directive::Recover recover;
  *recover.mutable_previous() = previous;
  *recover.mutable_batch_counts() = proposer_.get_value().batch_counts();
  *recover.mutable_next() = configuration_;
  *recover.mutable_earlier_waves() = earlier_waves_;
  *recover.mutable_previous_disk_owners() = proposer_.get_state().disk_owners();
  *recover.mutable_next_disk_owners() = create_disk_owners();
  *recover.mutable_switches() = proposer_.get_state().switches();
  for (const pb::LostNode& lost : proposer_.get_state().lost_nodes()) {
    recover.add_lost_nodes(lost.index());
  }
  directive.set_compressed_recover(compress_bytes(serialize_message(recover)));
  context_.messenger.send_message(context_.get_index(), directive);
  if (reports_->is_recovery_reported()) activate_epoch();
}

void Coordinator::choose_terms(std::set<NodeIndex> suspects) {
  const std::optional<LastEpoch> last = std::exchange(last_epoch_, {});
  // Without the handover, another coordinator may have begun an epoch.
  if (!last || !proposer_.has_handover() ||
      configuration_.settings().version() !=
          last->configuration.settings().version()) {
    return;
  }
  continue_terms(last->configuration,
                 proposer_.get_state().configuration().epoch(),
                 std::move(suspects), configuration_);
  if (get_oldest_term(configuration_) < configuration_.epoch())
    earlier_waves_ = last->waves;
}

void Coordinator::block_epoch(BlockingCause cause, bool should_resign) {
  if (cause.description != state_.blocking_cause.description) {
    spdlog::error("no epoch can start: {}", cause.description);
  }
  state_.blocking_cause = std::move(cause);
  machine_.block_epoch(should_resign, context_.get_running_time());
}

void Coordinator::activate_epoch() {
  machine_.finish_recovery(context_.get_running_time());
  const auto set_configuration = [this](pb::ControlState& state) {
    *state.mutable_disk_owners() = create_disk_owners();
    *state.mutable_configuration() = configuration_;
    if (configuration_.settings().version() > state.settings().version()) {
      *state.mutable_settings() = configuration_.settings();
    }
    auto& lost_nodes = *state.mutable_lost_nodes();
    const auto is_replaced = [this](const pb::LostNode& lost) {
      return is_participant(configuration_, lost.index()) &&
             find_member(configuration_, lost.index())->disk_id() !=
                 lost.disk_id();
    };
    lost_nodes.erase(
        std::remove_if(lost_nodes.begin(), lost_nodes.end(), is_replaced),
        lost_nodes.end());
  };
  const pb::Configuration& previous = proposer_.get_state().configuration();
  const bool may_follow_eviction =
      previous.coordinator() != context_.get_index() ||
      std::ranges::any_of(previous.members(), [&](const pb::Member& member) {
        return is_participant(previous, member.index()) &&
               !is_participant(configuration_, member.index());
      });
  if (previous.coordinator() != context_.get_index())
    membership_.forget_accusations();
  if (may_follow_eviction) state_.eviction_time.reset();
  proposer_.write_state(set_configuration, [this] {
    if (!state_.eviction_time)
      state_.eviction_time = context_.get_running_time();
    context_.versions.record_settings(configuration_.settings());
    machine_.finish_activation(proposer_.get_commit_time(),
                               context_.get_running_time());
    spdlog::info("epoch {} is active: coordinator={} commit_time={} {} {}",
                 configuration_.epoch(), context_.get_index(),
                 format_time(proposer_.get_commit_time()),
                 machine_.describe_phase_durations(),
                 recovery_meter_->describe_reports());
    state_.blocking_cause = {};
    return_time_ =
        context_.get_running_time() +
        std::clamp(kPrimaryReturnFactor * recovery_meter_->get_median_delay(),
                   kPrimaryReturnDelay, 10 * kPrimaryReturnDelay);
    state_.pacer.record_interruption(
        proposer_.get_commit_time(),
        clock_.get_time() - context_.get_settings().lateness() -
            proposer_.get_commit_time(),
        get_pacing_duration(), context_.get_running_time());
    holds_.start_epoch();
    driver_.emplace(context_, proposer_, clock_, state_.sources,
                    state_.reopen_end_time, state_.pacer, earlier_waves_);
    switcher_.emplace(context_, proposer_, clock_, *driver_,
                      state_.change_time);
    for (const pb::Grant& grant : std::exchange(early_grants_, {}))
      driver_->record_grant(grant);
    state_.record_watermarks(std::exchange(early_watermarks_, {}));
    driver_->advance_round();
  });
}

Duration Coordinator::get_pacing_duration() const {
  const pb::Settings& settings = context_.get_settings();
  // After a shorter interruption, such as a drain, the delayed requests still
  // wait in their nodes. After a longer one, clients may have to repeat them.
  // So may those of a silent node.
  const bool is_short =
      std::ranges::none_of(configuration_.members(), &pb::Member::is_silent) &&
      context_.clock.get_monotonic_time() - state_.view.round_time <
          kShortPacingDuration;
  return is_short ? std::min(settings.lateness(), kShortPacingDuration)
                  : settings.lateness();
}

void Coordinator::supervise_epoch() {
  clock_.follow_median(context_.get_quorum_size());
  if (driver_) supervise_commit();
  membership_.send_probes(machine_.get_phase() == Phase::kBlocked);
  const pb::Member& self = *find_member(configuration_, context_.get_index());
  const bool is_superseded =
      membership_.get_highest_epoch() > configuration_.epoch();
  has_ended_for_placement_ =
      !is_superseded && (supervise_membership() || supervise_primaries());
  machine_.supervise_epoch(
      {.is_demoted = membership_.take_own_demotion(),
       .is_relieved = self.state() != pb::Member::ACTIVE &&
                      membership_.is_impaired(self.index()),
       .needs_new_epoch = is_superseded || has_ended_for_placement_},
      context_.get_running_time());
}

bool Coordinator::supervise_membership() {
  membership_.set_lost_nodes(get_lost_nodes());
  const std::set<NodeIndex> excluded = get_excluded_nodes();
  const bool is_blocked = machine_.get_phase() == Phase::kBlocked;
  const bool may_return_primaries =
      has_deferred_primaries_ && context_.get_running_time() >= return_time_ &&
      state_.complete_epoch == configuration_.epoch();
  if (!membership_.needs_new_epoch(configuration_, excluded, is_blocked) &&
      !may_return_primaries) {
    return false;
  }
  return is_blocked || membership_.is_change_forced(configuration_, excluded) ||
         (driver_ &&
          machine_.may_start_move(
              driver_->get_report() ? std::optional(driver_->get_commit_time())
                                    : std::nullopt,
              context_.get_running_time()));
}

bool Coordinator::supervise_primaries() {
  if (!driver_) return false;
  state_.catch_up.record_progress(
      driver_->get_final_time(),
      clock_.get_time() - context_.get_settings().lateness(),
      context_.get_running_time());
  const std::optional<pb::CatchUp> catch_up = state_.catch_up.get_catch_up();
  if (!catch_up && state_.balancer.cancel_plan()) return true;
  if (const auto& report = driver_->get_report();
      report && report->bulk_busy_times().empty()) {
    return state_.load_balancer.plan_primaries(configuration_);
  }
  if (!catch_up) return false;
  // Just after a commit, the end of the epoch loses the least work.
  const Time time = driver_->get_commit_time();
  const auto& report = driver_->get_report();
  return std::exchange(state_.balanced_time, time) != time && report &&
         !report->bulk_busy_times().empty() &&
         state_.balancer.plan_primaries(
             configuration_, *report,
             static_cast<Duration>(
                 std::min(catch_up->remaining_seconds(), 1e6) * kSecond));
}

void Coordinator::supervise_commit() {
  holds_.supervise_sources(driver_->is_stalled());
  // Waves with a current time have synchronized the nodes' clocks.
  if (const auto& report = driver_->get_report();
      report && report->wave() > 1 && !clock_.is_bound_behind()) {
    clock_.end_cold_start();
  }
  if (const auto& report = driver_->get_report();
      report && report->is_disk_nearly_full()) {
    free_disk_space();
  }
  // Until history is complete, a lost node may have the last copy of a segment.
  if (const auto& report = driver_->get_report();
      report && report->missing_segment_count() == 0) {
    state_.complete_epoch = configuration_.epoch();
    request_set_aside();
  }
}

void Coordinator::request_set_aside() const {
  for (const pb::LostNode& lost : proposer_.get_state().lost_nodes()) {
    if (!is_participant(configuration_, lost.index()) ||
        !list_replica_lps(configuration_, lost.index()).empty()) {
      continue;
    }
    pb::SetAsideRequest request;
    request.set_disk_id(lost.disk_id());
    context_.messenger.send_message(lost.index(), request);
  }
}

std::set<NodeIndex> Coordinator::get_drained_nodes() const {
  const auto& nodes = proposer_.get_state().drained_nodes();
  return {nodes.begin(), nodes.end()};
}

pb::DiskOwnerTable Coordinator::create_disk_owners() const {
  const pb::ControlState& state = proposer_.get_state();
  return update_disk_owners(context_.genesis.cluster_id(), state.disk_owners(),
                            state.configuration(), configuration_);
}

std::set<NodeIndex> Coordinator::get_lost_nodes() const {
  std::set<NodeIndex> nodes;
  for (const pb::LostNode& lost : proposer_.get_state().lost_nodes()) {
    nodes.insert(lost.index());
  }
  return nodes;
}

std::set<NodeIndex> Coordinator::get_excluded_nodes() const {
  std::set<NodeIndex> excluded = get_drained_nodes();
  excluded.merge(get_lost_nodes());
  return excluded;
}

}  // namespace twinwarp
