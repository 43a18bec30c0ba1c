#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/node_context.h"
#include "history/segment_sealer.h"
#include "history/segment_store.h"
#include "replication/replication.pb.h"
#include "replication/tail_memory.h"

namespace twinwarp {

// One node's copy of the unsealed history of an LP.
struct Replica {
  // Whether the tail holds the committed history through `time`, which is at or
  // before `commit`.
  bool has_history(const pb::CommitPoint& commit, Time time) const;

  // Starts with the checkpoint of segment `id`, and has all that followed it.
  Segment tail;
  // In time order. The tail lacks their changes and events, so they are sealed
  // before their time is read.
  std::vector<pb::Span> spans;
  SegmentId id;
  // False while the genesis lacks the switch to `tail.version`, without which
  // `id` is unknown. A damaged disk can have an older genesis than its log.
  bool has_id = false;
  // The epoch whose recovery last installed this replica.
  std::uint64_t synced_epoch = 0;
  // The end of the last history batch, which may be uncommitted.
  Time covered_time = 0;
  pb::BatchPosition position;
  // It was installed after this node started, so it has lost no write.
  bool is_trusted = false;
  // It ends at a lost log record, so it may lack acknowledged readings. Stays
  // set, across restarts, until a later epoch installs the replica.
  bool has_log_gap = false;
  // The first log record that is needed to rebuild the tail.
  std::uint64_t base_sequence = 0;
  // The bytes that had been logged before that record.
  std::size_t base_offset = 0;
  // The numbers of readings and segments sealed since that record.
  std::size_t sealed_reading_count = 0;
  std::size_t sealed_segment_count = 0;
  // Present while segment `id` is being sealed.
  std::optional<SegmentSealer> sealer;
};

// See Configuration.epoch_ends.
using EpochEnds = google::protobuf::RepeatedPtrField<pb::CommitPoint>;

// Adds the whole log of a restored node to `batch`.
void write_initial_log(const pb::LogRecord& record, WriteBatch& batch);

// All replicas of a node: their tails in memory, and one log on disk from which
// a restart rebuilds them. Changes take effect in memory at once.
class ReplicaStore {
 public:
  // Replays the log. A lost record leaves each replica as it was before that
  // record, like an old disk, until a later record has its whole tail.
  ReplicaStore(const NodeContext& context, SegmentStore& segments);

  // Returns null if this node has no replica of `lp`, or none with an id.
  const Replica* find_replica(LpIndex lp) const {
    return replicas_[lp] && replicas_[lp]->has_id ? &*replicas_[lp] : nullptr;
  }
  // The readings in all tails.
  std::size_t get_reading_count() const { return reading_count_; }
  // Those after get_commit_time for which the model's is_rate_change holds.
  std::vector<Reading> list_rate_changes() const;
  // The highest values recorded on this disk.
  std::uint64_t get_epoch() const { return record_.epoch(); }
  Time get_commit_time() const { return record_.commit_time(); }
  // How long the oldest unfinished write has taken so far.
  Duration get_write_delay() const;

  // Gives an id to each replica whose version the genesis has gained.
  void assign_missing_ids();

  void record_epoch(std::uint64_t epoch) { record_.set_epoch(epoch); }
  void record_commit_time(Time time);

  // Requires: every LP in `append` has a replica here.
  void append_history(pb::Append append);
  // Makes the replica trusted. Requires: a replica, or a tail in `reset`.
  void install_replica(pb::Reset reset);
  // The same for a part of an installation, which leaves it as trusted as it
  // was.
  void extend_replica(pb::Reset reset);
  void drop_replica(LpIndex lp);

  void set_heap_pressure(bool has_pressure) {
    tail_memory_.set_heap_pressure(has_pressure);
  }
  std::size_t get_unreported_bytes() const {
    return tail_memory_.get_unreported_bytes(reading_count_);
  }
  // Does one short step of TailMemory, and returns the bytes of the tails.
  std::size_t limit_memory() {
    tail_memory_.pack_excess(
        reading_count_, get_commit_time(),
        [this](LpIndex lp) { return replicas_[lp]->synced_epoch == 0; });
    return tail_memory_.get_used_bytes(reading_count_);
  }

  // Whether a span that ends by `time` has yet to be sealed.
  bool has_span_through(Time time) const;
  std::size_t get_span_bytes() const;
  // Whether seal_segments would seal any.
  bool has_complete_segment(LpIndex lp, const pb::CommitPoint& commit) const;
  // Whether advance_sealing has anything to seal or to log.
  bool has_sealing_step(LpIndex lp, const pb::CommitPoint& commit) const;
  // Moves the segments of `lp` that end by `commit` to the SegmentStore, and
  // migrates the checkpoint if a version switch follows them.
  void seal_segments(LpIndex lp, const pb::CommitPoint& commit);
  // Does one short step of seal_segments. Returns whether another must follow.
  bool advance_sealing(LpIndex lp, const pb::CommitPoint& commit);
  // Returns the commit point through which an outdated replica of `lp` may be
  // sealed. Its later commit batches were voided by a recovery.
  pb::CommitPoint find_epoch_end(LpIndex lp, const EpochEnds& ends) const;

  // Calls `done` once all changes so far are durable; never within this call.
  void await_durable(std::function<void()> done);
  // Writes the changes since the last call as one record.
  void flush_log();

 private:
  void replay_log();
  void log_tail(LpIndex lp);
  void log_all_tails();
  void apply_entry(const pb::LogRecord::Entry& entry);
  void apply_append(const pb::Append& append);
  void apply_revocations(const pb::Append& append);
  void apply_reset(const pb::Reset& reset);
  void assign_missing_id(LpIndex lp);
  // Returns the erased replica.
  std::optional<Replica> erase_replica(LpIndex lp);
  void insert_readings(const pb::Readings& readings);
  void index_rate_change(const Reading& reading);
  bool should_log_tail(LpIndex lp) const;
  bool depends_on_unsynced_segment(const pb::LogRecord& record) const;
  // Returns null unless a span begins in the first segment.
  const pb::Span* find_first_span(const Replica& replica) const;
  // The end of that span, or else of the first segment.
  Time get_sealing_time(const Replica& replica) const;
  void store_first_segment(Replica& replica);
  // Does nothing unless the checkpoint has an earlier version than its segment.
  void migrate_checkpoint(Replica& replica);
  void truncate_log(WriteBatch& batch);

  const NodeContext& context_;
  SegmentStore& segments_;
  // Indexed by LP.
  std::vector<std::optional<Replica>> replicas_;
  std::size_t reading_count_ = 0;
  ReadingSet rate_changes_;
  TailMemory tail_memory_{context_, [this](LpIndex lp) {
                            return replicas_[lp] ? &replicas_[lp]->tail
                                                 : nullptr;
                          }};
  // Every replica of this version or an earlier one has an id.
  VersionIndex identified_version_ = 0;
  // The next record, and who waits for it.
  pb::LogRecord record_;
  std::uint64_t sequence_ = 0;
  // The size of all records that were replayed or written before it.
  std::size_t log_offset_ = 0;
  std::vector<std::function<void()>> waiters_;
  std::deque<Time> write_start_times_;
  std::uint64_t first_sequence_ = 0;
  Time next_truncation_time_ = 0;
  // Written since the last attempt to truncate.
  std::size_t untruncated_bytes_ = 0;
};

}  // namespace twinwarp
