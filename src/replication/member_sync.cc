#include "replication/member_sync.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "replication/log_recovery.h"

namespace twinwarp {
namespace {

TailCopier::Source create_source(const pb::SyncRequest& request) {
  TailCopier::Source source{request.primary(), request.target()};
  source.target.set_incarnation(request.primary_incarnation());
  return source;
}

}  // namespace

MemberSync::MemberSync(const ReplicaContext& context, pb::SyncRequest request)
    : context_(context),
      request_(std::move(request)),
      copier_(context, create_source(request_), request_.epoch_ends()) {}

void MemberSync::sync_replicas(std::uint64_t released_index,
                               Callback<pb::SyncReply> reply) {
  request_.set_released_index(
      std::max(request_.released_index(), released_index));
  replies_.push_back(std::move(reply));
  if (pending_count_ > 0) return;
  pending_count_ = 1;
  next_index_ = 0;
  status_ = absl::OkStatus();
  post_step(WorkClass::kRecovery);
}

void MemberSync::post_step(WorkClass work_class) {
  context_.node.tasks.post_task(work_class, lifetime_.guard_callback([this] {
    bool is_sealing = false;
    for (int count = 0; next_index_ < request_.lps_size(); ++count) {
      // At a switch every tail is sealed. The replicas form a quorum, so
      // they go first.
      if (count == kMaxStepsPerTask) {
        return post_step(is_sealing && request_.is_witness()
                             ? WorkClass::kReadings
                             : WorkClass::kRecovery);
      }
      if (advance_replica(next_index_)) {
        ++next_index_;
      } else {
        is_sealing = true;
      }
    }
    finish_step(absl::OkStatus());
  }));
}

bool MemberSync::advance_replica(int index) {
  ReplicaStore& replicas = context_.replicas;
  const LpIndex lp = request_.lps(index);
  const std::uint64_t epoch = request_.target().epoch();
  const pb::CommitPoint& commit = request_.target().previous();
  const Replica* replica = replicas.find_replica(lp);
  if (replica != nullptr &&
      replica->has_records(epoch, request_.released_index())) {
    return true;
  }
  if (replica != nullptr && replica->synced_epoch < epoch) {
    status_.Update(check_commit_time(commit.time(), context_.node.get_index(),
                                     replica->final_time));
    if (!status_.ok()) return true;
    if (replicas.advance_preparation(lp, commit)) return false;
    const pb::TailSummary summary = replicas.summarize_tail(lp, commit);
    if (request_.released_index() == 0 && summary.has_history() &&
        summary.reading_digest() == request_.reading_digests(index)) {
      replicas.start_log(lp, commit.time());
      replicas.set_role(lp, get_role());
      return true;
    }
  }
  ++pending_count_;
  copier_.copy_tail(lp, [this, lp](absl::Status status) {
    if (context_.replicas.find_replica(lp) == nullptr)
      status.Update(absl::UnavailableError("the tail has an unknown version"));
    if (status.ok()) context_.replicas.set_role(lp, get_role());
    finish_step(status);
  });
  return true;
}

void MemberSync::finish_step(const absl::Status& status) {
  status_.Update(status);
  if (--pending_count_ > 0) return;
  if (!status_.ok()) {
    for (const auto& reply : std::exchange(replies_, {})) reply(status_);
    return;
  }
  pb::SyncReply result;
  result.set_record_index(std::numeric_limits<std::uint64_t>::max());
  for (const LpIndex lp : request_.lps()) {
    result.set_record_index(
        std::min(result.record_index(),
                 context_.replicas.find_replica(lp)->record_index));
  }
  context_.replicas.await_durable(
      [result, replies = std::exchange(replies_, {})] {
        for (const auto& reply : replies) reply(result);
      });
}

}  // namespace twinwarp
