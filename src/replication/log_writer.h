#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "history/change_codec.h"
#include "kernel/time_warp_engine.h"
#include "membership/peer_monitor.h"
#include "replication/replica_store.h"

namespace twinwarp {

// Writes the history of a primary's LPs to all their replicas, for one epoch.
// Writes complete in order, and none completes after one has failed.
class LogWriter : public TentativeSink {
 public:
  LogWriter(const NodeContext& context, const pb::Configuration& configuration,
            ReplicaStore& replicas, PeerMonitor& monitor);

  // An error once a write has failed; only a new epoch repairs that.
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

  // Calls `done`, possibly at once, when all writes so far are durable on every
  // replica or one has failed.
  void await_durable(StatusCallback done) {
    await_durable_before(kMaxTime, std::move(done));
  }
  // The same for the writes that change anything before `time`.
  void await_durable_before(Time time, StatusCallback done);

 private:
  // The LPs that have the same replicas.
  struct Group {
    std::vector<LpIndex> lps;
    pb::Append append;
    // For append.changes.
    ChangeEncoder change_encoder;
  };
  struct Write {
    // The earliest time that it changes.
    Time first_time = 0;
    // The batches that are complete with it.
    std::uint64_t batch_count = 0;
    std::size_t awaited_count = 0;
    std::size_t byte_count = 0;
    std::vector<StatusCallback> waiters;
  };

  pb::Append& get_append(LpIndex lp) { return lp_groups_[lp]->append; }
  void send_append(const std::vector<NodeIndex>& backups, pb::Append append,
                   Time first_time);
  void finish_copy(Write& write);
  void fail_writes(NodeIndex node, const absl::Status& error);

  const NodeContext& context_;
  const std::uint64_t epoch_;
  ReplicaStore& replicas_;
  PeerMonitor& monitor_;
  // Keyed by the other replicas.
  std::map<std::vector<NodeIndex>, Group> groups_;
  std::vector<Group*> lp_groups_;
  // References to elements stay valid: it changes only at its ends.
  std::deque<Write> writes_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t durable_batch_count_ = 0;
  std::size_t undurable_bytes_ = 0;
  absl::Status status_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
