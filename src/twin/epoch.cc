#include "twin/epoch.h"

#include <fmt/format.h>

#include <utility>

#include "flow/flow_controller.h"
#include "replication/disk_health.h"

namespace twinwarp {

Epoch::Active::Active(Epoch& epoch)
    : writer(epoch.context_, epoch.get_configuration(), epoch.state_.replicas,
             epoch.monitor_),
      grants(epoch.context_, epoch.get_configuration(), epoch.state_.clock,
             epoch.state_.grant_relay,
             [this](const pb::RevocationReply& reply) {
               admission.handle_revocation(reply);
             }),
      admission(epoch.context_, epoch.state_.view, epoch.state_.clock,
                epoch.state_.replicas, epoch.state_.loader, writer,
                epoch.state_.gate_sources, epoch.state_.memory,
                epoch.state_.grant_relay, grants,
                [&epoch](const ReadingSet& readings) {
                  epoch.statistics_.admitted_reading_count += readings.size();
                  epoch.has_new_readings_ = true;
                  epoch.timeline_->add_readings(readings);
                }),
      maintainer(epoch.context_, epoch.state_.view, epoch.state_.replicas,
                 epoch.state_.segments, epoch.state_.loader,
                 epoch.state_.scrubber),
      load(epoch.context_, epoch.state_.stalls) {}

Epoch::Epoch(const NodeContext& context, NodeState& state,
             pb::Directive recover, const pb::Directive& compressed,
             NodeStatistics& statistics)
    : context_(context),
      state_(state),
      recover_(std::move(recover)),
      statistics_(statistics),
      initial_statistics_(statistics),
      machine_(recover_.commit_time(), context.clock.get_monotonic_time()),
      monitor_(context, get_configuration()),
      tree_(context, get_configuration()),
      links_(context, get_number(), monitor_),
      recovery_client_(context, recover_, monitor_) {
  watch_partners();
  tree_.forward_directive(compressed);
  start_recovery();
}

Duration Epoch::get_max_delay(const pb::Directive::Wave& wave) const {
  return machine_.get_max_delay(wave, context_.clock.get_monotonic_time());
}

void Epoch::handle_directive(const pb::Directive& directive) {
  tree_.forward_directive(directive);
  const pb::Directive::Wave& wave = directive.wave();
  const Time arrival_time = context_.clock.get_monotonic_time();
  const auto actions = machine_.receive_wave(directive, arrival_time);
  if (actions.confirms_report) {
    monitor_.record_reply(get_parent());
    state_.view.round_time = arrival_time;
  }
  if (actions.starts_commit_attempt) {
    context_.backoff.record_attempt(recover_.commit_time());
  }
  if (const Time now = context_.get_running_time();
      wave.has_lost_messages() && now >= next_probe_time_) {
    next_probe_time_ = now + context_.get_failure_timeout();
    monitor_.probe_links();
  }
  ClusterView& view = state_.view;
  view.received_wave = {get_number(), wave.number()};
  if (wave.confirmed_number() > 0) {
    view.confirmed_wave = {get_number(), wave.confirmed_number()};
  }
  view.record_released_sources(directive,
                               recover_.recover().previous().epoch());
  state_.replicas.record_commit_time(directive.commit_time());
  context_.backoff.record_commit(directive.commit_time());
  is_history_complete_ = directive.is_history_complete();
  if (actions.activates_epoch) {
    view.configuration = get_configuration();
    view.parent = get_parent();
    context_.versions.record_settings(view.configuration.settings());
  }
  view.record_commit(get_number(), directive.commit_time());
  // The maintainer counts the missing segments by the epoch's retention.
  if (actions.activates_epoch) active_.emplace(*this);
  active_->admission.record_commit(directive.commit_time());
  view.flow = wave.has_flow() ? std::optional(wave.flow()) : std::nullopt;
  view.limiting_source = wave.limiting_source();
  active_->admission.handle_wave(wave);
  timeline_->close_time(wave.close_time(), wave.is_bulk());
  if (wave.has_bulk_split_time()) {
    timeline_->split_bulk_step(wave.bulk_split_time());
  }
  state_.window.record_wave(wave, timeline_->get_statistics(),
                            context_.get_running_time());
  if (timeline_->release_through(wave.final_time())) {
    ++statistics_.commit_round_count;
    links_.release_through(wave.final_time());
  }
}

pb::SwitchReport Epoch::handle_switch_directive(
    const pb::SwitchDirective& directive) {
  pb::SwitchReport report;
  // A relayed copy may arrive after the next round.
  if (directive.round() < switch_round_) return report;
  switch_round_ = directive.round();
  VersionRecorder& versions = context_.versions;
  report.set_is_loaded(
      versions.prepare_revision(directive.revision_id(), directive.source())
          .ok() &&
      versions.record_switches(directive.switches()).ok());
  report.set_last_reading_time(active_->admission.set_time_limit(
      directive.has_admission_limit() ? directive.admission_limit()
                                      : kMaxTime));
  return report;
}

void Epoch::handle_report(NodeIndex child, const pb::Report& report) {
  monitor_.record_reply(child);
  tree_.add_report(child, report);
}

void Epoch::handle_batch(NodeIndex sender, const pb::EventBatch& batch) {
  // The sender has seen the activation, which followed this node's recovery.
  TWINWARP_CHECK(timeline_ != nullptr);
  timeline_->receive_batch(sender, batch);
}

void Epoch::admit_readings(const pb::AdmitRequest& request,
                           Callback<pb::AdmitReply> reply) {
  active_->admission.admit_readings(request, std::move(reply));
}

absl::StatusOr<pb::SpeculativeReply> Epoch::read_state(
    ObjectIndex object) const {
  if (!timeline_->has_object(object)) {
    return absl::UnavailableError(
        "the revision with this object has not begun");
  }
  const LpIndex lp = context_.model.object_lps[object];
  if (get_primary(get_configuration(), lp) != context_.get_index()) {
    return absl::UnavailableError(fmt::format(
        "node {} is not the primary of LP {}", context_.get_index(), lp));
  }
  TWINWARP_ASSIGN_OR_RETURN(pb::SpeculativeReply reply,
                            timeline_->read_state(object));
  reply.set_commit_time(
      std::min(reply.time(), state_.view.commit_point.time()));
  return reply;
}

void Epoch::tick() {
  for (const NodeIndex primary :
       std::exchange(state_.view.unreachable_primaries, {})) {
    monitor_.probe_peer(primary);
  }
  // Overload delays writes on a disk that works.
  const Duration max_write_delay =
      context_.get_call_timeout() * (state_.view.flow ? 4 : 1);
  monitor_.tick(is_disk_full(context_.storage.get_space()) ||
                state_.replicas.get_write_delay() > max_write_delay);
  if (!active_) return;
  bulk_lanes_.tick(state_.view.flow.has_value());
  active_->load.tick();
  active_->admission.tick();
  active_->maintainer.tick(is_history_complete_);
  update_statistics();
}

bool Epoch::run_slice() {
  if (!active_) return false;
  const bool has_work = timeline_->run_slice();
  timeline_->write_spans(active_->writer);
  // In a bulk step, a busy engine is no sign of a slow node.
  if (!has_work || timeline_->is_bulk()) active_->load.record_idle_engine();
  if (!has_work && std::exchange(has_new_readings_, false)) {
    timeline_->write_history_ahead(active_->writer);
  }
  // A wave is reported after a slice, which usually finishes its work.
  while (const auto wave = machine_.take_unreported_wave()) report_wave(*wave);
  if (active_->grants.is_granting()) update_grant(!has_work);
  return has_work;
}

void Epoch::update_grant(bool is_engine_idle) {
  GrantIssuer& grants = active_->grants;
  LogWriter& writer = active_->writer;
  links_.acknowledge_batches(grants);
  if (grants.get_granted_time() >= grants.get_expected_time()) return;
  // In a rollback cascade, each slice would rewrite the same history.
  if (is_engine_idle && !timeline_->has_backlog() &&
      writer.get_undurable_time() == kMaxTime &&
      links_.get_unacknowledged_time() > grants.get_expected_time()) {
    timeline_->write_history_through(grants.get_expected_time(), writer);
  }
  const Time unfinished_time = timeline_->get_unfinished_time();
  // A busy engine would raise the grant a little with each slice.
  if (!is_engine_idle && unfinished_time <= grants.get_expected_time()) return;
  grants.raise_grant(std::min({unfinished_time, writer.get_undurable_time(),
                               links_.get_unacknowledged_time(),
                               active_->admission.get_queued_time()}) -
                         1,
                     writer.get_durable_batch_count());
}

void Epoch::abort_requests() {
  if (active_) active_->admission.abort_requests();
}

void Epoch::watch_partners() {
  monitor_.watch_neighbor(get_parent());
  for (const NodeIndex child : tree_.get_position().children) {
    monitor_.watch_neighbor(child);
  }
  for (const LpIndex lp :
       list_primary_lps(get_configuration(), context_.get_index())) {
    for (const NodeIndex node : get_replicas(get_configuration(), lp)) {
      monitor_.watch_peer(node);
    }
  }
}

void Epoch::start_recovery() {
  if (const absl::Status status =
          check_commit_time(recover_.commit_time(), context_.get_index(),
                            state_.replicas.get_commit_time());
      !status.ok()) {
    return finish_lp_recovery(status);
  }
  if (const absl::Status status =
          context_.versions.record_switches(recover_.recover().switches());
      !status.ok()) {
    return finish_lp_recovery(status);
  }
  state_.view.record_commit(recover_.recover().previous().epoch(),
                            recover_.commit_time());
  for (const LpIndex lp :
       list_primary_lps(get_configuration(), context_.get_index())) {
    machine_.start_recovery_step();
    recoveries_.emplace_back(
        recovery_client_, lp,
        std::bind_front(&Epoch::restore_recovered_lp, this, lp));
  }
  finish_lp_recovery(absl::OkStatus());
}

// Restoring hundreds of LPs in one step would look like a failure to the peers.
void Epoch::restore_recovered_lp(LpIndex lp, const RecoveryOutcome& outcome) {
  if (outcome.status.ok()) {
    const Segment& tail = state_.replicas.find_replica(lp)->tail;
    TWINWARP_CHECK(tail.version ==
                   find_version(context_.genesis, recover_.commit_time() + 1));
    snapshots_.push_back(restore_snapshot(tail, recover_.commit_time()));
  }
  for (const NodeIndex node : outcome.awaited_nodes) {
    add_awaited_node(node, recovery_report_);
  }
  finish_lp_recovery(outcome.status);
}

void Epoch::finish_lp_recovery(const absl::Status& status) {
  if (!status.ok() && recovery_report_.problems_size() < kMaxProblemCount) {
    recovery_report_.add_problems(std::string(status.message()));
  }
  if (!machine_.finish_recovery_step(status.ok())) return;
  if (machine_.get_phase() == ParticipantMachine::Phase::kRecovered) {
    Snapshot snapshot = merge_snapshots(std::move(snapshots_));
    snapshot.time = recover_.commit_time();
    timeline_ = std::make_unique<LiveTimeline>(
        context_, get_configuration(), state_.replicas, state_.clock, links_,
        state_.window, std::move(snapshot));
  }
  tree_.add_own_report(std::move(recovery_report_));
}

void Epoch::report_wave(const Wave& wave) {
  timeline_->write_needed_history(active_->writer);
  const GvtReport gvt = timeline_->report_gvt(wave.number, wave.close_time);
  const TimeWarpStatistics engine = timeline_->get_statistics();
  pb::Report report;
  report.set_wave(wave.number);
  report.set_minimum_time(gvt.minimum_time);
  report.set_in_flight_count(gvt.in_flight_count);
  if (timeline_->is_bulk()) {
    (*report.mutable_bulk_busy_times())[context_.get_index()] =
        timeline_->get_bulk_busy_time();
  }
  if (const auto time = timeline_->get_unwritten_time()) {
    report.set_unwritten_time(*time);
  }
  report.set_missing_segment_count(active_->maintainer.get_missing_count() +
                                   active_->maintainer.get_unverified_count() +
                                   state_.missing_record_count);
  report.set_lost_segment_count(active_->maintainer.get_lost_count());
  report.set_committed_event_count(engine.committed_count);
  report.set_rolled_back_count(engine.rolled_back_count);
  if (!recoveries_.empty()) {
    report.set_window_width(state_.window.get_requested_width());
  }
  timeline_->add_problems(state_.view.commit_point.time(), report);
  report.set_is_ingest_blocked(!recoveries_.empty() &&
                               is_disk_full(context_.storage.get_space()));
  *report.mutable_flow() =
      active_->admission.create_flow_report(report.is_ingest_blocked());
  report.set_is_revocation_overdue(active_->grants.is_revocation_overdue());
  *report.mutable_max_delay() = monitor_.take_max_delay();
  // A drained node neither has LPs to lose nor gets those of a slow node.
  if (find_member(get_configuration(), context_.get_index())->state() !=
      pb::Member::DRAINED) {
    *report.mutable_load() = active_->load.create_report(monitor_);
  }
  add_warnings(report);
  // The maximum keeps the reports in order.
  reported_time_ = std::max(reported_time_, gvt.minimum_time);
  active_->writer.await_durable_before(
      reported_time_,
      [this, report = std::move(report)](const absl::Status& status) mutable {
        if (!status.ok()) return;
        report.add_primaries(context_.get_index());
        report.add_batch_counts(active_->writer.get_durable_batch_count());
        tree_.add_own_report(std::move(report));
      });
}

void Epoch::add_warnings(pb::Report& report) const {
  const DiskSpace space = context_.storage.get_space();
  report.set_is_free_space_low(is_free_space_low(space));
  if (is_disk_nearly_full(space)) {
    report.set_is_disk_nearly_full(true);
    report.add_problems(fmt::format(
        "the disk of node {} is {}: {} MiB are free", context_.get_index(),
        is_disk_full(space) ? "full" : "nearly full", space.free_bytes >> 20));
  }
  if (report.flow().limit().reason() == pb::FlowLimit::MEMORY) {
    report.add_problems(describe_flow_limit(report.flow().limit()));
  }
  for (const std::string& warning : active_->maintainer.get_warnings()) {
    report.add_problems(warning);
  }
}

void Epoch::update_statistics() {
  const TimeWarpStatistics engine = timeline_->get_statistics();
  const NodeStatistics& initial = initial_statistics_;
  statistics_.executed_event_count =
      initial.executed_event_count + engine.executed_count;
  statistics_.committed_event_count =
      initial.committed_event_count + engine.committed_count;
  statistics_.rolled_back_count =
      initial.rolled_back_count + engine.rolled_back_count;
  statistics_.remote_anti_message_count =
      initial.remote_anti_message_count + engine.remote_anti_message_count;
  statistics_.bulk_step_count =
      initial.bulk_step_count + timeline_->get_bulk_step_count();
  statistics_.is_in_bulk_step = timeline_->is_bulk();
  statistics_.engine_memory_bytes = engine.memory_bytes;
  state_.memory.set_usage(MemoryConsumer::kEngine,
                          engine.memory_bytes + timeline_->get_bulk_bytes());
  statistics_.missing_segment_count = active_->maintainer.get_missing_count();
  statistics_.unverified_segment_count =
      active_->maintainer.get_unverified_count();
  statistics_.damaged_segment_count = state_.segments.get_damaged_count();
  statistics_.scrubbed_bytes = state_.scrubber.get_read_bytes();
  statistics_.scrub_age = state_.scrubber.get_age();
}

}  // namespace twinwarp
