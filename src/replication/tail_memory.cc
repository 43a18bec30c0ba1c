#include "replication/tail_memory.h"

#include <algorithm>
#include <utility>

#include "replication/disk_health.h"

namespace twinwarp {
namespace {

// A Reading and its share of the unused capacity of a ReadingSet.
constexpr std::size_t kBytesPerReading = 64;
// About 0.5 ms of work.
constexpr std::size_t kMaxChunksPerStep = 100;
constexpr std::size_t kMaxLpsPerStep = 4;
// About 8 MiB. A query of the whole plant decodes every chunk.
constexpr std::size_t kMaxCachedChunkCount = 1000;

}  // namespace

void TailMemory::limit_caches() {
  const std::size_t fill_count = ReadingChunk::get_cache_fill_count();
  if (fill_count - dropped_fill_count_ < kMaxCachedChunkCount) return;
  dropped_fill_count_ = fill_count;
  for (LpIndex lp = 0; lp < packed_sizes_.size(); ++lp) {
    if (ReadingSet* readings = find_readings_(lp)) readings->drop_caches();
  }
}

std::size_t TailMemory::get_used_bytes(std::size_t reading_count) const {
  return (reading_count - std::min(reading_count, total_size_.reading_count)) *
             kBytesPerReading +
         total_size_.byte_count;
}

void TailMemory::pack_excess(std::size_t reading_count, Time commit_time) {
  limit_caches();
  // Packing and spilling cost CPU time, so each applies only to the excess.
  const std::size_t budget_bytes = context_.memory_budget_bytes;
  const bool is_large = get_used_bytes(reading_count) > budget_bytes / 3;
  if (!is_large && total_size_.reading_count == 0) return;
  const bool spills = total_size_.byte_count > budget_bytes / 6 &&
                      !is_disk_nearly_full(context_.storage.get_space());
  std::size_t chunk_allowance = is_large ? kMaxChunksPerStep : 0;
  std::size_t visited_count = 0;
  for (std::size_t step = 0;
       step < packed_sizes_.size() && visited_count < kMaxLpsPerStep; ++step) {
    ReadingSet::PackedSize size;
    if (ReadingSet* const readings = find_readings_(next_lp_)) {
      ++visited_count;
      size = readings->pack_through(commit_time, chunk_allowance,
                                    spills ? &context_.storage : nullptr);
    }
    const auto previous = std::exchange(packed_sizes_[next_lp_], size);
    total_size_.reading_count += size.reading_count - previous.reading_count;
    total_size_.byte_count += size.byte_count - previous.byte_count;
    if (is_large && chunk_allowance == 0) break;
    next_lp_ = (next_lp_ + 1) % packed_sizes_.size();
  }
}

}  // namespace twinwarp
