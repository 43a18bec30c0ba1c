#include "twin/primary_runtime.h"

#include <fmt/format.h>

#include <utility>

#include "flow/flow_controller.h"
#include "placement/placement.h"
#include "replication/disk_health.h"

namespace twinwarp {

PrimaryRuntime::PrimaryRuntime(const NodeContext& context, NodeState& state,
                               const pb::Directive& recover,
                               PeerMonitor& monitor, PrimaryTerm& term,
                               NodeStatistics& statistics)
    : context_(context),
      state_(state),
      configuration_(recover.recover().next()),
      writer_(*term.writer),
      statistics_(statistics),
      initial_statistics_(term.initial_statistics),
      has_lps_(!term.lps.empty()),
      links_(term.links),
      timeline_(term.timeline),
      grants_(
          context, configuration_, state.clock, state.tree,
          std::bind_front(&PrimaryAdmission::handle_revocation, &admission_)),
      admission_(context, state.view, state.clock, state.replicas, state.loader,
                 writer_, state.gate_sources, state.write_order, state.memory,
                 state.tree, grants_, [this](const ReadingSet& readings) {
                   statistics_.admitted_reading_count += readings.size();
                   has_new_readings_ = true;
                   load_.record_readings(readings, context_.model);
                   timeline_.add_readings(readings);
                 }) {
  timeline_.start_epoch(recover, links_.start_epoch(configuration_, monitor));
  admission_.record_commit(timeline_.get_final_time());
}

void PrimaryRuntime::start_running() {
  is_running_ = true;
  for (const auto& [source, time] :
       std::exchange(state_.source_watermarks, {})) {
    if (has_lps_ && time >= timeline_.get_final_time())
      grants_.record_watermark(source, time);
  }
}

void PrimaryRuntime::handle_wave(const pb::Directive& directive) {
  const pb::Directive::Wave& wave = directive.wave();
  ClusterView& view = state_.view;
  is_history_complete_ = directive.is_history_complete();
  if (!maintainer_) {
    maintainer_.emplace(context_, view, state_.replicas, state_.segments,
                        state_.loader, state_.scrubber, state_.compactor);
  }
  admission_.record_commit(directive.commit_time());
  view.flow = wave.has_flow() ? std::optional(wave.flow()) : std::nullopt;
  view.limiting_source = wave.limiting_source();
  admission_.handle_wave(wave);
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
  report.set_last_reading_time(admission_.set_time_limit(
      directive.has_admission_limit() ? directive.admission_limit()
                                      : kMaxTime));
  return report;
}

void PrimaryRuntime::admit_readings(const pb::AdmitRequest& request,
                                    Callback<pb::AdmitReply> reply) {
  admission_.admit_readings(request, std::move(reply));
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
  admission_.tick();
  if (!is_active()) return;
  maintainer_->tick(is_history_complete_);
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
  if (!has_lps_ || !grants_.is_granting()) return;
  links_.acknowledge_batches(grants_);
  if (grants_.get_granted_time() >= grants_.get_target_time()) return;
  // In a rollback cascade, each slice would rewrite the same history.
  if (is_engine_idle && !timeline_.has_backlog() &&
      writer_.get_undurable_time() == kMaxTime &&
      links_.get_unacknowledged_time() > grants_.get_target_time()) {
    timeline_.write_history_through(grants_.get_target_time(), writer_);
  }
  const Time unfinished_time = timeline_.get_unfinished_time();
  // A busy engine would raise the grant a little with each slice.
  if (!is_engine_idle && unfinished_time <= grants_.get_target_time()) return;
  grants_.raise_grant(std::min({unfinished_time, writer_.get_undurable_time(),
                                links_.get_unacknowledged_time(),
                                admission_.get_queued_time()}) -
                          1,
                      writer_.get_durable_batch_count());
}

void PrimaryRuntime::end_epoch() {
  admission_.abort_requests();
  for (const auto& [source, watermark] : grants_.get_watermarks())
    state_.source_watermarks[source] = watermark;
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
  report.set_missing_segment_count(
      maintainer_->get_missing_count() + maintainer_->get_unverified_count() +
      state_.missing_record_count + (state_.connector.is_preparing() ? 1 : 0));
  report.set_lost_segment_count(maintainer_->get_lost_count());
  report.set_committed_event_count(engine.committed_count);
  report.set_rolled_back_count(engine.rolled_back_count);
  if (has_lps_) {
    report.set_window_width(state_.window.get_requested_width());
  }
  timeline_.add_problems(state_.view.commit_point.time(), report);
  report.set_is_ingest_blocked(has_lps_ &&
                               is_disk_full(context_.storage.get_space()));
  *report.mutable_flow() =
      admission_.create_flow_report(report.is_ingest_blocked());
  report.set_is_revocation_overdue(grants_.is_revocation_overdue());
  // The load of a bulk step is no sign of the live load.
  if (!timeline_.is_bulk()) load_.add_load(context_.get_index(), report);
  report.set_task_duration(context_.backoff.get_task_duration());
  *report.mutable_machine_load() = state_.stalls.get_load();
  // A protocol thread can also be saturated on a machine with idle cores.
  report.mutable_machine_load()->set_is_saturated(
      state_.saturation.is_saturated() ||
      report.flow().limit().reason() == pb::FlowLimit::INGEST_RATE);
  // Busy machines do not explain a stalled disk, so they prevent no relief.
  if (state_.replicas.get_write_delay() > context_.get_eviction_timeout())
    report.mutable_machine_load()->clear_is_nearly_starved();
  add_warnings(report);
  // The maximum keeps the reports in order.
  reported_time_ = std::max(reported_time_, gvt.minimum_time);
  writer_.await_durable_before(
      reported_time_,
      lifetime_.guard_callback([this, report = std::move(report),
                                send_report = std::move(send_report)](
                                   const absl::Status& status) mutable {
        if (!status.ok()) return;
        report.add_primaries(context_.get_index());
        report.add_batch_counts(writer_.get_durable_batch_count());
        send_report(std::move(report));
      }));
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
  report.set_zone_risk(state_.zone_risks.describe_risk(is_disk_full(space)));
  for (const std::string& warning : maintainer_->get_warnings()) {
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
  statistics_.missing_segment_count = maintainer_->get_missing_count();
  statistics_.unverified_segment_count = maintainer_->get_unverified_count();
  statistics_.damaged_segment_count = state_.segments.get_damaged_count();
  statistics_.scrubbed_bytes = state_.scrubber.get_read_bytes();
  statistics_.scrub_age = state_.scrubber.get_age();
}

}  // namespace twinwarp
