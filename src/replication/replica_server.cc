#include "replication/replica_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/compression.h"
#include "placement/terms.h"

namespace twinwarp {

ReplicaServer::ReplicaServer(const ReplicaContext& context,
                             std::function<void()> on_epoch_ended,
                             std::function<void()> on_fenced)
    : context_(context),
      on_epoch_ended_(std::move(on_epoch_ended)),
      on_fenced_(std::move(on_fenced)) {
  Messenger& messenger = context.node.messenger;
  messenger.register_body_service<pb::Append, pb::AppendReply>(
      [this](Peer, std::string_view body, Callback<pb::AppendReply> reply) {
        serve_append(body, std::move(reply));
      });
  messenger.register_service<pb::SyncRequest, pb::SyncReply>(
      [this](Peer, pb::SyncRequest& request, Callback<pb::SyncReply> reply) {
        serve_sync(request, std::move(reply));
      });
  messenger.register_service<pb::FenceRequest, pb::FenceReply>(
      [this](Peer, pb::FenceRequest& request, Callback<pb::FenceReply> reply) {
        request.mutable_target()->set_incarnation(
            context_.node.self.incarnation());
        post_fence(std::move(request), std::move(reply));
      });
  messenger.register_service<pb::TailRequest, pb::TailReply>(
      [this](Peer, pb::TailRequest& request,
             const Callback<pb::TailReply>& reply) {
        context_.node.tasks.post_task(
            get_work_class(request),
            [this, request, reply] { reply(read_page(request)); });
      });
}

bool ReplicaServer::begin_epoch(const pb::Configuration& next) {
  if (next.epoch() < replicas_.get_epoch()) return false;
  raise_epoch(next.epoch(), get_oldest_term(next));
  for (LpIndex lp = 0; std::cmp_less(lp, next.lps_size()); ++lp)
    replicas_.record_lp_term(lp, get_lp_term(next, lp));
  end_fenced_logs();
  return true;
}

bool ReplicaServer::is_fenced(absl::Span<const LpIndex> lps,
                              std::uint64_t term) const {
  return std::ranges::any_of(
      lps, [&](LpIndex lp) { return replicas_.get_lp_term(lp) > term; });
}

void ReplicaServer::raise_epoch(std::uint64_t epoch,
                                std::uint64_t oldest_term) {
  if (epoch <= replicas_.get_epoch()) return;
  on_epoch_ended_();
  replicas_.record_epoch(epoch, oldest_term);
}

void ReplicaServer::end_fenced_logs() {
  on_fenced_();
  std::erase_if(syncs_, [this](const auto& entry) {
    const pb::SyncRequest& request = entry.second.get_request();
    return is_fenced(request.lps(), request.target().epoch());
  });
  std::erase_if(served_tails_, [this](const auto& entry) {
    return replicas_.get_lp_term(entry.second.lp) > entry.second.term;
  });
}

absl::Status ReplicaServer::adopt_target(const pb::RecoveryTarget& target,
                                         absl::Span<const LpIndex> lps) {
  if (target.incarnation() != context_.node.self.incarnation()) {
    return absl::AbortedError(
        fmt::format("node {} has restarted", context_.node.get_index()));
  }
  if (is_fenced(lps, target.epoch())) return get_epoch_error(target.epoch());
  raise_epoch(target.epoch(),
              target.has_oldest_term() ? target.oldest_term() : target.epoch());
  for (const LpIndex lp : lps) replicas_.record_lp_term(lp, target.epoch());
  end_fenced_logs();
  // An active epoch may have added a switch to those with which it started. A
  // term that continues in a later epoch has the switches of that one.
  if (target.epoch() == replicas_.get_epoch() &&
      target.epoch() != active_epoch_) {
    TWINWARP_RETURN_IF_ERROR(
        context_.node.versions.record_switches(target.switches()));
  }
  replicas_.assign_missing_ids();
  return absl::OkStatus();
}

void ReplicaServer::serve_append(std::string_view body,
                                 Callback<pb::AppendReply> reply) {
  // Reusing the buffers of a message saves an allocation for each state.
  constexpr std::size_t kMaxReusedBytes = 256 << 10;
  pb::Append large_append;
  pb::Append& append = body.size() > kMaxReusedBytes ? large_append : append_;
  TWINWARP_CHECK(
      append.ParseFromArray(body.data(), static_cast<int>(body.size())));
  if (!append.compressed_record().empty()) {
    return serve_append(decompress_bytes(append.compressed_record()).value(),
                        std::move(reply));
  }
  if (is_fenced(append.lps(), append.epoch()))
    return reply(get_epoch_error(append.epoch()));
  for (const LpIndex lp : append.lps()) {
    const Replica* replica = replicas_.find_replica(lp);
    if (replica == nullptr ||
        !replica->has_records(append.epoch(), append.record_index() - 1)) {
      return reply(absl::UnavailableError(
          fmt::format("node {} lacks a record before record_index={} of LP {}",
                      context_.node.get_index(), append.record_index(), lp)));
    }
  }
  pb::AppendReply result;
  *result.mutable_stored_interval() = replicas_.append_history(append, body);
  replicas_.await_durable(
      [reply = std::move(reply), result] { reply(result); });
}

void ReplicaServer::serve_sync(pb::SyncRequest& request,
                               Callback<pb::SyncReply> reply) {
  if (absl::Status status = adopt_target(request.target(), request.lps());
      !status.ok())
    return reply(std::move(status));
  syncs_.try_emplace(request.lps(0), context_, request)
      .first->second.sync_replicas(request.released_index(), std::move(reply));
}

void ReplicaServer::post_fence(pb::FenceRequest request,
                               Callback<pb::FenceReply> reply) {
  context_.node.tasks.post_task(
      WorkClass::kRecovery,
      [this, request = std::move(request), reply = std::move(reply)]() mutable {
        if (absl::Status status = adopt_target(request.target(), request.lps());
            !status.ok())
          return reply(std::move(status));
        int step_count = 0;
        for (const LpIndex lp : request.lps()) {
          while (
              replicas_.advance_preparation(lp, request.target().previous())) {
            if (++step_count == kMaxStepsPerTask)
              return post_fence(std::move(request), std::move(reply));
          }
        }
        reply(describe_replicas(request));
      });
}

pb::FenceReply ReplicaServer::describe_replicas(
    const pb::FenceRequest& request) const {
  pb::FenceReply reply;
  reply.set_incarnation(context_.node.self.incarnation());
  reply.set_announced_time(replicas_.get_commit_time());
  for (const LpIndex lp : request.lps()) {
    *reply.add_tails() =
        replicas_.summarize_tail(lp, request.target().previous());
  }
  return reply;
}

absl::StatusOr<pb::TailReply> ReplicaServer::read_page(
    const pb::TailRequest& request) {
  const std::array lps = {request.lp()};
  TWINWARP_RETURN_IF_ERROR(adopt_target(request.target(), lps));
  auto served = served_tails_.find(request.copy_id());
  if (served == served_tails_.end()) {
    if (request.has_cursor())
      return absl::NotFoundError("the snapshot of the tail has expired");
    const Replica* replica = replicas_.find_replica(request.lp());
    if (replica == nullptr) return get_epoch_error(request.target().epoch());
    TailSnapshot snapshot(replica->tail, replica->spans,
                          replica->describe_state(request.lp()), request);
    served = served_tails_
                 .emplace(request.copy_id(),
                          ServedTail{std::move(snapshot), request.lp(),
                                     request.target().epoch()})
                 .first;
    schedule_expiry(request.copy_id());
  }
  served->second.use_time = context_.node.get_running_time();
  pb::TailReply reply = served->second.snapshot.read_page(request);
  if (reply.has_next_cursor()) return reply;
  reply.set_bindings(context_.bindings.encode_bindings(request.lp()));
  // If the reply is lost, the caller starts again.
  served_tails_.erase(served);
  return reply;
}

void ReplicaServer::schedule_expiry(std::uint64_t copy_id) {
  const Duration timeout = 4 * context_.node.get_call_timeout();
  context_.node.tasks.schedule_timer(timeout, [this, copy_id, timeout] {
    const auto served = served_tails_.find(copy_id);
    if (served == served_tails_.end()) return;
    if (context_.node.get_running_time() - served->second.use_time < timeout)
      return schedule_expiry(copy_id);
    served_tails_.erase(served);
  });
}

absl::Status ReplicaServer::get_epoch_error(std::uint64_t epoch) const {
  return absl::FailedPreconditionError(fmt::format(
      "node {} has left epoch {}", context_.node.get_index(), epoch));
}

}  // namespace twinwarp
