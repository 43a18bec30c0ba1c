#include "replication/quorum_log.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/compression.h"

namespace twinwarp {
namespace {

// The other members learn the commit point only from records. History batches
// are usually more frequent than this.
constexpr Duration kMaxCommitRecordDelay = 200 * kMillisecond;
// To a member that lags the quorum. Its pings, waves and replies wait behind
// these bytes, and a longer wait would look like a failure.
constexpr std::size_t kMaxLaggingBytes = 512 << 10;

// A history batch has whole states, which are mostly alike. Readings and spans
// do not shrink. See journal/saturation.md.
std::string encode_wire_record(const pb::Append& append, std::string record) {
  constexpr std::size_t kMinCompressedBytes = 4096;
  if (!append.has_changes() || !append.spans().empty() ||
      record.size() < kMinCompressedBytes) {
    return record;
  }
  pb::Append compressed;
  compressed.set_compressed_record(
      compress_bytes(record, kFastCompressionLevel));
  return serialize_message(compressed);
}

}  // namespace

QuorumLog::QuorumLog(const NodeContext& context, ReplicaStore& replicas,
                     Options options)
    : context_(context), replicas_(replicas), options_(std::move(options)) {
  for (const Member& member : options_.members)
    followers_.push_back({.member = member});
  for (Follower& follower : std::span(followers_).subspan(1))
    sync_member(follower);
  replicas_.await_durable(lifetime_.guard_callback(
      [this] { record_durable_index(followers_.front(), 0); }));
}

std::size_t QuorumLog::append_record(pb::Append& append) {
  append_time_ = context_.get_running_time();
  logged_commit_time_ = replicas_.get_commit_time();
  append.set_epoch(options_.start.target().epoch());
  append.set_record_index(++last_index_);
  append.set_commit_time(logged_commit_time_);
  *append.mutable_lps() = options_.start.lps();
  *append.mutable_replicated_interval() = find_replicated_interval();
  const std::string record = serialize_message(append);
  retained_bytes_ +=
      records_.emplace_back(encode_wire_record(append, record)).size();
  for (Follower& follower : followers_) send_records(follower);
  replicas_.await_durable(lifetime_.guard_callback(
      [this, index = last_index_,
       interval = replicas_.append_history(append, record)] {
        followers_.front().stored_interval = interval;
        record_durable_index(followers_.front(), index);
      }));
  return record.size();
}

bool QuorumLog::is_durable(std::uint64_t index) const {
  return std::cmp_greater_equal(
      std::ranges::count_if(followers_,
                            [index](const Follower& follower) {
                              return follower.durable_count > index;
                            }),
      options_.quorum_size);
}

pb::StoredInterval QuorumLog::find_replicated_interval() const {
  pb::StoredInterval common = followers_.front().stored_interval;
  for (const Follower& follower : followers_) {
    if (follower.member.is_witness) continue;
    const pb::StoredInterval& stored = follower.stored_interval;
    common.set_begin_time(std::max(common.begin_time(), stored.begin_time()));
    common.set_end_time(std::min(common.end_time(), stored.end_time()));
  }
  return common;
}

void QuorumLog::tick() {
  const Time now = context_.get_running_time();
  if (replicas_.get_commit_time() > logged_commit_time_ &&
      now - append_time_ >= kMaxCommitRecordDelay) {
    pb::Append append;
    append_record(append);
  }
}

void QuorumLog::sync_member(Follower& follower) {
  follower.is_streaming = false;
  pb::SyncRequest request = options_.start;
  request.mutable_target()->set_incarnation(follower.member.incarnation);
  request.set_is_witness(follower.member.is_witness);
  request.set_released_index(get_released_index());
  context_.messenger.call_peer<pb::SyncReply>(
      follower.member.node, Lane::kLive, request,
      context_.extend_timeout(kRecoveryCallTimeout),
      lifetime_.guard_callback(
          [this, &follower, sync_count = ++follower.sync_count](
              const absl::StatusOr<pb::SyncReply>& reply) {
            if (!reply.ok())
              return handle_failure(follower, sync_count, reply.status());
            resume_member(follower, reply->record_index());
          }));
}

void QuorumLog::resume_member(Follower& follower, std::uint64_t index) {
  TWINWARP_CHECK(index <= last_index_);
  if (index < get_released_index()) {
    sync_member(follower);
  } else {
    follower.is_streaming = true;
    follower.sent_index = index;
    follower.unanswered_bytes = 0;
    send_records(follower);
  }
  record_durable_index(follower, index);
}

void QuorumLog::send_records(Follower& follower) {
  // The reply to an earlier call may have released further records.
  follower.sent_index = std::max(follower.sent_index, get_released_index());
  while (follower.is_streaming && follower.sent_index < last_index_ &&
         (follower.unanswered_bytes < kMaxLaggingBytes ||
          !is_durable(follower.durable_count))) {
    send_record(follower, ++follower.sent_index);
  }
}

void QuorumLog::send_record(Follower& follower, std::uint64_t index) {
  const std::string& record = records_[index - get_released_index() - 1];
  follower.unanswered_bytes += record.size();
  context_.messenger.call_with_body<pb::AppendReply, pb::Append>(
      follower.member.node, Lane::kLive, record,
      context_.extend_timeout(kAppendTimeout),
      lifetime_.guard_callback(
          [this, &follower, index, size = record.size(),
           sync_count = follower.sync_count](
              const absl::StatusOr<pb::AppendReply>& reply) {
            if (!reply.ok())
              return handle_failure(follower, sync_count, reply.status());
            follower.retries.reset_delay();
            follower.stored_interval = reply->stored_interval();
            if (sync_count == follower.sync_count) {
              follower.unanswered_bytes -= size;
              send_records(follower);
            }
            record_durable_index(follower, index);
          }));
}

void QuorumLog::handle_failure(Follower& follower, std::uint64_t sync_count,
                               const absl::Status& error) {
  if (absl::IsFailedPrecondition(error)) return options_.on_progress(error);
  if (sync_count != follower.sync_count) return;
  follower.is_streaming = false;
  ++follower.sync_count;
  context_.tasks.schedule_timer(
      *follower.retries.take_next_delay(0),
      lifetime_.guard_callback([this, &follower] { sync_member(follower); }));
}

void QuorumLog::record_durable_index(Follower& follower, std::uint64_t index) {
  if (index < follower.durable_count) return;
  follower.durable_count = index + 1;
  release_records();
  options_.on_progress(absl::OkStatus());
}

void QuorumLog::release_records() {
  while (!records_.empty()) {
    const std::uint64_t index = get_released_index() + 1;
    const auto lacks_record = [index](const Follower& follower) {
      return follower.durable_count <= index;
    };
    if (std::ranges::any_of(followers_, lacks_record) &&
        (retained_bytes_ <= options_.max_retained_bytes ||
         !is_durable(index))) {
      return;
    }
    retained_bytes_ -= records_.front().size();
    records_.pop_front();
    // This bounds the bytes in flight to a slow member.
    for (Follower& follower : followers_) {
      if (follower.is_streaming && lacks_record(follower))
        sync_member(follower);
    }
  }
}

}  // namespace twinwarp
