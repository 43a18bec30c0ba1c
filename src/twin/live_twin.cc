#include "twin/live_twin.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "control/fenced_command.h"
#include "control/loss_declaration.h"
#include "history/codec.h"
#include "placement/placement.h"
#include "rpc/retry.h"
#include "twin/twin_node.h"

namespace twinwarp {

LiveTwin::LiveTwin(const NodeContext& context)
    : context_(context),
      state_(context),
      coordinator_(context),
      operator_client_(context),
      status_calls_(
          context.tasks,
          {.send_batch =
               [this](const auto&, Duration timeout, auto done) {
                 request_status(context_.get_running_time() + timeout,
                                std::move(done));
               },
           .merge_request = [](const auto&, auto&) { return true; },
           .create_timeout_error =
               [this] { return operator_client_.create_timeout_error(); }}),
      registrar_(context, state_.view, state_.clock),
      source_reports_(context, state_.clock),
      router_(context, state_.view, registrar_, source_reports_, state_.tree),
      participant_(
          context, state_,
          [this] {
            router_.start_epoch();
            update_routes();
          },
          [this] {
            const NodeIndex coordinator =
                state_.view.configuration.coordinator();
            coordinator_.set_coordinator(coordinator);
            operator_client_.set_coordinator(coordinator);
            commit_reader_.start_epoch();
            registrar_.start_epoch();
            source_reports_.start_epoch();
            router_.run_retries();
          }) {
  update_routes();
  // The tails on this disk may have yet to pass the switch from this revision.
  if (has_started()) context.get_model_at(state_.replicas.get_commit_time());
  if (context.voters.contains_node(context.get_index())) {
    control_node_.emplace(context, state_.view, state_.clock);
  }
}

void LiveTwin::update_routes() {
  // Every node has called an absent voter, and would report it on its return.
  // Epochs that fail on a cut link must not restart the search for its relay.
  const pb::Configuration& last = state_.view.configuration;
  if (std::exchange(routes_epoch_, last.epoch()) != last.epoch()) {
    for (const NodeIndex voter : context_.voters) {
      if (!is_participant(last, voter))
        context_.messenger.get_routes().forget_silence(voter);
    }
  }
  // Commit waits for a link between two voters, and for one to a parent.
  if (context_.voters.contains_node(context_.get_index())) return;
  std::set<NodeIndex> peers(context_.voters.begin(), context_.voters.end());
  for (const NodeIndex parent : state_.tree.get_position().parents)
    peers.erase(parent);
  context_.messenger.get_routes().set_shared_peers(std::move(peers));
}

void LiveTwin::tick() {
  set_missing_record_count(
      series_registry_.count_unread_voters(state_.view.configuration),
      ReplicatedTable::kSeriesClaims);
  participant_.tick();
  router_.tick();
  const bool has_pressure = state_.memory.has_heap_pressure();
  state_.replicas.set_heap_pressure(has_pressure);
  state_.memory.set_usage(MemoryConsumer::kTails,
                          state_.replicas.limit_memory());
  state_.memory.set_unreported_bytes(state_.replicas.get_unreported_bytes());
  context_.models.retain_models_from(state_.replicas.get_commit_time());
  context_.models.set_idle_limit(
      has_pressure ? 0
                   : std::min(state_.memory.get_room_bytes(),
                              context_.memory_budget_bytes / 4));
  state_.gate_sources.tick();
  state_.queries.tick(TwinNode::kTickInterval);
  coordinator_.tick();
  operator_client_.tick();
  if (control_node_) control_node_->tick();
}

void LiveTwin::flush_buffers() {
  if (control_node_) control_node_->advance_failover();
  commit_reader_.advance_reads();
  state_.replicas.flush_log();
  const pb::UpdateBatch batch = state_.tree.flush_updates(source_reports_);
  if (!batch.nodes().empty()) control_node_.value().handle_updates(batch);
}

absl::StatusOr<Time> LiveTwin::get_cluster_time() const {
  if (state_.clock.is_confirmed()) return state_.clock.get_time();
  return absl::UnavailableError(fmt::format(
      "node {} does not know the cluster's time yet", context_.get_index()));
}

void LiveTwin::submit_readings(IngestBatch batch, Callback<IngestResult> done) {
  // Both steps share the deadline.
  const RetrySchedule retries = context_.create_request_schedule();
  if (!batch.has_refusals) {
    return router_.submit_readings(std::move(batch), retries, std::move(done));
  }
  if (const absl::Status status = check_quorum(); !status.ok())
    return done(status);
  get_commit_point(
      [this, batch = std::move(batch), retries,
       done = std::move(done)](const absl::StatusOr<Time>& time) mutable {
        if (!time.ok()) return done(time.status());
        if (batch.revision != get_newest_switch(get_genesis()).revision()) {
          return done(absl::UnavailableError(
              "the plant has changed during the request"));
        }
        router_.submit_readings(std::move(batch), retries, std::move(done));
      });
}

void LiveTwin::close_source(std::string source, StatusCallback done,
                            RequestCheck check_awaited,
                            const std::set<std::string>& areas, bool is_poll) {
  source_reports_.forget_source(source);
  pb::CloseSourceRequest request;
  request.set_source(std::move(source));
  request.set_is_poll(is_poll);
  request.mutable_areas()->mutable_names()->Add(areas.begin(), areas.end());
  send_fenced_request<pb::Empty>(
      context_.tasks, context_.create_request_schedule(),
      [this](const auto& message, Duration timeout, auto reply) {
        command_relay_.call_coordinator(message, timeout, std::move(reply));
      },
      request, std::move(check_awaited),
      [done = std::move(done)](const absl::StatusOr<pb::Empty>& reply) {
        done(reply.status());
      });
}

void LiveTwin::get_commit_point(Callback<Time> done) {
  commit_reader_.read_commit_point(
      [this, retries = context_.create_request_schedule(),
       done = std::move(done)](const absl::StatusOr<Time>& time) mutable {
        if (!time.ok()) return done(time);
        // A participant of the coordinator's epoch gets what it lacks soon.
        run_with_retries<Time>(
            context_.tasks, retries,
            [this](Duration, int, const Callback<Time>& finish) {
              finish(update_readable_time());
            },
            std::move(done));
      });
}

absl::StatusOr<Time> LiveTwin::update_readable_time() {
  if (state_.view.adopt_coordinator_point(context_.genesis))
    return state_.view.readable_time;
  return absl::UnavailableError(
      fmt::format("node {} has missed a change of the plant or the settings, "
                  "and has not rejoined the cluster yet",
                  context_.get_index()));
}

void LiveTwin::issue_input_time(Callback<Time> done) {
  coordinator_.call_coordinator<pb::InputTimeReply>(
      pb::InputTimeRequest(), kRequestTimeout,
      [done =
           std::move(done)](const absl::StatusOr<pb::InputTimeReply>& reply) {
        if (!reply.ok()) return done(reply.status());
        done(reply->time());
      });
}

void LiveTwin::request_status(Time deadline, Callback<pb::ClusterStatus> done) {
  const pb::Configuration& known = state_.view.configuration;
  pb::StatusRequest request;
  if (known.epoch() != 0) request.set_known_epoch(known.epoch());
  operator_client_.call_coordinator<pb::ClusterStatus>(
      request, deadline - context_.get_running_time(),
      [this, &known, request, deadline,
       done = std::move(done)](absl::StatusOr<pb::ClusterStatus> status) {
        if (status.ok() && request.has_known_epoch() &&
            status->configuration().epoch() == request.known_epoch()) {
          if (known.epoch() != request.known_epoch())
            return request_status(deadline, done);
          *status->mutable_configuration() = known;
        }
        done(std::move(status));
      });
}

void LiveTwin::get_status(Callback<pb::ClusterStatus> done) {
  status_calls_.submit_request(
      pb::StatusRequest(), kStatusTimeout,
      [this, done = std::move(done)](absl::StatusOr<pb::ClusterStatus> status) {
        if (!status.ok()) return send_own_status(status.status(), done);
        state_.view.record_commit(status->configuration().epoch(),
                                  status->commit_point());
        if (status->has_coordinator_point() &&
            !is_participant(status->configuration(), context_.get_index())) {
          state_.view.record_coordinator_point(status->coordinator_point());
          if (const auto time = update_readable_time(); !time.ok())
            return send_own_status(time.status(), done);
        }
        status->set_commit_point(state_.view.commit_point.time());
        done(std::move(status));
      });
}

void LiveTwin::register_history_function(std::string name,
                                         HistoryFunction function) {
  state_.queries.register_function(std::move(name), std::move(function));
}

void LiveTwin::query_history(HistoryQuery query, Callback<HistoryResult> done) {
  if (query.to <= state_.view.readable_time) {
    return query_committed(std::move(query), std::move(done));
  }
  get_commit_point([this, query = std::move(query), done = std::move(done)](
                       const absl::StatusOr<Time>& commit_time) mutable {
    if (!commit_time.ok()) return done(commit_time.status());
    if (query.to > *commit_time) {
      return done(absl::FailedPreconditionError(
          fmt::format("time {} is after commit_point={}", format_time(query.to),
                      format_time(*commit_time))));
    }
    query_committed(std::move(query), std::move(done));
  });
}

void LiveTwin::read_speculative_state(ObjectIndex object,
                                      Callback<SpeculativeState> done) {
  if (absl::Status status = check_placement(); !status.ok())
    return done(status);
  pb::SpeculativeRequest request;
  request.set_object(object);
  run_with_retries<pb::SpeculativeReply>(
      context_.tasks, context_.create_request_schedule(),
      [this, request, lp = context_.model.object_lps[object]](
          Duration remaining_time, int failure_count,
          Callback<pb::SpeculativeReply> reply) {
        // Every second attempt is relayed, in case only the link has failed.
        const std::vector<PeerRoute> routes =
            context_.list_routes(state_.view.primaries[lp], 0);
        context_.messenger.call_peer(
            failure_count % 2 == 0 ? routes.back()
                                   : routes[failure_count / 2 % routes.size()],
            Lane::kBulk, request,
            std::min(context_.get_call_timeout(), remaining_time),
            std::move(reply));
      },
      [done = std::move(done)](absl::StatusOr<pb::SpeculativeReply> reply) {
        if (!reply.ok()) return done(reply.status());
        done(SpeculativeState{reply->time(), reply->commit_time(),
                              std::move(*reply->mutable_state()),
                              unpack_readings(reply->last_readings()),
                              reply->version(), reply->may_omit_other_lps()});
      });
}

void LiveTwin::change_settings(const pb::SettingsChange& change,
                               Callback<pb::Settings> done,
                               RequestCheck check_awaited) {
  send_fenced_command<pb::Settings>(context_, coordinator_, change,
                                    std::move(check_awaited), std::move(done));
}

void LiveTwin::set_drained(NodeIndex node, bool is_drained, StatusCallback done,
                           RequestCheck check_awaited) {
  // The retries of the earlier command could otherwise undo this one.
  if (!pending_drain_nodes_.insert(node).second) {
    return done(absl::UnavailableError(fmt::format(
        "an earlier drain or undrain of node {} is in progress", node)));
  }
  pb::DrainRequest request;
  request.set_node(node);
  request.set_is_drained(is_drained);
  send_command(
      request,
      [this, node, done = std::move(done)](const absl::Status& status) {
        pending_drain_nodes_.erase(node);
        done(status);
      },
      std::move(check_awaited));
}

void LiveTwin::check_lost_node(NodeIndex node, StatusCallback done) {
  if (node >=
      std::max(context_.get_member_count(), context_.configured_node_count)) {
    return done(absl::NotFoundError(
        fmt::format("node {} is not a member of the cluster", node)));
  }
  check_node_absent(context_, node, std::move(done));
}

void LiveTwin::declare_lost(NodeIndex node, StatusCallback done,
                            std::uint64_t command_id,
                            RequestCheck check_awaited,
                            const std::set<NodeIndex>& command_nodes) {
  declare_node_lost(context_, operator_client_, node, command_id, command_nodes,
                    check_awaited, std::move(done));
}

template <typename Request>
void LiveTwin::send_command(const Request& request, StatusCallback done,
                            RequestCheck check_awaited) {
  send_fenced_command<pb::Empty>(
      context_, coordinator_, request, std::move(check_awaited),
      [done = std::move(done)](const absl::StatusOr<pb::Empty>& reply) {
        done(reply.status());
      });
}

void LiveTwin::send_own_status(const absl::Status& error,
                               const Callback<pb::ClusterStatus>& done) const {
  pb::ClusterStatus status;
  *status.mutable_configuration() = state_.view.configuration;
  status.set_commit_point(std::max(state_.view.commit_point.time(),
                                   state_.replicas.get_commit_time()));
  *status.mutable_settings() = context_.get_settings();
  status.set_now(state_.clock.get_time());
  status.set_holding_commit(std::string(error.message()));
  if (context_.get_replica_count() == 1) status.add_warnings(kOneNodeWarning);
  if (const pb::DiskOwner* owner =
          context_.network.get_disk_owners().find_replacement(
              context_.get_index(), context_.self.disk_id())) {
    status.add_warnings(describe_replacement(*owner));
  }
  std::vector<PeerRoute> voters;
  for (const NodeIndex voter : context_.voters) {
    voters.emplace_back(voter);
  }
  send_hedged_call<pb::AwaitedPeers>(
      context_.messenger, voters, pb::AwaitedPeersRequest(),
      kStatusTimeout / 15, [status, done](const auto& awaited) mutable {
        if (awaited.ok()) {
          *status.mutable_awaited_nodes() = awaited->reply.nodes();
          *status.mutable_stored_configuration()->mutable_members() =
              awaited->reply.members();
        }
        done(std::move(status));
      });
}

void LiveTwin::query_committed(HistoryQuery query,
                               Callback<HistoryResult> done) {
  const Time first_time =
      std::max(context_.genesis.start_time(),
               state_.view.get_retention_floor(context_.get_settings()));
  if (query.from < first_time) {
    return done(absl::OutOfRangeError(fmt::format(
        "time {} is before the retained history, which begins at {}",
        format_time(query.from), format_time(first_time))));
  }
  if (absl::Status status = check_placement(); !status.ok())
    return done(status);
  state_.queries.run_query(std::move(query), std::move(done));
}

absl::Status LiveTwin::check_placement() const {
  if (state_.view.configuration.epoch() != 0) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("node {} has not joined an epoch", context_.get_index()));
}

}  // namespace twinwarp
