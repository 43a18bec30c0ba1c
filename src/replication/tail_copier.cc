#include "replication/tail_copier.h"

#include <algorithm>
#include <utility>

namespace twinwarp {

TailCopier::~TailCopier() {
  for (const auto& [lp, transfer] : transfers_)
    context_.replicas.cancel_copy(lp);
}

void TailCopier::copy_tail(LpIndex lp, StatusCallback done) {
  TWINWARP_CHECK(!transfers_.contains(lp));
  transfers_[lp].done = std::move(done);
  permits_.acquire_permit([this, lp] { start_transfer(lp); });
}

void TailCopier::start_transfer(LpIndex lp) {
  pb::TailRequest& request = transfers_.at(lp).request = {};
  *request.mutable_target() = source_.target;
  request.set_lp(lp);
  request.set_copy_id(context_.node.self.incarnation() +
                      context_.replicas.begin_copy(lp));
  request.set_max_reading_count(limits_.reading_count);
  if (const Replica* replica = context_.replicas.find_replica(lp)) {
    const Segment& tail = replica->tail;
    if (replica->final_time >= tail.checkpoint.snapshot.time &&
        replica->spans.empty() && tail.packed_history.empty()) {
      request.mutable_base()->set_end_time(replica->final_time);
      request.mutable_base()->set_version(tail.version);
    }
    *request.mutable_known_runs() =
        summarize_readings(tail.readings, replica->final_time);
  }
  request_page(lp);
}

// An evicted node may be reachable only on the live lane of an explicit route.
void TailCopier::request_page(LpIndex lp) {
  const Transfer& transfer = transfers_.at(lp);
  context_.node.messenger.call_peer<pb::TailReply>(
      source_.route, transfer.failure_count == 0 ? Lane::kBulk : Lane::kLive,
      transfer.request, context_.node.extend_timeout(kRecoveryCallTimeout),
      lifetime_.guard_callback([this, lp,
                                work_class = get_work_class(transfer.request)](
                                   absl::StatusOr<pb::TailReply> reply) {
        if (!reply.ok()) return handle_failure(lp, reply.status());
        post_step(work_class, [this, lp, page = *std::move(reply)]() mutable {
          store_page(lp, std::move(page));
        });
      }));
}

void TailCopier::handle_failure(LpIndex lp, const absl::Status& error) {
  // The source has discarded its snapshot.
  if (absl::IsNotFound(error)) return start_transfer(lp);
  if (!absl::IsUnavailable(error) ||
      (!source_.is_participant && ++transfers_.at(lp).failure_count > 1)) {
    return finish_transfer(lp, error);
  }
  context_.node.tasks.schedule_timer(
      RetryPolicy().max_delay,
      lifetime_.guard_callback([this, lp] { request_page(lp); }));
}

void TailCopier::store_page(LpIndex lp, pb::TailReply reply) {
  Transfer& transfer = transfers_.at(lp);
  ReplicaStore& replicas = context_.replicas;
  if (const Replica* replica = replicas.find_replica(lp);
      replica != nullptr && reply.page().has_checkpoint_time() &&
      reply.page().checkpoint_time() > replica->tail.checkpoint.snapshot.time &&
      !std::exchange(transfer.is_old_tail_preserved, true)) {
    replicas.cancel_copy(lp);
    return preserve_old_tail(lp, reply.page().checkpoint_time());
  }
  // They are written first, so that no durable tail lacks them.
  context_.bindings.merge_bindings(reply.bindings());
  if (!replicas.add_page(std::move(*reply.mutable_page())))
    return start_transfer(lp);
  if (!reply.has_next_cursor()) return finish_transfer(lp, absl::OkStatus());
  *transfer.request.mutable_cursor() = reply.next_cursor();
  // A sync for each page would bound the transfer by the disk's latency.
  if (replicas.get_write_delay() < kMaxPageWriteDelay) return request_page(lp);
  replicas.await_durable(
      lifetime_.guard_callback([this, lp] { request_page(lp); }));
}

// The old tail may be one of only three copies of its history before
// `end_time`, or the last. So its segments are sealed, or else fetched.
void TailCopier::preserve_old_tail(LpIndex lp, Time end_time) {
  ReplicaStore& replicas = context_.replicas;
  if (replicas.advance_sealing(lp, replicas.find_epoch_end(lp, epoch_ends_))) {
    return post_step(WorkClass::kRecovery,
                     [=, this] { preserve_old_tail(lp, end_time); });
  }
  const Replica& replica = *replicas.find_replica(lp);
  end_time = std::min(end_time, replica.covered_time);
  if (end_time <= replica.tail.checkpoint.snapshot.time)
    return start_transfer(lp);
  context_.loader.copy_segments_from(
      source_.route, replica.id,
      context_.node.get_layout().find_segment(lp, end_time).index + 1,
      lifetime_.guard_callback([this, lp](bool /*have_participants_replied*/) {
        start_transfer(lp);
      }));
}

void TailCopier::finish_transfer(LpIndex lp, const absl::Status& status) {
  context_.replicas.cancel_copy(lp);
  const StatusCallback done = std::move(transfers_.extract(lp).mapped().done);
  permits_.release_permit();
  done(status);
}

void TailCopier::post_step(WorkClass work_class, std::function<void()> step) {
  context_.node.tasks.post_task(work_class,
                                lifetime_.guard_callback(std::move(step)));
}

}  // namespace twinwarp
