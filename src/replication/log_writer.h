#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "history/change_codec.h"
#include "kernel/time_warp_engine.h"
#include "replication/quorum_log.h"

namespace twinwarp {

// Writes the readings and the history of a primary's LPs to their logs, for one
// term. A write is durable on any three members. Writes complete in order.
class LogWriter : public TentativeSink {
 public:
  // The first write is the start record, which this node's replicas must have.
  LogWriter(const NodeContext& context, const pb::Configuration& configuration,
            const pb::RecoveryTarget& target, ReplicaStore& replicas);

  void tick();

  // An error once a member is known to be in a later term. No write completes
  // from then on.
  const absl::Status& get_status() const { return status_; }

  // Both write the local replicas at once.
  void write_readings(const ReadingSet& readings);
  // Writes what was recorded since the last call as the history batch that
  // changes the interval [first_time, covered_time].
  void write_batch(Time first_time, Time covered_time);
  std::uint64_t get_batch_count() const { return batch_count_; }
  std::uint64_t get_durable_batch_count() const { return durable_batch_count_; }
  // The earliest time that an unfinished write changes; kMaxTime without any.
  Time get_undurable_time() const;
  std::size_t get_undurable_bytes() const { return undurable_bytes_; }

  void revoke_history(Time time, ObjectIndex object) override;
  void record_state(Time time, ObjectIndex object,
                    std::string_view state) override;
  void record_event(const Event& event) override;
  void record_span(pb::Span span) {
    get_append(span.lp()).add_spans()->Swap(&span);
  }

  // Calls `done`, possibly at once, when all writes so far are durable or
  // get_status has an error.
  void await_durable(StatusCallback done) {
    await_durable_before(kMaxTime, std::move(done));
  }
  // The same for the writes that change anything before `time`.
  void await_durable_before(Time time, StatusCallback done);

 private:
  // The LPs that have the same members.
  struct Group {
    std::optional<QuorumLog> log;
    pb::Append append;
    // For append.changes.
    ChangeEncoder change_encoder;
  };
  struct Write {
    const QuorumLog* log = nullptr;
    std::uint64_t record_index = 0;
    // The earliest time that it changes.
    Time first_time = 0;
    // The batches that are complete with it.
    std::uint64_t batch_count = 0;
    std::size_t byte_count = 0;
    std::vector<StatusCallback> waiters;
  };

  pb::Append& get_append(LpIndex lp) { return lp_groups_[lp]->append; }
  void send_append(Group& group, Time first_time);
  void finish_writes(const absl::Status& status);

  const NodeContext& context_;
  ReplicaStore& replicas_;
  // Keyed by the members.
  std::map<std::vector<NodeIndex>, Group> groups_;
  std::vector<Group*> lp_groups_;
  std::deque<Write> writes_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t durable_batch_count_ = 0;
  std::size_t undurable_bytes_ = 0;
  absl::Status status_;
};

}  // namespace twinwarp
