#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_context.h"
#include "history/segment_sealer.h"
#include "history/segment_store.h"
#include "replication/replication.pb.h"
#include "replication/tail_memory.h"

namespace twinwarp {

// What this incarnation is in the log of a replica's synced_epoch.
enum class LogRole : std::uint8_t { kNone, kPrimary, kBackup, kWitness };

// One node's copy of the unsealed history of an LP. A witness has one too.
struct Replica {
  // Whether the tail holds the committed history through `time`, which is at or
  // before `commit`.
  bool has_history(const pb::CommitPoint& commit, Time time) const;
  // Whether no later log than its own had begun when `commit` was committed.
  bool is_log_current(const pb::CommitPoint& commit) const;
  // Whether it is a member of the log of `epoch` with the records through
  // `index`.
  bool has_records(std::uint64_t epoch, std::uint64_t index) const {
    return role != LogRole::kNone && synced_epoch == epoch &&
           record_index >= index;
  }
  // Returns all but the tail and the spans.
  pb::Reset describe_state(LpIndex lp) const;

  // Starts with the checkpoint of segment `id`, and has all that followed it.
  Segment tail;
  // In time order. The tail lacks their changes and events, so they are sealed
  // before their time is read.
  std::vector<pb::Span> spans;
  SegmentId id;
  // False while the genesis lacks the switch to `tail.version`, without which
  // `id` is unknown. A damaged disk can have an older genesis than its log.
  bool has_id = false;
  // The position of its last record in the LP's log.
  std::uint64_t synced_epoch = 0;
  std::uint64_t record_index = 0;
  // On the primary: the last epoch in which its term has continued.
  std::uint64_t continued_epoch = 0;
  // The end of the last history batch, which may be uncommitted.
  Time covered_time = 0;
  // Its records show that the tail is committed and complete through this time.
  Time final_time = 0;
  pb::BatchPosition position;
  LogRole role = LogRole::kNone;
  // Changes whenever the entries of the tail may have moved.
  std::uint64_t reset_count = 0;
  // Every retained segment after this time is stored.
  Time missing_end_time = kMaxTime;
  // See Append.replicated_interval.
  pb::StoredInterval replicated_interval;
  // The running time at which it was last logged or appended to.
  Time write_time = 0;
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
  // The last ones before the tail, for the responses to retries.
  std::deque<Reading> sealed_resends;
  // Present while segment `id` is being sealed.
  std::optional<SegmentSealer> sealer;
};

// The short steps of a ReplicaStore that one task may take.
inline constexpr int kMaxStepsPerTask = 8;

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

  // This node takes no part in an earlier log of `lp`.
  std::uint64_t get_lp_term(LpIndex lp) const {
    return std::max(oldest_term_, lp_terms_[lp]);
  }

  // See RecoveryTarget.oldest_term.
  void record_epoch(std::uint64_t epoch, std::uint64_t oldest_term) {
    record_.set_epoch(epoch);
    oldest_term_ = std::max(oldest_term_, oldest_term);
  }
  void record_lp_term(LpIndex lp, std::uint64_t term) {
    lp_terms_[lp] = std::max(lp_terms_[lp], term);
  }
  // The term of this node, the primary of `lp`, continues in get_epoch.
  void continue_log(LpIndex lp) {
    replicas_[lp]->continued_epoch = get_epoch();
  }
  void record_commit_time(Time time);

  // Applies `append` to each of its LPs of which it is the next record.
  // Returns what this node will have of all of them after its next sync.
  pb::StoredInterval append_history(const pb::Append& append,
                                    std::string_view serialized);
  // Does one short step toward a replica that start_log accepts. Returns
  // whether another must follow.
  bool advance_preparation(LpIndex lp, const pb::CommitPoint& commit);
  pb::TailSummary summarize_tail(LpIndex lp,
                                 const pb::CommitPoint& commit) const;
  // Logs the start record of get_lp_term, which voids the history after
  // `commit_time`. Requires: a prepared replica, or else an encoded `tail`.
  void start_log(LpIndex lp, Time commit_time, std::string tail = {});
  void set_role(LpIndex lp, LogRole role) { replicas_[lp]->role = role; }
  void drop_replica(LpIndex lp);

  // A copy replaces a replica atomically, with its last page. Until then the
  // replica stays as it is, and is not sealed. Returns a new number.
  std::uint64_t begin_copy(LpIndex lp);
  // Returns false, and cancels the copy, if the page does not fit it.
  bool add_page(pb::TailPage page);
  void cancel_copy(LpIndex lp);

  void set_missing_end_time(LpIndex lp, Time time) {
    replicas_[lp]->missing_end_time = time;
  }
  // Logs a tail again that gets no records and keeps the log from being
  // truncated.
  void log_idle_tail();

  void set_heap_pressure(bool has_pressure) {
    tail_memory_.set_heap_pressure(has_pressure);
  }
  std::size_t get_unreported_bytes() const {
    return tail_memory_.get_unreported_bytes(reading_count_);
  }
  // Does one short step of TailMemory, and returns the bytes of the tails.
  std::size_t limit_memory();

  // Whether a span that is known to be committed by `time` has yet to be
  // sealed.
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
  struct TailCopy {
    bool has_pages = false;
    // See TailPage.base_time.
    std::optional<Time> base_time;
    bool has_kept_runs = false;
    Segment tail;
    std::vector<pb::Span> spans;
    // As in Replica, for the first page.
    std::uint64_t base_sequence = 0;
    std::size_t base_offset = 0;
  };

  void replay_log();
  void log_tail(LpIndex lp);
  void log_all_tails();
  void apply_entry(const pb::LogRecord::Entry& entry);
  void apply_append(const pb::Append& append);
  void apply_revocations(const pb::Append& append);
  void apply_reset(const pb::Reset& reset);
  void apply_state(const pb::Reset& reset);
  bool apply_page(const pb::TailPage& page);
  void finish_copy(const pb::Reset& state);
  void assign_missing_id(LpIndex lp);
  // Returns null unless `append` is the next record of a replica of `lp`.
  Replica* find_append_target(const pb::Append& append, LpIndex lp);
  // Must precede the creation of a replica or a copy of `lp`.
  void add_known_lp(LpIndex lp);
  // Each of known_lps_ has two indexes: for its replica, and for its copy.
  Segment* find_tail(std::size_t index);
  // Returns the erased replica.
  std::optional<Replica> erase_replica(LpIndex lp);
  void insert_reading(const Reading& reading, Replica& replica);
  void free_in_steps(std::vector<ReadingChunk> chunks);
  void index_rate_change(const Reading& reading);
  bool should_log_tail(LpIndex lp) const;
  bool depends_on_unsynced_segment(const pb::LogRecord& record) const;
  // Returns null unless a span begins in the first segment.
  const pb::Span* find_first_span(const Replica& replica) const;
  // The end of that span, or else of the first segment.
  Time get_sealing_time(const Replica& replica) const;
  // Whether all three replicas have the history of a witness's first segment.
  bool is_first_segment_replicated(const Replica& replica) const;
  bool awaits_replication(const Replica& replica) const;
  void store_first_segment(Replica& replica);
  // Does nothing unless the checkpoint has an earlier version than its segment.
  void migrate_checkpoint(Replica& replica);
  void truncate_log(WriteBatch& batch);

  const NodeContext& context_;
  SegmentStore& segments_;
  // Indexed by LP.
  std::vector<std::optional<Replica>> replicas_;
  // The few LPs that have had a replica or a copy here, for periodic scans.
  std::vector<LpIndex> known_lps_;
  // The results of find_append_target for the LPs of the current record.
  std::vector<Replica*> append_targets_{replicas_.size()};
  std::vector<std::uint64_t> lp_terms_ =
      std::vector<std::uint64_t>(replicas_.size());
  std::uint64_t oldest_term_ = 0;
  std::map<LpIndex, TailCopy> copies_;
  // Includes those of copies_.
  std::size_t reading_count_ = 0;
  std::uint64_t reset_count_ = 0;
  ReadingSet rate_changes_;
  TailMemory tail_memory_{context_,
                          std::bind_front(&ReplicaStore::find_tail, this)};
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
