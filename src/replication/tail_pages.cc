#include "replication/tail_pages.h"

#include <algorithm>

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

}  // namespace

PageLimits::PageLimits(std::size_t memory_budget_bytes)
    : reading_count(
          std::clamp<std::size_t>(memory_budget_bytes >> 13, 128, 8192)),
      transfer_count(std::clamp<std::size_t>(
          (memory_budget_bytes >> 11) / reading_count, 4, 32)) {}

std::uint64_t summarize_readings(const ReadingSet& tail, Time time,
                                 ReadingRuns& runs) {
  ReadingRange readings = get_readings_after(tail, time);
  std::size_t remaining_count = tail.size() - tail.count_before(readings.first);
  const std::size_t length =
      std::max(kMinRunLength, remaining_count / kMaxRunCount);
  std::uint64_t digest = 0;
  for (; remaining_count >= length; remaining_count -= length) {
    const auto end = readings.first.skip_readings(length, readings.last);
    pb::ReadingRun& run = *runs.Add();
    *run.mutable_first_key() = pack_key(*readings.first);
    run.set_length(length);
    run.set_digest(hash_readings({readings.first, end}));
    digest += run.digest();
    readings.first = end;
  }
  return digest + hash_readings(readings);
}

void read_history_page(const Segment& tail, const pb::TailRequest& request,
                       pb::TailReply& page) {
  Segment history{.version = tail.version};
  if (!request.has_history_cursor()) {
    history.checkpoint = tail.checkpoint;
    history.packed_history = tail.packed_history;
  }
  std::size_t byte_allowance =
      kPageBytesPerReading * request.max_reading_count();
  pb::HistoryCursor cursor = request.history_cursor();
  cursor.set_change_index(copy_chunks(tail.changes, cursor.change_index(),
                                      byte_allowance, history.changes));
  cursor.set_event_index(copy_chunks(tail.events, cursor.event_index(),
                                     byte_allowance, history.events));
  page.set_history(encode_segment(history, request.target().previous().time()));
  if (cursor.change_index() < tail.changes.get_chunks().size() ||
      cursor.event_index() < tail.events.get_chunks().size()) {
    *page.mutable_next_history_cursor() = cursor;
    *page.mutable_next_key() = request.first_key();
  }
}

void read_page(const ReadingSet& readings, const pb::TailRequest& request,
               pb::TailReply& page) {
  auto reading = readings.lower_bound(unpack_key(request.first_key()));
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
      if (hash_readings({reading, end}) == run->digest()) reading = end;
    }
    ++run;
  }
  if (reading != readings.end()) *page.mutable_next_key() = pack_key(*reading);
}

}  // namespace twinwarp
