// The part of ReplicaStore that replaces a tail by a copy of another member's.

#include <algorithm>
#include <utility>

#include "history/codec.h"
#include "replication/replica_store.h"
#include "replication/tail_pages.h"

namespace twinwarp {

std::uint64_t ReplicaStore::begin_copy(LpIndex lp) {
  cancel_copy(lp);
  add_known_lp(lp);
  copies_[lp];
  if (std::optional<Replica>& replica = replicas_[lp]) {
    replica->role = LogRole::kNone;
    replica->sealer.reset();
  }
  return ++reset_count_;
}

void ReplicaStore::cancel_copy(LpIndex lp) {
  if (const auto copy = copies_.extract(lp))
    reading_count_ -= copy.mapped().tail.readings.size();
}

bool ReplicaStore::add_page(pb::TailPage page) {
  if (!apply_page(page)) return false;
  // Pages can arrive faster than the ticks pack them.
  if (!page.has_state()) limit_memory();
  *record_.add_entries()->mutable_page() = std::move(page);
  return true;
}

// During replay, the first page or the old tail may have been truncated.
bool ReplicaStore::apply_page(const pb::TailPage& page) {
  const LpIndex lp = page.lp();
  if (!copies_.contains(lp)) return false;
  TailCopy& copy = copies_.at(lp);
  // The checksums of the log and the network protect the page.
  Segment history = page.history().empty()
                        ? Segment()
                        : decode_segment(page.history()).value();
  if (std::exchange(copy.has_pages, true)) {
    copy.tail.changes.append_log(std::move(history.changes));
    copy.tail.events.append_log(std::move(history.events));
  } else {
    copy.tail = std::move(history);
    if (page.has_base_time()) copy.base_time = page.base_time();
    copy.base_sequence = sequence_;
    copy.base_offset = log_offset_;
  }
  std::ranges::copy(page.spans(), std::back_inserter(copy.spans));
  copy.has_kept_runs |= !page.kept_runs().empty();
  const std::optional<Replica>& replica = replicas_[lp];
  const ReadingSet no_readings;
  reading_count_ -= copy.tail.readings.size();
  const bool has_runs = append_page_readings(
      page, replica ? replica->tail.readings : no_readings, copy.tail.readings);
  reading_count_ += copy.tail.readings.size();
  if (!has_runs || (copy.base_time && !replica)) {
    cancel_copy(lp);
    return false;
  }
  for (const Reading& reading : unpack_readings(page.readings())) {
    if (reading.sensor >= context_.model.sensor_lps.size())
      index_rate_change(reading);
  }
  if (page.has_state()) finish_copy(page.state());
  return true;
}

void ReplicaStore::finish_copy(const pb::Reset& state) {
  const LpIndex lp = state.lp();
  TailCopy copy = std::move(copies_.extract(lp).mapped());
  reading_count_ -= copy.tail.readings.size();
  std::optional<Replica> old = erase_replica(lp);
  ReadingSet old_readings;
  if (old) old_readings = std::exchange(old->tail.readings, {});
  std::optional<Replica>& replica = replicas_[lp];
  if (const std::optional<Time> base_time = copy.base_time) {
    replica = std::move(old);
    // Only a replay has spans here, which had been sealed or were erased.
    std::erase_if(replica->spans, [&](const pb::Span& span) {
      return span.end_time() > *base_time;
    });
    Segment& tail = replica->tail;
    unpack_remainder(tail);
    erase_batches(tail, [&](Time time) { return time > *base_time; });
    tail.changes.append_log(std::move(copy.tail.changes));
    tail.events.append_log(std::move(copy.tail.events));
    tail.readings.append_shared(old_readings, old_readings.begin(),
                                find_reading_after(old_readings, *base_time));
    const ReadingSet& later = copy.tail.readings;
    tail.readings.append_shared(later, later.begin(), later.end());
  } else {
    replica = {.tail = std::move(copy.tail),
               .spans = std::move(copy.spans),
               .base_sequence =
                   copy.has_kept_runs ? old->base_sequence : copy.base_sequence,
               .base_offset =
                   copy.has_kept_runs ? old->base_offset : copy.base_offset};
    assign_missing_id(lp);
  }
  free_in_steps(old_readings.erase_prefix(old_readings.end()));
  reading_count_ += replica->tail.readings.size();
  replica->has_log_gap = false;
  apply_state(state);
}

}  // namespace twinwarp
