// The part of ReplicaStore that moves complete segments out of the tails.

#include "history/codec.h"
#include "replication/replica_store.h"

namespace twinwarp {

bool ReplicaStore::has_complete_segment(LpIndex lp,
                                        const pb::CommitPoint& commit) const {
  const Replica* replica = find_replica(lp);
  if (replica == nullptr) return false;
  const Time end_time = context_.get_layout().get_end_time(replica->id);
  return end_time <= commit.time() &&
         replica->has_history(commit.epoch(), end_time);
}

void ReplicaStore::seal_segments(LpIndex lp, const pb::CommitPoint& commit) {
  if (find_replica(lp) == nullptr) return;
  Replica& replica = *replicas_[lp];
  const SegmentId first_id = replica.id;
  bool has_migrated = migrate_checkpoint(replica);
  while (has_complete_segment(lp, commit)) {
    seal_first_segment(replica);
    has_migrated |= migrate_checkpoint(replica);
  }
  // Logging the tail again lets the log be truncated. While a long backlog is
  // committed, doing so for every segment would take quadratic time.
  // A migrated tail is always logged, so that no restart repeats the migration
  // for history that was computed from its result.
  if (!has_migrated &&
      (replica.id == first_id ||
       replica.sealed_reading_count < replica.tail.readings.size()))
    return;
  log_tail(lp);
}

void ReplicaStore::seal_first_segment(Replica& replica) {
  Segment& tail = replica.tail;
  const Time end_time = context_.get_layout().get_end_time(replica.id);
  segments_.store_segment(replica.id, encode_segment(tail, end_time), {});
  ++replica.id.index;
  tail.checkpoint = restore_lp(tail, end_time);
  erase_batches(tail, [end_time](Time time) { return time <= end_time; });
  const std::size_t initial_count = tail.readings.size();
  tail.readings.erase(tail.readings.cbegin(),
                      find_reading_after(tail.readings, end_time));
  const std::size_t sealed_count = initial_count - tail.readings.size();
  reading_count_ -= sealed_count;
  // An empty segment counts too, so that the log is always truncated in the
  // end.
  replica.sealed_reading_count += sealed_count + 1;
}

// The changes and events that remain in the tail are uncommitted, and the
// installation that follows every switch erases them. The readings stay.
bool ReplicaStore::migrate_checkpoint(Replica& replica) const {
  Segment& tail = replica.tail;
  const SegmentLayout layout = context_.get_layout();
  const VersionIndex version = layout.get_version(replica.id);
  if (tail.version == version) return false;
  TWINWARP_CHECK(tail.checkpoint.snapshot.time ==
                 layout.get_begin_time(replica.id));
  context_.model.migrate_snapshot(
      get_model_version(context_.genesis, tail.version),
      get_model_version(context_.genesis, version), tail.checkpoint.snapshot);
  tail.version = version;
  return true;
}

}  // namespace twinwarp
