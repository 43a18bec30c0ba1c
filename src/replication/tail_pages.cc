#include "replication/tail_pages.h"

#include <algorithm>
#include <utility>

#include "history/codec.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMinRunLength = 128;
constexpr std::size_t kMaxRunCount = 64;
// Converts TailRequest.max_reading_count to the size of a page of history.
constexpr std::size_t kPageBytesPerReading = 32;

pb::ReadingKey pack_key(const Reading& reading) {
  pb::ReadingKey key;
  key.set_time(reading.time);
  key.set_sensor(reading.sensor);
  key.set_sequence(reading.sequence);
  return key;
}

Reading unpack_key(const pb::ReadingKey& key) {
  return {key.time(), key.sensor(), key.sequence()};
}

// Copies the chunks from `index` on until `byte_allowance` is used up, and
// returns the next index.
template <typename Entry>
std::size_t copy_chunks(const EntryLog<Entry>& source, std::size_t index,
                        std::size_t& byte_allowance, EntryLog<Entry>& target) {
  for (; index < source.get_chunks().size() && byte_allowance > 0; ++index) {
    const EntryChunk<Entry>& chunk = source.get_chunks()[index];
    byte_allowance -= std::min(byte_allowance, chunk.get_content_bytes());
    target.append_chunk(chunk);
  }
  return index;
}

template <typename Entry>
EntryLog<Entry> copy_entries_after(const EntryLog<Entry>& source, Time time) {
  EntryLog<Entry> copy;
  for (const EntryChunk<Entry>& chunk : source.get_chunks()) {
    if (chunk.get_summary().max_time > time) copy.append_chunk(chunk);
  }
  copy.erase_through(time);
  return copy;
}

}  // namespace

PageLimits::PageLimits(std::size_t memory_budget_bytes)
    : reading_count(
          std::clamp<std::size_t>(memory_budget_bytes >> 13, 128, 8192)),
      transfer_count(std::clamp<std::size_t>(
          (memory_budget_bytes >> 11) / reading_count, 4, 32)) {}

ReadingRuns summarize_readings(const ReadingSet& tail, Time time) {
  ReadingRange readings = get_readings_after(tail, time);
  std::size_t remaining_count = tail.size() - tail.count_before(readings.first);
  const std::size_t length =
      std::max(kMinRunLength, remaining_count / kMaxRunCount);
  ReadingRuns runs;
  for (; remaining_count >= length; remaining_count -= length) {
    const auto end = readings.first.skip_readings(length, readings.last);
    pb::ReadingRun& run = *runs.Add();
    *run.mutable_first_key() = pack_key(*readings.first);
    run.set_length(length);
    run.set_digest(hash_readings({readings.first, end}));
    readings.first = end;
  }
  return runs;
}

TailSnapshot::TailSnapshot(const Segment& tail, std::vector<pb::Span> spans,
                           pb::Reset state, const pb::TailRequest& request)
    : tail_{.version = tail.version},
      spans_(std::move(spans)),
      state_(std::move(state)) {
  const pb::TailBase& base = request.base();
  // The history of a bulk step cannot be cut at an arbitrary time.
  if (request.has_base() && base.version() == tail.version &&
      base.end_time() >= tail.checkpoint.snapshot.time && spans_.empty() &&
      tail.packed_history.empty()) {
    base_time_ = base.end_time();
  } else {
    tail_.checkpoint = tail.checkpoint;
    tail_.packed_history = tail.packed_history;
  }
  const Time time = base_time_.value_or(kMinTime);
  tail_.changes = copy_entries_after(tail.changes, time);
  tail_.events = copy_entries_after(tail.events, time);
  tail_.readings.append_shared(tail.readings,
                               find_reading_after(tail.readings, time),
                               tail.readings.end());
}

pb::TailReply TailSnapshot::read_page(const pb::TailRequest& request) const {
  pb::TailReply reply;
  pb::TailPage& page = *reply.mutable_page();
  page.set_lp(request.lp());
  pb::TailCursor cursor = request.cursor();
  if (read_history(request, cursor, page) &&
      read_readings(request, cursor, page)) {
    *page.mutable_state() = state_;
  } else {
    *reply.mutable_next_cursor() = std::move(cursor);
  }
  return reply;
}

bool TailSnapshot::read_history(const pb::TailRequest& request,
                                pb::TailCursor& cursor,
                                pb::TailPage& page) const {
  Segment history{.version = tail_.version};
  if (!request.has_cursor() && base_time_) {
    page.set_base_time(*base_time_);
  } else if (!request.has_cursor()) {
    page.set_checkpoint_time(tail_.checkpoint.snapshot.time);
    history.checkpoint = tail_.checkpoint;
    history.packed_history = tail_.packed_history;
  }
  std::size_t byte_allowance =
      kPageBytesPerReading * request.max_reading_count();
  cursor.set_change_index(copy_chunks(tail_.changes, cursor.change_index(),
                                      byte_allowance, history.changes));
  cursor.set_event_index(copy_chunks(tail_.events, cursor.event_index(),
                                     byte_allowance, history.events));
  if (page.has_checkpoint_time() || !history.changes.empty() ||
      !history.events.empty()) {
    page.set_history(encode_segment(history, kMaxTime));
  }
  while (cursor.span_index() < spans_.size() && byte_allowance > 0) {
    const pb::Span& span = *page.add_spans() = spans_[cursor.span_index()];
    byte_allowance -= std::min(byte_allowance, span.ByteSizeLong());
    cursor.set_span_index(cursor.span_index() + 1);
  }
  return byte_allowance > 0;
}

bool TailSnapshot::read_readings(const pb::TailRequest& request,
                                 pb::TailCursor& cursor,
                                 pb::TailPage& page) const {
  const ReadingSet& readings = tail_.readings;
  auto reading = cursor.has_reading_key()
                     ? readings.lower_bound(unpack_key(cursor.reading_key()))
                     : readings.begin();
  auto run = request.known_runs().begin();
  std::uint32_t count = 0;
  while (reading != readings.end() && count < request.max_reading_count()) {
    if (run == request.known_runs().end() ||
        ReadingOrder()(*reading, unpack_key(run->first_key()))) {
      append_reading(*reading++, *page.mutable_readings());
      ++count;
      continue;
    }
    if (!ReadingOrder()(unpack_key(run->first_key()), *reading)) {
      const auto end = reading.skip_readings(run->length(), readings.end());
      if (hash_readings({reading, end}) == run->digest()) {
        *page.add_kept_runs() = *run;
        reading = end;
      }
    }
    ++run;
  }
  const bool is_complete = reading == readings.end();
  if (!is_complete) *cursor.mutable_reading_key() = pack_key(*reading);
  readings.drop_caches();
  return is_complete;
}

bool append_page_readings(const pb::TailPage& page,
                          const ReadingSet& old_readings,
                          ReadingSet& readings) {
  const std::vector<Reading> sent = unpack_readings(page.readings());
  auto next = sent.begin();
  for (const pb::ReadingRun& run : page.kept_runs()) {
    const Reading key = unpack_key(run.first_key());
    for (; next != sent.end() && ReadingOrder()(*next, key); ++next)
      readings.insert(*next);
    const auto first = old_readings.lower_bound(key);
    const auto last = first.skip_readings(run.length(), old_readings.end());
    if (hash_readings({first, last}) != run.digest()) return false;
    readings.append_shared(old_readings, first, last);
  }
  readings.insert(next, sent.end());
  return true;
}

}  // namespace twinwarp
