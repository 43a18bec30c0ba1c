#include "kernel/execution_log.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"

namespace twinwarp {
namespace {

constexpr std::size_t kChunkSize = 8192;
constexpr std::size_t kLargeChunkSize = 65536;
constexpr std::size_t kMaxSpareChunkCount = 256;

absl::InlinedVector<UndoEntry*, 16> list_changes(ExecutionRecord& record) {
  absl::InlinedVector<UndoEntry*, 16> changes;
  for (std::size_t offset = 0; offset < record.change_size;) {
    auto* change = reinterpret_cast<UndoEntry*>(record.get_changes() + offset);
    changes.push_back(change);
    offset += UndoEntry::get_entry_size(
        change->offset == UndoEntry::kResizeOffset ? 0 : change->size);
  }
  return changes;
}

void exchange_versions(UndoEntry& change, StateBuffer& state) {
  if (change.offset == UndoEntry::kResizeOffset) {
    state.resize_bytes(std::exchange(change.size, state.get_size()));
    return;
  }
  char* saved = reinterpret_cast<char*>(&change + 1);
  char* current = state.get_data() + change.offset;
  std::size_t offset = 0;
  // std::swap_ranges would exchange one byte at a time.
  for (; offset + 8 <= change.size; offset += 8) {
    std::uint64_t word = 0;
    std::memcpy(&word, saved + offset, 8);
    std::memcpy(saved + offset, current + offset, 8);
    std::memcpy(current + offset, &word, 8);
  }
  std::swap_ranges(saved + offset, saved + change.size, current + offset);
}

}  // namespace

void undo_changes(ExecutionRecord& record, StateBuffer& state) {
  const auto changes = list_changes(record);
  for (std::size_t index = changes.size(); index-- > 0;) {
    exchange_versions(*changes[index], state);
  }
}

void redo_changes(ExecutionRecord& record, StateBuffer& state) {
  for (UndoEntry* change : list_changes(record)) {
    exchange_versions(*change, state);
  }
}

void ExecutionLog::save_size(const StateBuffer& state, std::size_t new_size) {
  if (new_size < state.get_size()) {
    save_bytes(state, new_size, state.get_size() - new_size);
  }
  new (extend_record(sizeof(UndoEntry))) UndoEntry{
      UndoEntry::kResizeOffset, static_cast<std::uint32_t>(state.get_size())};
}

void ExecutionLog::move_record_to_new_chunk(std::size_t extra_size) {
  const std::span<const char> partial_record(record_start_, cursor_);
  const std::size_t required_size =
      sizeof(ChunkHeader) + partial_record.size() + extra_size;
  retire_active_chunk();
  const std::size_t chunk_size = exceeds_cache_ ? kLargeChunkSize : kChunkSize;
  if (required_size <= chunk_size && !spare_chunks_.empty()) {
    active_ = std::move(spare_chunks_.back());
    spare_chunks_.pop_back();
  } else {
    active_.size = required_size <= chunk_size ? chunk_size : 2 * required_size;
    active_.bytes = std::make_unique_for_overwrite<char[]>(active_.size);
  }
  active_header_ = new (active_.bytes.get()) ChunkHeader{0};
  record_start_ = active_.bytes.get() + sizeof(ChunkHeader);
  cursor_ =
      std::copy(partial_record.begin(), partial_record.end(), record_start_);
  limit_ = active_.bytes.get() + active_.size;
}

void ExecutionLog::retire_active_chunk() {
  if (!active_.bytes) return;
  active_.max_time = std::exchange(active_max_time_, kMinTime);
  full_max_time_ = std::max(full_max_time_, active_.max_time);
  full_bytes_ += active_.size;
  full_chunks_.push_back(std::exchange(active_, {}));
  cursor_ = limit_ = nullptr;
}

template <typename Predicate>
void ExecutionLog::release_chunks_if(Predicate should_release) {
  for (Chunk& chunk : full_chunks_) {
    if (!should_release(chunk)) continue;
    full_bytes_ -= chunk.size;
    Chunk released = std::exchange(chunk, {});
    if (exceeds_cache_ ? released.size == kLargeChunkSize
                       : released.size == kChunkSize &&
                             spare_chunks_.size() < kMaxSpareChunkCount) {
      spare_chunks_.push_back(std::move(released));
    }
  }
  std::erase_if(full_chunks_, [](const Chunk& chunk) { return !chunk.bytes; });
}

std::uint64_t ExecutionLog::release_through(Time time) {
  if (active_max_time_ <= time) retire_active_chunk();
  std::uint64_t record_count = 0;
  release_chunks_if([&](const Chunk& chunk) {
    if (chunk.max_time > time) return false;
    record_count += chunk.get_live_count();
    return true;
  });
  return record_count;
}

void ExecutionLog::release_discarded_after(Time time) {
  retire_active_chunk();
  full_max_time_ = std::min(full_max_time_, time);
  release_chunks_if([&](Chunk& chunk) {
    chunk.max_time = std::min(chunk.max_time, time);
    return chunk.get_live_count() == 0;
  });
}

}  // namespace twinwarp
