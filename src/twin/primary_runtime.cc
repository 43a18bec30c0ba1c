#include "twin/primary_runtime.h"

#include <fmt/format.h>

#include <utility>

#include "flow/flow_controller.h"
#include "replication/disk_health.h"

namespace twinwarp {

PrimaryRuntime::Active::Active(PrimaryRuntime& runtime)
    : grants(runtime.context_, runtime.configuration_, runtime.state_.clock,
             runtime.state_.tree,
             [this](const pb::RevocationReply& reply) {
               admission.handle_revocation(reply);
             }),
      admission(runtime.context_, runtime.state_.view, runtime.state_.clock,
                runtime.state_.replicas, runtime.state_.loader, runtime.writer_,
                runtime.state_.gate_sources, runtime.state_.write_order,
                runtime.state_.memory, runtime.state_.tree, grants,
                [&runtime](const ReadingSet& readings) {
                  runtime.statistics_.admitted_reading_count += readings.size();
                  runtime.has_new_readings_ = true;
                  runtime.timeline_.add_readings(readings);
                }),
      maintainer(runtime.context_, runtime.state_.view, runtime.state_.replicas,
                 runtime.state_.segments, runtime.state_.loader,
                 runtime.state_.scrubber) {}

PrimaryRuntime::PrimaryRuntime(const NodeContext& context, NodeState& state,
                               const pb::Configuration& configuration,
                               PeerMonitor& monitor, LogWriter& writer,
                               Snapshot snapshot, NodeStatistics& statistics)
    : context_(context),
      state_(state),
      configuration_(configuration),
      monitor_(monitor),
      writer_(writer),
      statistics_(statistics),
      initial_statistics_(statistics),
      has_lps_(!list_primary_lps(configuration, context.get_index()).empty()),
      links_(context, configuration.epoch(), monitor),
      timeline_(context, configuration, state.replicas, state.clock, links_,
                state.window, std::move(snapshot)) {}

void PrimaryRuntime::handle_wave(const pb::Directive& directive) {
  const pb::Directive::Wave& wave = directive.wave();
  ClusterView& view = state_.view;
  is_history_complete_ = directive.is_history_complete();
  if (!active_) active_.emplace(*this);
  active_->admission.record_commit(directive.commit_time());
  view.flow = wave.has_flow() ? std::optional(wave.flow()) : std::nullopt;
  view.limiting_source = wave.limiting_source();
  active_->admission.handle_wave(wave);
  timeline_.close_time(wave.close_time(), wave.is_bulk());
  if (wave.has_bulk_split_time()) {
    timeline_.split_bulk_step(wave.bulk_split_time());
  }
  state_.window.record_wave(wave, timeline_.get_statistics(),
                            context_.get_running_time());
  if (timeline_.release_through(wave.final_time())) {
    ++statistics_.commit_round_count;
    links_.release_through(wave.final_time());
  }
}

pb::SwitchReport PrimaryRuntime::handle_switch_directive(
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

void PrimaryRuntime::handle_batch(NodeIndex sender,
                                  const pb::EventBatch& batch) {
  timeline_.receive_batch(sender, batch);
}

void PrimaryRuntime::admit_readings(const pb::AdmitRequest& request,
                                    Callback<pb::AdmitReply> reply) {
  active_->admission.admit_readings(request, std::move(reply));
}

absl::StatusOr<pb::SpeculativeReply> PrimaryRuntime::read_state(
    ObjectIndex object) {
  if (!timeline_.has_object(object)) {
    return absl::UnavailableError(
        "the revision with this object has not begun");
  }
  const LpIndex lp = context_.model.object_lps[object];
  if (get_primary(configuration_, lp) != context_.get_index()) {
    return absl::UnavailableError(fmt::format(
        "node {} is not the primary of LP {}", context_.get_index(), lp));
  }
  TWINWARP_ASSIGN_OR_RETURN(pb::SpeculativeReply reply,
                            timeline_.read_state(object));
  reply.set_commit_time(
      std::min(reply.time(), state_.view.commit_point.time()));
  return reply;
}

void PrimaryRuntime::tick() {
  writer_.tick();
  active_->admission.tick();
  active_->maintainer.tick(is_history_complete_);
  update_statistics();
}

bool PrimaryRuntime::run_slice() {
  const bool has_work = timeline_.run_slice();
  timeline_.write_spans(writer_);
  if (!has_work && std::exchange(has_new_readings_, false)) {
    timeline_.write_history_ahead(writer_);
  }
  return has_work;
}

void PrimaryRuntime::update_grant(bool is_engine_idle) {
  GrantIssuer& grants = active_->grants;
  if (!has_lps_ || !grants.is_granting()) return;
  links_.acknowledge_batches(grants);
  if (grants.get_granted_time() >= grants.get_target_time()) return;
  // In a rollback cascade, each slice would rewrite the same history.
  if (is_engine_idle && !timeline_.has_backlog() &&
      writer_.get_undurable_time() == kMaxTime &&
      links_.get_unacknowledged_time() > grants.get_target_time()) {
    timeline_.write_history_through(grants.get_target_time(), writer_);
  }
  const Time unfinished_time = timeline_.get_unfinished_time();
  // A busy engine would raise the grant a little with each slice.
  if (!is_engine_idle && unfinished_time <= grants.get_target_time()) return;
  grants.raise_grant(std::min({unfinished_time, writer_.get_undurable_time(),
                               links_.get_unacknowledged_time(),
                               active_->admission.get_queued_time()}) -
                         1,
                     writer_.get_durable_batch_count());
}

void PrimaryRuntime::abort_requests() {
  if (active_) active_->admission.abort_requests();
}

void PrimaryRuntime::report_wave(const ParticipantMachine::Wave& wave,
                                 std::function<void(pb::Report)> send_report) {
  timeline_.write_needed_history(writer_);
  const GvtReport gvt = timeline_.report_gvt(wave.number, wave.close_time);
  const TimeWarpStatistics engine = timeline_.get_statistics();
  pb::Report report;
  report.set_wave(wave.number);
  report.set_minimum_time(gvt.minimum_time);
  report.set_in_flight_count(gvt.in_flight_count);
  if (timeline_.is_bulk()) {
    (*report.mutable_bulk_busy_times())[context_.get_index()] =
        timeline_.get_bulk_busy_time();
  }
  if (const auto time = timeline_.get_unwritten_time()) {
    report.set_unwritten_time(*time);
  }
  report.set_missing_segment_count(active_->maintainer.get_missing_count() +
                                   active_->maintainer.get_unverified_count() +
                                   state_.missing_record_count);
  report.set_lost_segment_count(active_->maintainer.get_lost_count());
  report.set_committed_event_count(engine.committed_count);
  report.set_rolled_back_count(engine.rolled_back_count);
  if (has_lps_) {
    report.set_window_width(state_.window.get_requested_width());
  }
  timeline_.add_problems(state_.view.commit_point.time(), report);
  report.set_is_ingest_blocked(has_lps_ &&
                               is_disk_full(context_.storage.get_space()));
  *report.mutable_flow() =
      active_->admission.create_flow_report(report.is_ingest_blocked());
  report.set_is_revocation_overdue(active_->grants.is_revocation_overdue());
  add_warnings(report);
  // The maximum keeps the reports in order.
  reported_time_ = std::max(reported_time_, gvt.minimum_time);
  writer_.await_durable_before(
      reported_time_,
      [this, report = std::move(report), send_report = std::move(send_report)](
          const absl::Status& status) mutable {
        if (!status.ok()) return;
        report.add_primaries(context_.get_index());
        report.add_batch_counts(writer_.get_durable_batch_count());
        send_report(std::move(report));
      });
}

void PrimaryRuntime::add_warnings(pb::Report& report) const {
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
  if (const auto detour = context_.messenger.get_routes().describe_detour())
    report.add_problems(*detour);
  for (const std::string& warning : active_->maintainer.get_warnings()) {
    report.add_problems(warning);
  }
}

void PrimaryRuntime::update_statistics() {
  const TimeWarpStatistics engine = timeline_.get_statistics();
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
      initial.bulk_step_count + timeline_.get_bulk_step_count();
  statistics_.is_in_bulk_step = timeline_.is_bulk();
  statistics_.engine_memory_bytes = engine.memory_bytes;
  state_.memory.set_usage(MemoryConsumer::kEngine,
                          engine.memory_bytes + timeline_.get_bulk_bytes());
  statistics_.missing_segment_count = active_->maintainer.get_missing_count();
  statistics_.unverified_segment_count =
      active_->maintainer.get_unverified_count();
  statistics_.damaged_segment_count = state_.segments.get_damaged_count();
  statistics_.scrubbed_bytes = state_.scrubber.get_read_bytes();
  statistics_.scrub_age = state_.scrubber.get_age();
}

}  // namespace twinwarp
