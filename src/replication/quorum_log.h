#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "replication/replica_store.h"

namespace twinwarp {

// The primary's end of the log of some LPs, for one term. It sends each record
// to all members, and retransmits. A member that falls behind the retained
// records copies the tails instead. See journal/quorum-log.md.
class QuorumLog {
 public:
  struct Member {
    NodeIndex node = 0;
    std::uint64_t incarnation = 0;
    bool is_witness = false;
  };
  struct Options {
    // The start record, without what depends on the member.
    pb::SyncRequest start;
    // The first is this node, which has logged the start record.
    std::vector<Member> members;
    std::size_t quorum_size = 0;
    // For the durable records that a member still lacks.
    std::size_t max_retained_bytes = 0;
    // Gets OK when more is durable, or an error when a later term has begun.
    // Never runs within a call of this class.
    StatusCallback on_progress;
  };

  QuorumLog(const NodeContext& context, ReplicaStore& replicas,
            Options options);

  // Completes `append`, and also applies it to this node's replicas. Returns
  // its size in bytes.
  std::size_t append_record(pb::Append& append);
  // The start record has the index 0.
  std::uint64_t get_last_index() const { return last_index_; }
  bool is_durable(std::uint64_t index) const;

  void tick();

 private:
  struct Follower {
    Member member;
    // The number of its durable records, which includes the start record.
    std::uint64_t durable_count = 0;
    // False from a failure until the reply to the next SyncRequest.
    bool is_streaming = false;
    // Both are valid while is_streaming.
    std::uint64_t sent_index = 0;
    std::size_t unanswered_bytes = 0;
    // Of the SyncRequests. Errors of earlier calls are ignored.
    std::uint64_t sync_count = 0;
    RetrySchedule retries{{.max_delay = 200 * kMillisecond}};
    pb::StoredInterval stored_interval;
  };

  std::uint64_t get_released_index() const {
    return last_index_ - records_.size();
  }
  pb::StoredInterval find_replicated_interval() const;
  void sync_member(Follower& follower);
  void resume_member(Follower& follower, std::uint64_t index);
  void send_records(Follower& follower);
  void send_record(Follower& follower, std::uint64_t index);
  void handle_failure(Follower& follower, std::uint64_t sync_count,
                      const absl::Status& error);
  void record_durable_index(Follower& follower, std::uint64_t index);
  void release_records();

  const NodeContext& context_;
  ReplicaStore& replicas_;
  const Options options_;
  // In the order of Options::members.
  std::vector<Follower> followers_;
  // The last records, as they are sent.
  std::deque<std::string> records_;
  std::size_t retained_bytes_ = 0;
  std::uint64_t last_index_ = 0;
  // Of the last record.
  Time logged_commit_time_ = options_.start.target().previous().time();
  Time append_time_ = context_.get_running_time();
  Lifetime lifetime_;
};

}  // namespace twinwarp
