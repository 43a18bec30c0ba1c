#include "replication/replica_server.h"

#include <fmt/format.h>

#include <type_traits>
#include <utility>

#include "history/codec.h"

namespace twinwarp {
namespace {

constexpr int kMaxSealingStepsPerTask = 8;

}  // namespace

ReplicaServer::ReplicaServer(const NodeContext& context, ReplicaStore& replicas,
                             std::function<void()> on_fenced)
    : context_(context), replicas_(replicas), on_fenced_(std::move(on_fenced)) {
  context.messenger.register_service<pb::Append, pb::Empty>(
      [this](Peer, pb::Append& append, Callback<pb::Empty> reply) {
        serve_append(append, std::move(reply));
      });
  context.messenger.register_service<pb::PrefetchRequest, pb::Empty>(
      [this](Peer, pb::PrefetchRequest& request, Callback<pb::Empty> reply) {
        serve_prefetch(request, std::move(reply));
      });
  register_recovery_service(&ReplicaServer::serve_fence);
  register_recovery_service(&ReplicaServer::serve_tail);
  register_recovery_service(&ReplicaServer::serve_install);
}

bool ReplicaServer::begin_epoch(std::uint64_t epoch) {
  if (epoch > replicas_.get_epoch()) {
    on_fenced_();
    replicas_.record_epoch(epoch);
    page_counts_.clear();
    prefetcher_.cancel_request();
  }
  return epoch == replicas_.get_epoch();
}

template <typename Request, typename Reply>
void ReplicaServer::register_recovery_service(
    void (ReplicaServer::*serve)(Request&, Callback<Reply>)) {
  context_.messenger.register_service<Request, Reply>(
      [this, serve](Peer, Request& received, Callback<Reply> reply) {
        post_request(serve, std::move(received), std::move(reply));
      });
}

template <typename Request, typename Reply>
void ReplicaServer::post_request(void (ReplicaServer::*serve)(Request&,
                                                              Callback<Reply>),
                                 Request request, Callback<Reply> reply) {
  context_.tasks.post_task(
      WorkClass::kRecovery, [this, serve, request = std::move(request),
                             reply = std::move(reply)]() mutable {
        const pb::RecoveryTarget& target = request.target();
        const bool is_addressed =
            target.incarnation() == context_.self.incarnation() ||
            (target.incarnation() == 0 &&
             std::is_same_v<Request, pb::FenceRequest>);
        if (!is_addressed || !begin_epoch(target.epoch())) {
          return reply(get_epoch_error(target.epoch()));
        }
        if (absl::Status status =
                context_.versions.record_switches(target.switches());
            !status.ok()) {
          return reply(std::move(status));
        }
        replicas_.assign_missing_ids();
        (this->*serve)(request, std::move(reply));
      });
}

template <auto kServe, typename Request, typename Reply>
void ReplicaServer::seal_and_serve(Request& request, Callback<Reply> reply) {
  const pb::RecoveryTarget& target = request.target();
  if (find_valid_replica(target) != nullptr) {
    for (int count = 1;
         replicas_.advance_sealing(target.lp(), target.previous()); ++count) {
      if (count < kMaxSealingStepsPerTask) continue;
      return post_request(
          &ReplicaServer::seal_and_serve<kServe, Request, Reply>,
          std::move(request), std::move(reply));
    }
    replicas_.seal_segments(target.lp(), target.previous());
  }
  (this->*kServe)(request, std::move(reply));
}

void ReplicaServer::serve_append(pb::Append& append,
                                 Callback<pb::Empty> reply) {
  if (append.epoch() != replicas_.get_epoch() ||
      append.epoch() != installed_epoch_) {
    return reply(get_epoch_error(append.epoch()));
  }
  // A batch revises its predecessor, which a link failure may have lost.
  if (append.has_position() &&
      append.position().batch_count() !=
          replicas_.find_replica(append.covered_lps(0))
                  ->position.batch_count() +
              1) {
    return reply(absl::UnavailableError(fmt::format(
        "node {} has missed a history batch", context_.get_index())));
  }
  replicas_.append_history(std::move(append));
  replicas_.await_durable([reply = std::move(reply)] { reply(pb::Empty()); });
}

void ReplicaServer::serve_prefetch(pb::PrefetchRequest& request,
                                   Callback<pb::Empty> reply) {
  if (!begin_epoch(request.epoch())) {
    return reply(get_epoch_error(request.epoch()));
  }
  if (absl::Status status =
          context_.versions.record_switches(request.switches());
      !status.ok()) {
    return reply(std::move(status));
  }
  replicas_.assign_missing_ids();
  prefetcher_.prefetch_tails(std::move(request), std::move(reply));
}

void ReplicaServer::serve_fence(pb::FenceRequest& request,
                                Callback<pb::FenceReply> reply) {
  // An installation needs a migrated tail that is not being sealed, and has
  // the state at the commit time. Other sealing waits until commit continues.
  if (const Replica* replica = find_valid_replica(request.target());
      replica != nullptr &&
      (replica->sealer || !replica->spans.empty() ||
       replica->tail.version != get_newest_version(context_.genesis))) {
    return seal_and_serve<&ReplicaServer::describe_replica>(request,
                                                            std::move(reply));
  }
  describe_replica(request, std::move(reply));
}

void ReplicaServer::describe_replica(pb::FenceRequest& request,
                                     Callback<pb::FenceReply> reply) {
  const pb::RecoveryTarget& target = request.target();
  pb::FenceReply result;
  result.set_incarnation(context_.self.incarnation());
  result.set_announced_time(replicas_.get_commit_time());
  if (const Replica* replica = find_valid_replica(target)) {
    result.set_is_valid(true);
    result.set_is_trusted(replica->is_trusted);
    result.set_has_log_gap(replica->has_log_gap);
    result.set_reading_digest(summarize_readings(replica->tail.readings,
                                                 target.previous().time(),
                                                 *result.mutable_runs()));
  } else {
    prefetcher_.describe_tail(target, result);
  }
  reply(result);
}

void ReplicaServer::serve_tail(pb::TailRequest& request,
                               Callback<pb::TailReply> reply) {
  if (!request.includes_history()) return send_page(request, std::move(reply));
  // The next epoch's replicas copy only the tail.
  seal_and_serve<&ReplicaServer::send_page>(request, std::move(reply));
}

void ReplicaServer::send_page(pb::TailRequest& request,
                              Callback<pb::TailReply> reply) {
  const Replica* replica = find_valid_replica(request.target());
  if (replica == nullptr) {
    return reply(get_epoch_error(request.target().epoch()));
  }
  const Segment& tail = replica->tail;
  pb::TailReply result;
  if (request.includes_history()) read_history_page(tail, request, result);
  if (!result.has_next_history_cursor())
    read_page(tail.readings, request, result);
  reply(std::move(result));
}

void ReplicaServer::serve_install(pb::InstallRequest& request,
                                  Callback<pb::Empty> reply) {
  // A repeated page may arrive after later ones, or after the first append.
  std::uint32_t& page_count = page_counts_[request.target().lp()];
  if (request.page_index() > page_count) {
    return reply(absl::UnavailableError("an earlier page was lost"));
  }
  if (request.page_index() == page_count) {
    ++page_count;
    apply_page(request);
  }
  // A sync for each page would bound the transfer by the disk's latency.
  if (!request.is_last_page() &&
      replicas_.get_write_delay() < kMaxPageWriteDelay) {
    return reply(pb::Empty());
  }
  replicas_.await_durable([reply = std::move(reply)] { reply(pb::Empty()); });
}

void ReplicaServer::apply_page(pb::InstallRequest& request) {
  const pb::RecoveryTarget& target = request.target();
  // The tail that is replaced may have the last copy of a segment. The segment
  // is written first, so it is durable before the new tail.
  if (!request.tail().empty()) {
    replicas_.seal_segments(
        target.lp(),
        replicas_.find_epoch_end(target.lp(), request.epoch_ends()));
  }
  prefetcher_.invalidate_tail(target.lp());
  pb::Reset reset;
  reset.set_keeps_readings(request.keeps_readings());
  reset.set_lp(target.lp());
  reset.set_covered_time(target.previous().time());
  reset.mutable_tail()->swap(*request.mutable_tail());
  reset.mutable_history_page()->swap(*request.mutable_history_page());
  reset.mutable_readings()->Swap(request.mutable_readings());
  const Replica* replica = replicas_.find_replica(target.lp());
  TWINWARP_CHECK(replica != nullptr || !reset.tail().empty());
  if (request.is_last_page()) {
    reset.set_epoch(target.epoch());
    installed_epoch_ = target.epoch();
    return replicas_.install_replica(std::move(reset));
  }
  // Epoch 0 keeps a new tail invalid while it lacks readings.
  TWINWARP_CHECK(target.previous().epoch() > 0);
  reset.set_epoch(reset.tail().empty() ? replica->synced_epoch : 0);
  replicas_.extend_replica(std::move(reset));
}

const Replica* ReplicaServer::find_valid_replica(
    const pb::RecoveryTarget& target) const {
  const Replica* replica = replicas_.find_replica(target.lp());
  const pb::CommitPoint& commit = target.previous();
  return replica != nullptr && replica->has_history(commit, commit.time())
             ? replica
             : nullptr;
}

absl::Status ReplicaServer::get_epoch_error(std::uint64_t epoch) const {
  return absl::FailedPreconditionError(fmt::format(
      "node {} has restarted or left epoch {}", context_.get_index(), epoch));
}

}  // namespace twinwarp
