#include "ingest/tail_memory.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

// A Reading and its share of the unused capacity of a ReadingSet.
constexpr std::size_t kBytesPerReading = 64;
// About 0.5 ms of work.
constexpr std::size_t kMaxChunksPerTick = 100;
constexpr std::size_t kMaxLpsPerTick = 4;
// About 8 MiB. A query of the whole plant decodes every chunk.
constexpr std::size_t kMaxCachedChunkCount = 1000;

}  // namespace

void TailMemory::limit_caches() {
  const std::size_t fill_count = ReadingChunk::get_cache_fill_count();
  if (fill_count - dropped_fill_count_ < kMaxCachedChunkCount) return;
  dropped_fill_count_ = fill_count;
  for (LpIndex lp = 0; lp < saved_bytes_.size(); ++lp) {
    if (ReadingSet* readings = replicas_.find_tail_readings(lp))
      readings->drop_caches();
  }
}

void TailMemory::tick() {
  limit_caches();
  const std::size_t unpacked_bytes =
      replicas_.get_reading_count() * kBytesPerReading;
  // Packing costs CPU time, so only the excess is packed.
  const bool is_large =
      unpacked_bytes > total_saved_bytes_ + memory_.get_budget_bytes() / 3;
  std::size_t chunk_allowance = is_large ? kMaxChunksPerTick : 0;
  std::size_t visited_count = 0;
  for (std::size_t step = 0;
       (is_large || total_saved_bytes_ > 0) && step < saved_bytes_.size() &&
       visited_count < kMaxLpsPerTick;
       ++step) {
    ReadingSet* const readings = replicas_.find_tail_readings(next_lp_);
    visited_count += readings == nullptr ? 0 : 1;
    const auto [reading_count, byte_count] =
        readings == nullptr ? ReadingSet::PackedSize()
                            : readings->pack_through(
                                  replicas_.get_commit_time(), chunk_allowance);
    const std::size_t saved_bytes =
        std::max(reading_count * kBytesPerReading, byte_count) - byte_count;
    total_saved_bytes_ += saved_bytes;
    total_saved_bytes_ -= std::exchange(saved_bytes_[next_lp_], saved_bytes);
    if (is_large && chunk_allowance == 0) break;
    next_lp_ = (next_lp_ + 1) % saved_bytes_.size();
  }
  memory_.set_usage(
      MemoryConsumer::kTails,
      unpacked_bytes - std::min(unpacked_bytes, total_saved_bytes_));
}

}  // namespace twinwarp
