// The part of ReplicaStore that moves complete segments out of the tails.

#include <algorithm>

#include "replication/replica_store.h"

namespace twinwarp {
namespace {

// Logging a reading costs about as much as this many bytes of a span.
constexpr std::size_t kSpanBytesPerReading = 32;

void free_chunks(std::vector<ReadingChunk> chunks, TaskQueue& tasks) {
  constexpr std::size_t kStepChunkCount = 256;
  if (chunks.size() <= kStepChunkCount) return;
  tasks.post_task(WorkClass::kReadings,
                  [chunks = std::move(chunks), &tasks]() mutable {
                    chunks.resize(chunks.size() - kStepChunkCount);
                    free_chunks(std::move(chunks), tasks);
                  });
}

}  // namespace

void ReplicaStore::free_in_steps(std::vector<ReadingChunk> chunks) {
  free_chunks(std::move(chunks), context_.tasks);
}

bool ReplicaStore::has_span_through(Time time) const {
  return std::ranges::any_of(known_lps_, [this, time](LpIndex lp) {
    const std::optional<Replica>& replica = replicas_[lp];
    return replica && replica->has_id &&
           replica->has_records(get_lp_term(lp), 0) &&
           !replica->spans.empty() &&
           replica->spans.front().end_time() <=
               (replica->role == LogRole::kPrimary ? time
                                                   : replica->final_time);
  });
}

std::size_t ReplicaStore::get_span_bytes() const {
  std::size_t bytes = 0;
  for (const LpIndex lp : known_lps_) {
    if (!replicas_[lp]) continue;
    for (const pb::Span& span : replicas_[lp]->spans)
      bytes += span.ByteSizeLong();
  }
  return bytes;
}

const pb::Span* ReplicaStore::find_first_span(const Replica& replica) const {
  return !replica.spans.empty() &&
                 replica.spans.front().begin_time() <
                     context_.get_layout().get_end_time(replica.id)
             ? &replica.spans.front()
             : nullptr;
}

Time ReplicaStore::get_sealing_time(const Replica& replica) const {
  const pb::Span* const span = find_first_span(replica);
  return span != nullptr ? span->end_time()
                         : context_.get_layout().get_end_time(replica.id);
}

bool ReplicaStore::has_complete_segment(LpIndex lp,
                                        const pb::CommitPoint& commit) const {
  const Replica* replica = find_replica(lp);
  if (replica == nullptr || copies_.contains(lp)) return false;
  const Time end_time = get_sealing_time(*replica);
  return end_time <= std::max(commit.time(), replica->final_time) &&
         replica->has_history(commit, end_time) &&
         !awaits_replication(*replica);
}

bool ReplicaStore::is_first_segment_replicated(const Replica& replica) const {
  const pb::StoredInterval& interval = replica.replicated_interval;
  return replica.role == LogRole::kWitness &&
         interval.begin_time() <= replica.tail.checkpoint.snapshot.time &&
         get_sealing_time(replica) <= interval.end_time();
}

// A witness stores a segment only if a replica lags. The next commit waits for
// the sealing of a span.
bool ReplicaStore::awaits_replication(const Replica& replica) const {
  return replica.role == LogRole::kWitness &&
         replica.synced_epoch == get_lp_term(replica.id.lp) &&
         replica.spans.empty() && !replica.sealer &&
         !is_first_segment_replicated(replica) &&
         replica.final_time <
             get_sealing_time(replica) +
                 context_.get_settings().segment_duration() / 8;
}

// A start record erases the uncommitted spans, and precedes history of the
// newest version. Other sealing waits until commit continues.
bool ReplicaStore::advance_preparation(LpIndex lp,
                                       const pb::CommitPoint& commit) {
  const Replica* replica = find_replica(lp);
  return replica != nullptr && replica->has_history(commit, commit.time()) &&
         (!replica->spans.empty() ||
          replica->tail.version != get_newest_version(context_.genesis)) &&
         advance_sealing(lp, commit);
}

void ReplicaStore::seal_segments(LpIndex lp, const pb::CommitPoint& commit) {
  while (advance_sealing(lp, commit)) {
  }
  if (should_log_tail(lp)) log_tail(lp);
}

bool ReplicaStore::advance_sealing(LpIndex lp, const pb::CommitPoint& commit) {
  if (find_replica(lp) == nullptr || copies_.contains(lp)) return false;
  Replica& replica = *replicas_[lp];
  migrate_checkpoint(replica);
  if (has_complete_segment(lp, commit)) {
    if (!replica.sealer) {
      // A catch-up also keeps a node busy, and its history must stay small.
      constexpr std::size_t kMinFastReadingCount = 4000;
      replica.sealer.emplace(
          replica.tail, get_sealing_time(replica),
          context_.storage.is_pacing() &&
                  replica.tail.readings.size() >= kMinFastReadingCount
              ? kFastCompressionLevel
              : kDefaultCompressionLevel,
          find_first_span(replica));
      if (is_first_segment_replicated(replica))
        replica.sealer->discard_history();
    }
    if (!replica.sealer->seal_part(replica.tail,
                                   tail_memory_.find_spill_storage()))
      store_first_segment(replica);
    return true;
  }
  if (has_sealing_step(lp, commit)) log_tail(lp);
  return false;
}

// Logging a tail before its segments are durable would make the log wait. In
// a catch-up it must, because the next segment is always complete by then.
bool ReplicaStore::has_sealing_step(LpIndex lp,
                                    const pb::CommitPoint& commit) const {
  return has_complete_segment(lp, commit) ||
         (should_log_tail(lp) && (!segments_.has_unsynced_segment(lp) ||
                                  find_replica(lp)->sealed_segment_count > 1));
}

// Logging the tail again lets the log be truncated. While a long backlog is
// committed, doing so for every segment would take quadratic time. But a tail
// also holds back the records of all other LPs, so it is logged once those
// outweigh the readings of all tails.
bool ReplicaStore::should_log_tail(LpIndex lp) const {
  const Replica* replica = find_replica(lp);
  return replica != nullptr && replica->sealed_segment_count > 0 &&
         !copies_.contains(lp) &&
         (replica->sealed_reading_count >= replica->tail.readings.size() ||
          (log_offset_ - replica->base_offset) / kSpanBytesPerReading >=
              2 * reading_count_);
}

void ReplicaStore::log_idle_tail() {
  constexpr std::size_t kMinRetainedBytes = 128 << 10;
  const Time idle_time =
      context_.get_running_time() - context_.get_settings().segment_duration();
  for (const LpIndex lp : known_lps_) {
    const std::optional<Replica>& replica = replicas_[lp];
    if (replica && replica->write_time < idle_time && !copies_.contains(lp) &&
        log_offset_ - replica->base_offset >=
            kMinRetainedBytes + 2 * kSpanBytesPerReading * reading_count_) {
      return log_tail(lp);
    }
  }
}

// A record that replaces or drops a tail leaves the segments that were sealed
// from it as the only copy.
bool ReplicaStore::depends_on_unsynced_segment(
    const pb::LogRecord& record) const {
  return std::ranges::any_of(record.entries(), [this](const auto& entry) {
    if (entry.has_page()) {
      return entry.page().has_state() &&
             segments_.has_unsynced_segment(entry.page().lp());
    }
    return entry.has_reset()
               ? !entry.reset().tail().empty() &&
                     segments_.has_unsynced_segment(entry.reset().lp())
               : entry.has_dropped_lp();
  });
}

void ReplicaStore::store_first_segment(Replica& replica) {
  TWINWARP_CHECK(replica.sealer.has_value());
  Segment& tail = replica.tail;
  const std::size_t initial_count = tail.readings.size();
  const pb::Span* const span = find_first_span(replica);
  auto [prefix, encoded, erased_chunks, resends] =
      replica.sealer->finish_sealing(tail, span);
  keep_recent_resends(resends, replica.sealed_resends);
  const SegmentId first = replica.id;
  if (span != nullptr) {
    replica.id = context_.get_layout().find_segment(first.lp, span->end_time());
    replica.sealed_reading_count += span->ByteSizeLong() / kSpanBytesPerReading;
    replica.spans.erase(replica.spans.begin());
  }
  if (!encoded.empty()) {
    segments_.store_span(first, replica.id.index, std::move(encoded),
                         std::move(prefix));
  }
  free_in_steps(std::move(erased_chunks));
  replica.sealer.reset();
  ++replica.id.index;
  TWINWARP_CHECK(tail.checkpoint.snapshot.time ==
                 context_.get_layout().get_begin_time(replica.id));
  const std::size_t sealed_count = initial_count - tail.readings.size();
  reading_count_ -= sealed_count;
  // An empty segment counts too, so that the log is always truncated in the
  // end.
  replica.sealed_reading_count += sealed_count + 1;
  ++replica.sealed_segment_count;
  migrate_checkpoint(replica);
}

// The changes and events that remain in the tail are uncommitted, and the
// installation that follows every switch erases them. The readings stay.
void ReplicaStore::migrate_checkpoint(Replica& replica) {
  Segment& tail = replica.tail;
  const SegmentLayout layout = context_.get_layout();
  const VersionIndex version = layout.get_version(replica.id);
  if (tail.version == version) return;
  TWINWARP_CHECK(tail.checkpoint.snapshot.time ==
                 layout.get_begin_time(replica.id));
  // The models are in memory, unless this tail has been outdated for minutes.
  const auto get_model = [&](VersionIndex index) {
    return context_.models.get_model(
        get_switch(context_.genesis, index).revision_id());
  };
  for (; tail.version < version; ++tail.version) {
    migrate_to_version(context_.genesis, tail.version + 1,
                       *get_model(tail.version), *get_model(tail.version + 1),
                       tail.checkpoint.snapshot);
  }
  // Commit waits for this on all LPs.
  compress_checkpoint(tail, kFastCompressionLevel);
  // No restart may repeat the migration for history that was computed from its
  // result.
  log_tail(replica.id.lp);
}

}  // namespace twinwarp
