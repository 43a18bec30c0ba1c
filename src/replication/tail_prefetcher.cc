#include "replication/tail_prefetcher.h"

#include <utility>

#include "history/codec.h"

namespace twinwarp {

void TailPrefetcher::prefetch_tails(pb::PrefetchRequest request,
                                    Callback<pb::Empty> reply) {
  TWINWARP_CHECK(request.epoch() == replicas_.get_epoch());
  cancel_request();
  job_ = std::make_unique<Job>();
  Job& job = *job_;
  job.request = std::move(request);
  job.reply = std::move(reply);
  job.transfer_count = limits_.transfer_count;
  for (std::size_t index = 0; index < limits_.transfer_count; ++index) {
    context_.tasks.post_task(
        WorkClass::kRepair,
        job.lifetime.guard_callback([this, &job] { start_next_tail(job); }));
  }
}

void TailPrefetcher::cancel_request() {
  if (job_ && job_->reply) {
    job_->reply(absl::CancelledError("the prefetch was superseded"));
  }
  job_.reset();
}

void TailPrefetcher::describe_tail(const pb::RecoveryTarget& target,
                                   pb::FenceReply& fence) const {
  const Replica* replica = replicas_.find_replica(target.lp());
  const auto origin = origins_.find(target.lp());
  if (replica == nullptr || origin == origins_.end() ||
      origin->second.epoch != target.previous().epoch()) {
    return;
  }
  fence.set_prefetch_source_incarnation(origin->second.incarnation);
  const ReadingSet& readings = replica->tail.readings;
  summarize_readings(readings, kMinTime, *fence.mutable_runs());
}

void TailPrefetcher::start_next_tail(Job& job) {
  if (job.next_tail_index == job.request.tails_size()) {
    if (--job.transfer_count > 0) return;
    return replicas_.await_durable(
        [reply = std::exchange(job.reply, {})] { reply(pb::Empty()); });
  }
  const auto& tail = job.request.tails(job.next_tail_index++);
  const Origin origin{job.request.epoch(), tail.source_incarnation()};
  if (std::exchange(origins_[tail.lp()], origin) != origin ||
      replicas_.find_replica(tail.lp()) == nullptr) {
    create_empty_tail(job.request, tail.lp());
  }
  pb::TailRequest request;
  pb::RecoveryTarget& target = *request.mutable_target();
  target.set_epoch(origin.epoch);
  target.set_incarnation(origin.incarnation);
  target.set_lp(tail.lp());
  target.mutable_previous()->set_epoch(origin.epoch);
  target.mutable_previous()->set_time(kMinTime);
  *target.mutable_switches() = job.request.switches();
  request.mutable_first_key()->set_time(kMinTime);
  request.set_max_reading_count(limits_.reading_count);
  const ReadingSet& readings = replicas_.find_replica(tail.lp())->tail.readings;
  summarize_readings(readings, kMinTime, *request.mutable_known_runs());
  fetch_page(job, tail.source(), request);
}

void TailPrefetcher::create_empty_tail(const pb::PrefetchRequest& request,
                                       LpIndex lp) {
  const Replica* outdated = replicas_.find_replica(lp);
  TWINWARP_CHECK(outdated == nullptr ||
                 outdated->synced_epoch < request.epoch());
  replicas_.seal_segments(lp,
                          replicas_.find_epoch_end(lp, request.epoch_ends()));
  pb::Reset reset;
  reset.set_lp(lp);
  reset.set_tail(
      encode_segment({.checkpoint = {{.time = request.commit_time()}},
                      .version = get_newest_version(context_.genesis)},
                     kMaxTime));
  replicas_.extend_replica(std::move(reset));
}

void TailPrefetcher::fetch_page(Job& job, NodeIndex source,
                                const pb::TailRequest& request) {
  const auto store_page = [this, &job, source, request](pb::TailReply& page) {
    pb::Reset reset;
    reset.set_lp(request.target().lp());
    reset.mutable_readings()->Swap(page.mutable_readings());
    replicas_.extend_replica(std::move(reset));
    if (!page.has_next_key()) return start_next_tail(job);
    pb::TailRequest next = request;
    *next.mutable_first_key() = page.next_key();
    if (replicas_.get_write_delay() < kMaxPageWriteDelay)
      return fetch_page(job, source, next);
    replicas_.await_durable(job.lifetime.guard_callback(
        [this, &job, source, next] { fetch_page(job, source, next); }));
  };
  context_.messenger.call_peer<pb::TailReply>(
      source, Lane::kBulk, request, 2 * context_.get_call_timeout(),
      job.lifetime.guard_callback(
          [this, &job, store_page](absl::StatusOr<pb::TailReply> reply) {
            if (!reply.ok()) return start_next_tail(job);
            context_.tasks.post_task(
                WorkClass::kRepair,
                job.lifetime.guard_callback(
                    [store_page, page = *std::move(reply)]() mutable {
                      store_page(page);
                    }));
          }));
}

}  // namespace twinwarp
