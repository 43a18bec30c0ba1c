#include "twin/epoch_session.h"

#include <fmt/format.h>

#include <utility>

#include "commit/report_collector.h"
#include "placement/placement.h"
#include "placement/terms.h"
#include "replication/disk_health.h"

namespace twinwarp {

EpochSession::EpochSession(const NodeContext& context, NodeState& state,
                           std::unique_ptr<PrimaryTerm>& term,
                           pb::Directive recover,
                           const pb::Directive& compressed,
                           NodeStatistics& statistics)
    : context_(context),
      state_(state),
      term_(term),
      recover_(std::move(recover)),
      statistics_(statistics),
      machine_(recover_.commit_time(), context.clock.get_monotonic_time()),
      monitor_(context, state.quorum, get_configuration()) {
  state_.tree.start_epoch(get_configuration());
  state_.view.primaries = list_lp_primaries(get_configuration());
  watch_partners();
  state_.tree.forward_message(compressed);
  start_recovery();
}

Duration EpochSession::get_max_delay(const pb::Directive::Wave& wave) const {
  // The first wave has waited only for the primaries that recover their LPs.
  if (wave.answered_number() == 0 && !(recovery_ && recovery_->has_lps()))
    return kMaxTime;
  return machine_.get_max_delay(wave, context_.clock.get_monotonic_time());
}

void EpochSession::handle_directive(const pb::Directive& directive) {
  state_.tree.forward_message(directive);
  const pb::Directive::Wave& wave = directive.wave();
  const Time arrival_time = context_.clock.get_monotonic_time();
  const auto actions = machine_.receive_wave(directive, arrival_time);
  if (actions.confirms_report) state_.view.round_time = arrival_time;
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
  const Duration backlog = directive.now() - directive.commit_time() -
                           get_configuration().settings().lateness();
  context_.backoff.record_wave(directive.commit_time(),
                               wave.limiting_source().empty() ? backlog : 0,
                               directive.task_duration());
  if (wave.is_saturated()) context_.backoff.record_saturation();
  if (actions.activates_epoch) {
    state_.tree.record_activation();
    context_.backoff.record_activation();
    view.configuration = get_configuration();
    view.parents = state_.tree.get_position().parents;
    context_.versions.record_settings(view.configuration.settings());
  }
  view.record_commit(get_number(), directive.commit_time());
  // The maintainer counts the missing segments by the epoch's retention, so
  // this follows record_settings.
  runtime_->handle_wave(directive);
}

void EpochSession::tick() {
  // Overload delays writes on a disk that works.
  const Duration max_write_delay =
      context_.get_eviction_timeout() * (state_.view.flow ? 4 : 1);
  monitor_.tick(is_disk_full(context_.storage.get_space()),
                state_.replicas.get_write_delay() > max_write_delay ||
                    state_.stalls.is_starved());
  if (is_running()) runtime_->tick();
}

bool EpochSession::run_slice() {
  if (!is_running()) return false;
  const bool has_work = runtime_->run_slice();
  // A wave is reported after a slice, which usually finishes its work.
  while (const auto wave = machine_.take_unreported_wave()) {
    runtime_->report_wave(*wave, [this](pb::Report report) {
      state_.tree.add_report(std::move(report));
    });
  }
  runtime_->update_grant(!has_work);
  return has_work;
}

void EpochSession::watch_partners() {
  const TreePosition& position = state_.tree.get_position();
  for (const NodeIndex node : position.parents) monitor_.watch_neighbor(node);
  for (const NodeIndex node : position.children) monitor_.watch_neighbor(node);
  for (const LpIndex lp :
       list_primary_lps(get_configuration(), context_.get_index())) {
    for (const NodeIndex node : get_replicas(get_configuration(), lp)) {
      monitor_.watch_peer(node);
    }
  }
}

bool EpochSession::continues_term() const {
  return is_term_continued(get_configuration(), context_.get_index());
}

void EpochSession::start_recovery() {
  if (!continues_term()) term_.reset();
  if (const absl::Status status =
          check_commit_time(recover_.commit_time(), context_.get_index(),
                            state_.replicas.get_commit_time());
      !status.ok()) {
    return finish_recovery({{std::string(status.message())}});
  }
  if (const absl::Status status =
          context_.versions.record_switches(recover_.recover().switches());
      !status.ok()) {
    return finish_recovery({{std::string(status.message())}});
  }
  state_.view.record_commit(recover_.recover().previous().epoch(),
                            recover_.commit_time());
  if (continues_term()) return finish_recovery(continue_term());
  recovery_.emplace(ReplicaContext{context_, state_.replicas, state_.loader,
                                   state_.gate_sources},
                    recover_,
                    std::bind_front(&EpochSession::restore_recovered_lp, this),
                    std::bind_front(&EpochSession::finish_recovery, this));
  recovery_->start_recovery();
}

RecoveryOutcome EpochSession::continue_term() {
  const std::uint64_t number =
      get_term(get_configuration(), context_.get_index());
  if (!term_ || term_->number != number || !term_->writer->get_status().ok() ||
      !term_->timeline.can_continue(recover_.commit_time())) {
    return {{fmt::format("node {} cannot continue term={}",
                         context_.get_index(), number)}};
  }
  for (const LpIndex lp : term_->lps) state_.replicas.continue_log(lp);
  return {};
}

void EpochSession::restore_recovered_lp(LpIndex lp) {
  const Segment& tail = state_.replicas.find_replica(lp)->tail;
  TWINWARP_CHECK(tail.version ==
                 find_version(context_.genesis, recover_.commit_time() + 1));
  snapshots_.push_back(restore_snapshot(tail, recover_.commit_time()));
}

void EpochSession::finish_recovery(const RecoveryOutcome& outcome) {
  pb::Report report;
  for (const NodeIndex node : outcome.awaited_nodes)
    add_awaited_node(node, report);
  for (const std::string& problem : outcome.problems) {
    if (report.problems_size() < kMaxProblemCount) report.add_problems(problem);
  }
  machine_.finish_recovery_step(outcome.problems.empty());
  if (!outcome.problems.empty()) {
    term_.reset();
  } else if (!continues_term()) {
    Snapshot snapshot = merge_snapshots(std::move(snapshots_));
    snapshot.time = recover_.commit_time();
    term_ = std::make_unique<PrimaryTerm>(context_, state_, get_configuration(),
                                          recovery_->take_writer(),
                                          std::move(snapshot), statistics_);
  }
  if (term_) {
    runtime_.emplace(context_, state_, recover_, monitor_, *term_, statistics_);
    // The activation does not wait for this node.
    if (continues_term()) return;
  }
  if (recovery_ && recovery_->has_lps())
    report.set_recovery_duration(context_.clock.get_monotonic_time() -
                                 start_time_);
  state_.tree.add_report(std::move(report));
}

}  // namespace twinwarp
