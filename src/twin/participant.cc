#include "twin/participant.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/compression.h"
#include "placement/placement.h"
#include "sources/hold_registrar.h"

namespace twinwarp {
namespace {

// The error of the cluster's time that a node tolerates when it first learns
// it.
constexpr Duration kMaxDirectiveDelay = 500 * kMillisecond;
// Long enough for the event loop to poll every connection.
constexpr Duration kDirectiveDeferral = 2 * kMillisecond;

}  // namespace

Participant::Participant(const NodeContext& context, NodeState& state,
                         std::function<void()> on_begun,
                         std::function<void()> on_activated)
    : context_(context),
      state_(state),
      on_begun_(std::move(on_begun)),
      on_activated_(std::move(on_activated)),
      replica_server_(
          {context, state.replicas, state.loader, state.gate_sources},
          [this] { end_epoch(); }, [this] { end_fenced_term(); }) {
  register_handlers();
}

void Participant::tick() {
  state_.stalls.record_tick();
  const Duration cpu_time = context_.clock.get_cpu_time();
  context_.backoff.record_tick(context_.get_running_time(), cpu_time);
  state_.saturation.record_tick(context_.get_running_time(), cpu_time,
                                statistics_.admitted_reading_count);
  context_.backoff.set_cluster_size(context_.model.object_lps.size(),
                                    context_.get_member_count());
  context_.messenger.set_silent_link_timeout(
      context_.get_silent_link_timeout());
  state_.view.quorum_status = state_.quorum.check_quorum();
  // When a zone's cut heals, each relay would otherwise connect to all peers of
  // the nodes that it serves.
  std::span<const NodeIndex> searched_peers;
  if (!state_.view.quorum_status.ok())
    searched_peers = {context_.voters.begin(), context_.voters.end()};
  context_.messenger.get_routes().set_options(
      {.self = context_.get_index(),
       .node_count = context_.configured_node_count,
       .live_timeout = context_.get_silence_timeout(),
       .transfer_timeout = context_.get_silent_link_timeout() / 3,
       .searched_peers = searched_peers});
  if (epoch_) epoch_->tick();
  state_.connector.tick();
  state_.zone_risks.tick();
  const Time now = context_.get_running_time();
  requests_.expire_requests(now);
  const bool is_connected =
      epoch_ && epoch_->is_connected() && state_.view.quorum_status.ok();
  state_.view.is_connected = is_connected && epoch_->is_active();
  // This node may have missed a decrease of the setting.
  const Duration timeout =
      std::min(context_.get_failure_timeout(), kDirectiveTimeout);
  if (is_connected && now - state_.view.directive_time < kDirectiveTimeout) {
    next_join_time_ = now + timeout;
    join_interval_ = 0;
  } else if (now >= next_join_time_) {
    join_interval_ =
        std::max(timeout * 4 / 5,
                 std::min(2 * join_interval_,
                          context_.get_member_count() * kJoinIntervalPerNode));
    next_join_time_ = now + join_interval_;
    request_join();
  }
}

bool Participant::run_slice() {
  if (!epoch_ || !epoch_->is_recovered()) return false;
  // After a short interruption, the activation is likely to follow.
  if (requests_.is_waiting(context_.get_running_time())) start_runtime();
  deliver_batches();
  return epoch_->run_slice();
}

NodeStatistics Participant::get_statistics() const {
  NodeStatistics statistics = statistics_;
  statistics.unsealed_reading_count = state_.replicas.get_reading_count();
  statistics.commit_point = state_.view.readable_time;
  statistics.failure_timeout = context_.get_failure_timeout();
  statistics.is_saturated = context_.backoff.is_saturated();
  // Peers also answer while no quorum exists, but waves stop.
  statistics.is_ready =
      state_.view.is_connected &&
      context_.get_running_time() - state_.view.directive_time <
          kDirectiveTimeout + context_.get_settings().round_interval();
  return statistics;
}

void Participant::register_handlers() {
  Messenger& messenger = context_.messenger;
  messenger.register_receiver<pb::Directive>(
      [this](Peer peer, pb::Directive& directive) {
        if (EpochSession* epoch = find_epoch(directive.epoch()))
          epoch->record_message(peer.index);
        receive_directive(directive);
      });
  messenger.register_receiver<pb::ClockUpdate>(
      [this](Peer peer, pb::ClockUpdate& update) {
        if (find_epoch(update.epoch()) == nullptr) return;
        state_.clock.record_update(update.now());
        const auto& parents = state_.tree.get_position().parents;
        if (parents.empty() || parents.front() == peer.index)
          state_.tree.forward_message(update);
      });
  messenger.register_receiver<pb::UpdateBatch>(
      [this](Peer peer, pb::UpdateBatch& batch) {
        if (EpochSession* epoch = find_epoch(batch.epoch()))
          epoch->record_message(peer.index);
        state_.tree.receive_updates(peer.index, batch);
      });
  messenger.register_receiver<pb::CommitPoint>(
      [this](Peer, pb::CommitPoint& point) {
        EpochSession* const epoch = find_epoch(point.epoch());
        if (epoch == nullptr) return;
        state_.tree.announce_commit(point);
        if (epoch->is_active())
          epoch->get_runtime().record_commit(point.time());
      });
  messenger.register_receiver<pb::EventBatch>(
      [this](Peer peer, pb::EventBatch& batch) {
        undelivered_batches_.emplace_back(peer.index, std::move(batch));
        deliver_batches();
      });
  messenger.register_receiver<pb::EventAcknowledgement>(
      [this](Peer peer, pb::EventAcknowledgement& acknowledgement) {
        if (term_ && term_->links.get_link_term(peer.index) ==
                         acknowledgement.link_term()) {
          term_->links.record_acknowledgement(peer.index,
                                              acknowledgement.batch_count());
        }
      });
  messenger.add_failure_listener([this](NodeIndex peer) {
    if (term_) term_->links.record_failure(peer);
    if (epoch_) epoch_->handle_link_failure(peer);
  });
  messenger.register_service<pb::AdmitRequest, pb::AdmitReply>(
      [this](Peer, pb::AdmitRequest& request, Callback<pb::AdmitReply> reply) {
        requests_.submit_request(std::move(request), std::move(reply),
                                 context_.get_running_time());
      });
  messenger.register_service<pb::SwitchDirective, pb::SwitchReport>(
      [this](Peer, pb::SwitchDirective& directive,
             const Callback<pb::SwitchReport>& reply) {
        EpochSession* const epoch = find_epoch(directive.epoch());
        if (epoch == nullptr || !epoch->is_active())
          return reply(pb::SwitchReport());
        const pb::SwitchReport report =
            epoch->get_runtime().handle_switch_directive(directive);
        if (!report.is_loaded()) return reply(report);
        // Through the log, whose delay reveals a stalled disk also on a node
        // without LPs.
        state_.replicas.await_durable([reply, report] { reply(report); });
      });
  messenger.register_service<pb::SpeculativeRequest, pb::SpeculativeReply>(
      [this](Peer, pb::SpeculativeRequest& request,
             const Callback<pb::SpeculativeReply>& reply) {
        state_.queries.post_point_step([this, object = request.object(),
                                        reply](const absl::Status& status) {
          if (!status.ok()) return reply(status);
          if (!is_active()) {
            return reply(absl::UnavailableError(describe_inactivity()));
          }
          reply(epoch_->get_runtime().read_state(object));
        });
      });
  messenger.register_service<pb::PingRequest, pb::PingReply>(
      [this](Peer, pb::PingRequest&, const Callback<pb::PingReply>& reply) {
        pb::PingReply result;
        result.set_incarnation(context_.self.incarnation());
        result.set_epoch(state_.replicas.get_epoch());
        reply(result);
      });
  messenger.register_service<pb::ProbeRequest, pb::ProbeReply>(
      [this](Peer peer, pb::ProbeRequest& request,
             const Callback<pb::ProbeReply>& reply) {
        handle_eviction(request.eviction_epoch());
        if (absl::Status status = context_.versions.prepare_revision(
                request.revision_id(), peer.index);
            !status.ok()) {
          return reply(std::move(status));
        }
        pb::ProbeReply result;
        *result.mutable_member() = context_.self;
        result.set_padding(request.padding());
        result.set_epoch(state_.replicas.get_epoch());
        reply(result);
      });
}

EpochSession* Participant::find_epoch(std::uint64_t number) const {
  return epoch_ && epoch_->get_number() == number ? epoch_.get() : nullptr;
}

// After a suspension, the connections are read in any order. A wave must not
// close the time of a reading that arrived before it.
void Participant::receive_directive(pb::Directive& directive) {
  if (deferred_directives_.empty()) {
    if (!directive.has_wave() || context_.tasks.get_max_input_age() == 0)
      return handle_directive(directive);
    context_.tasks.schedule_timer(kDirectiveDeferral, [this] {
      for (pb::Directive& deferred : std::exchange(deferred_directives_, {}))
        handle_directive(deferred);
    });
  }
  deferred_directives_.push_back(std::move(directive));
}

void Participant::handle_directive(pb::Directive& directive) {
  const Time cluster_time = directive.now();
  std::optional<Duration> max_age;
  if (directive.has_compressed_recover()) {
    if (find_epoch(directive.epoch()) || !start_epoch(directive)) return;
    record_directive(directive);
  } else if (EpochSession* epoch = find_epoch(directive.epoch())) {
    if (!epoch->is_next_wave(directive.wave())) return;
    if (const Duration delay = epoch->get_max_delay(directive.wave());
        !directive.is_now_behind() &&
        delay < kMaxDirectiveDelay + context_.get_settings().round_interval()) {
      max_age = delay + directive.now_lag();
    }
    record_directive(directive);
    const bool was_active = epoch->is_active();
    epoch->handle_directive(directive);
    if (!was_active) {
      replica_server_.record_activation(directive.epoch());
      state_.view.is_connected = true;
      context_.network.get_disk_owners().adopt_table(next_disk_owners_);
      context_.record_members(state_.view.configuration);
      state_.connector.start_epoch(state_.view.configuration);
      state_.zone_risks.start_epoch(state_.view.configuration);
      on_activated_();
      start_runtime();
    }
  } else {
    return;
  }
  if (!state_.tree.get_position().parents.empty()) {
    state_.clock.set_time(cluster_time, max_age);
  }
}

void Participant::record_directive(const pb::Directive& directive) {
  state_.quorum.record_progress(directive.epoch(), directive.commit_time());
  state_.view.quorum_status = state_.quorum.check_quorum();
  const Time now = context_.get_running_time();
  if (now - std::exchange(state_.view.directive_time, now) >=
      get_hold_cache_timeout(context_.genesis)) {
    state_.view.reconnection_time = now;
  }
}

bool Participant::start_epoch(const pb::Directive& compressed) {
  pb::Directive directive = compressed;
  *directive.mutable_recover() = parse_message<pb::Directive::Recover>(
      decompress_bytes(compressed.compressed_recover()).value());
  const pb::Configuration& next = directive.recover().next();
  const pb::Member* self = find_member(next, context_.get_index());
  if (self == nullptr || self->incarnation() != context_.self.incarnation() ||
      next.epoch() < eviction_epoch_ || !replica_server_.begin_epoch(next)) {
    return false;
  }
  begun_epoch_ = next.epoch();
  state_.connector.update_peers(next);
  context_.network.get_disk_owners().adopt_table(
      directive.recover().previous_disk_owners());
  next_disk_owners_ = directive.recover().next_disk_owners();
  for (const pb::Member& member : next.members()) {
    // A replacement may have another address than this node's configuration.
    if (member.state() != pb::Member::EVICTED) {
      context_.network.set_address(member.index(), member.address());
    } else {
      context_.learn_address(member);
    }
  }
  context_.backoff.start_epoch(
      directive.commit_time(),
      directive.now() - directive.commit_time() - next.settings().lateness());
  context_.backoff.set_demoted_member(
      std::ranges::any_of(next.members(), &pb::Member::is_demoted));
  epoch_ = std::make_unique<EpochSession>(
      context_, state_, term_, std::move(directive), compressed, statistics_);
  on_begun_();
  return true;
}

void Participant::start_runtime() {
  if (epoch_->is_running()) return;
  PrimaryRuntime& runtime = epoch_->get_runtime();
  runtime.start_running();
  requests_.start_epoch(
      epoch_->get_number(), epoch_->get_previous_number(),
      std::bind_front(&PrimaryRuntime::admit_readings, &runtime));
}

void Participant::deliver_batches() {
  std::erase_if(undelivered_batches_, [this](const auto& entry) {
    const auto& [sender, batch] = entry;
    if (!term_) return batch.link_term() < state_.replicas.get_epoch();
    const std::uint64_t link_term = term_->links.get_link_term(sender);
    if (!epoch_ || batch.link_term() != link_term)
      return batch.link_term() < link_term;
    term_->timeline.receive_batch(sender, batch);
    return true;
  });
}

void Participant::end_epoch() {
  requests_.end_epoch(is_active(), context_.get_running_time());
  if (epoch_ && epoch_->is_recovered()) epoch_->get_runtime().end_epoch();
  epoch_.reset();
  state_.view.is_connected = false;
}

// The old epoch would keep opening connections and reporting their failures.
void Participant::handle_eviction(std::uint64_t epoch) {
  if (epoch <= begun_epoch_) return;
  eviction_epoch_ = std::max(eviction_epoch_, epoch);
  if (epoch_) end_epoch();
  term_.reset();
  state_.connector.close_all_links();
}

void Participant::end_fenced_term() {
  if (!term_ || !replica_server_.is_fenced(term_->lps, term_->number)) return;
  if (epoch_) end_epoch();
  term_.reset();
}

std::string Participant::describe_inactivity() const {
  return fmt::format("node {} is waiting for an epoch to start",
                     context_.get_index());
}

void Participant::request_join() {
  pb::JoinRequest request;
  *request.mutable_member() = context_.self;
  state_.quorum.call_voters(request);
}

}  // namespace twinwarp
