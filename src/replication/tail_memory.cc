#include "replication/tail_memory.h"

#include <algorithm>
#include <utility>

#include "replication/disk_health.h"

namespace twinwarp {
namespace {

// A Reading and its share of the unused capacity of a ReadingSet.
constexpr std::size_t kBytesPerReading = 56;
// About 0.5 ms of work.
constexpr std::size_t kMaxChunksPerStep = 100;
constexpr std::size_t kMaxLpsPerStep = 4;
// About 8 MiB. A query of the whole plant decodes every chunk.
constexpr std::size_t kMaxCachedReadingCount = 160'000;
// The engine is about to read at least this much, so packing it gains nothing.
constexpr std::size_t kMinUncommittedBytes = 16 << 20;
// A chunk of changes or events takes about 200 bytes even when it is spilled.
constexpr std::size_t kMinPackedChunkBytes = 2 << 10;
// Packing ends the heap pressure before its cause ends, so it outlasts that.
constexpr Duration kPressureReleaseDelay = 3 * kSecond;

}  // namespace

void TailMemory::set_heap_pressure(bool has_pressure) {
  has_heap_pressure_ = has_pressure;
  if (has_pressure)
    pressure_end_time_ = context_.get_running_time() + kPressureReleaseDelay;
}

void TailMemory::limit_caches() {
  const std::size_t fill_count = ReadingChunk::get_cache_fill_count();
  if (fill_count - dropped_fill_count_ < kMaxCachedReadingCount) return;
  dropped_fill_count_ = fill_count;
  for (std::size_t index = 0; index < sizes_.size(); ++index) {
    if (Segment* tail = find_tail_(index)) tail->readings.drop_caches();
  }
}

std::size_t TailMemory::get_used_bytes(std::size_t reading_count) const {
  const std::size_t total_bytes = get_total_bytes(reading_count);
  return std::clamp(context_.memory_budget_bytes / 5 * 2,
                    total_bytes - total_size_.history_bytes, total_bytes);
}

std::size_t TailMemory::get_unpacked_bytes(std::size_t reading_count) const {
  return (reading_count -
          std::min(reading_count, total_size_.packed_reading_count)) *
         kBytesPerReading;
}

std::size_t TailMemory::get_total_bytes(std::size_t reading_count) const {
  return get_unpacked_bytes(reading_count) + total_size_.packed_bytes +
         total_size_.history_bytes;
}

Storage* TailMemory::find_spill_storage() const {
  return is_disk_nearly_full(context_.storage.get_space()) ? nullptr
                                                           : &context_.storage;
}

void TailMemory::pack_excess(
    std::size_t reading_count, Time commit_time,
    absl::FunctionRef<bool(std::size_t)> is_being_copied) {
  limit_caches();
  const std::size_t fifth_bytes = context_.memory_budget_bytes / 5;
  const bool has_recent_pressure =
      context_.get_running_time() < pressure_end_time_;
  // Spilling costs CPU time, so only the excess is spilled. Once most readings
  // are spilled in the end, a lower limit adds little to the cost.
  const std::size_t limit_bytes =
      has_recent_pressure || reading_count * kBytesPerReading > 6 * fifth_bytes
          ? fifth_bytes
          : 2 * fifth_bytes;
  const std::size_t estimated_bytes =
      get_total_bytes(reading_count) + get_unreported_bytes(reading_count);
  const bool is_large = estimated_bytes > limit_bytes;
  // Uncommitted readings stay unpacked until they have left no room in the
  // MemoryAccount. That slows every source but the one that commit waits for.
  // Its readings can fill the heap, so under heap pressure they are packed too.
  const bool packs_uncommitted =
      is_large && get_unpacked_bytes(reading_count) > kMinUncommittedBytes &&
      (has_recent_pressure || estimated_bytes > 4 * fifth_bytes);
  // A backlog unpacks the readings of all other sources in its interval.
  const bool is_packing_behind =
      get_unpacked_bytes(reading_count) > limit_bytes + fifth_bytes / 4;
  // Packing is cheap while the readings are in the cache, and so is the reuse
  // of their chunks. See journal/saturation.md.
  const bool packs_early = reading_count * kBytesPerReading > fifth_bytes;
  std::size_t chunk_allowance =
      is_large || packs_early
          ? kMaxChunksPerStep *
                (has_recent_pressure && is_packing_behind ? 8 : 1)
          : 0;
  Storage* const storage = is_large ? find_spill_storage() : nullptr;
  // Admission does not slow the changes down, so packing must keep up with
  // them.
  // They cost more than readings do, which are therefore spilled first.
  std::size_t weight_allowance =
      is_large && (storage == nullptr ||
                   estimated_bytes - total_size_.packed_bytes > limit_bytes)
          ? kFullChunkWeight *
                (total_size_.history_bytes > limit_bytes + fifth_bytes / 2 ? 8
                                                                           : 1)
          : 0;
  const std::size_t min_chunk_bytes =
      std::max(kMinPackedChunkBytes, context_.memory_budget_bytes >> 14);
  std::size_t visited_count = 0;
  for (std::size_t step = 0;
       step < sizes_.size() && visited_count < kMaxLpsPerStep; ++step) {
    TailSize size;
    if (Segment* const tail = find_tail_(next_index_)) {
      ++visited_count;
      const auto packed = tail->readings.pack_through(
          packs_uncommitted || (is_large && is_being_copied(next_index_))
              ? kMaxTime
              : commit_time,
          chunk_allowance, storage);
      tail->changes.pack_through(commit_time, min_chunk_bytes, weight_allowance,
                                 storage);
      tail->events.pack_through(commit_time, min_chunk_bytes, weight_allowance,
                                storage);
      size = {
          packed.reading_count, packed.byte_count,
          tail->changes.get_memory_bytes() + tail->events.get_memory_bytes()};
    }
    const auto previous = std::exchange(sizes_[next_index_], size);
    total_size_.packed_reading_count +=
        size.packed_reading_count - previous.packed_reading_count;
    total_size_.packed_bytes += size.packed_bytes - previous.packed_bytes;
    total_size_.history_bytes += size.history_bytes - previous.history_bytes;
    if ((is_large || packs_early) && chunk_allowance == 0) break;
    next_index_ = (next_index_ + 1) % sizes_.size();
  }
}

}  // namespace twinwarp
