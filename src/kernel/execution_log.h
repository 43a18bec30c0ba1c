#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "kernel/state_buffer.h"
#include "kernel/transmission.h"

namespace twinwarp {

struct ExecutionRecord;

// For prefetching.
inline constexpr std::size_t kTypicalRecordSize = 7 * kCacheLineSize;

// Points to an object's record. `record` dangles once `time` is committed, so
// `time` is always tested first.
struct RecordLink {
  // Returns whether the record's event has a greater key than `event`, which
  // must be uncommitted.
  bool is_after(const Event& event) const;

  Time time = kMinTime;
  ExecutionRecord* record = nullptr;
};

// Everything needed to undo one execution. Followed in memory by `change_size`
// bytes of UndoEntry entries, and then by the outputs.
struct ExecutionRecord {
  char* get_changes() { return reinterpret_cast<char*>(this + 1); }
  std::span<Transmission> get_outputs() {
    return {reinterpret_cast<Transmission*>(get_changes() + change_size),
            output_count};
  }

  Transmission event;
  // The object's preceding execution in key order.
  RecordLink previous;
  std::uint32_t change_size;
  std::uint32_t output_count;
  // The number of events that the object has sent at this instant so far.
  std::uint32_t send_count;
  // The distance in bytes from the start of the chunk.
  std::uint32_t chunk_offset;
};

inline bool RecordLink::is_after(const Event& event) const {
  return time > event.time ||
         (time == event.time && record->event.get_key() > event.get_key());
}

// A write to a state, followed in memory by the other version of the `size`
// bytes at `offset`; or a resize, with the other size in `size`.
struct UndoEntry {
  static constexpr std::uint32_t kResizeOffset = ~std::uint32_t{0};

  static constexpr std::size_t get_entry_size(std::size_t byte_count) {
    return sizeof(UndoEntry) + (byte_count + 7) / 8 * 8;
  }

  std::uint32_t offset;
  std::uint32_t size;
};

// Both exchange the bytes of `state` with those saved in `record`, so each is
// the inverse of the other and neither runs model code.
void undo_changes(ExecutionRecord& record, StateBuffer& state);
void redo_changes(ExecutionRecord& record, StateBuffer& state);

// The records of one worker, appended in execution order to chunks. Fossil
// collection frees whole chunks and visits no record.
class ExecutionLog {
 public:
  // A log that `exceeds_cache` has large chunks, prefetches them, and reuses
  // all of them until it is destroyed.
  explicit ExecutionLog(bool exceeds_cache) : exceeds_cache_(exceeds_cache) {}

  // Starts a record. It may move until finish_record returns its address.
  void start_record(const Transmission& event, RecordLink previous) {
    record_start_ = cursor_;
    if (exceeds_cache_ && limit_ - cursor_ > kPrefetchDistance)
      prefetch_bytes<kTypicalRecordSize>(cursor_ + kPrefetchDistance);
    auto* record = reinterpret_cast<ExecutionRecord*>(
        extend_record(sizeof(ExecutionRecord)));
    record->event = event;
    record->previous = previous;
  }

  // Saves the `size` bytes at `offset` of `state`, before they are overwritten.
  void save_bytes(const StateBuffer& state, std::size_t offset,
                  std::size_t size) {
    char* entry = extend_record(UndoEntry::get_entry_size(size));
    new (entry) UndoEntry{static_cast<std::uint32_t>(offset),
                          static_cast<std::uint32_t>(size)};
    std::memcpy(entry + sizeof(UndoEntry), state.get_data() + offset, size);
  }

  // Saves what resizing `state` to `new_size` would lose.
  void save_size(const StateBuffer& state, std::size_t new_size);

  // The caller fills in the outputs.
  ExecutionRecord& finish_record(std::size_t output_count,
                                 std::uint32_t send_count) {
    const std::size_t change_size =
        cursor_ - record_start_ - sizeof(ExecutionRecord);
    extend_record(output_count * sizeof(Transmission));
    auto& record = *reinterpret_cast<ExecutionRecord*>(record_start_);
    record.change_size = static_cast<std::uint32_t>(change_size);
    record.output_count = static_cast<std::uint32_t>(output_count);
    record.send_count = send_count;
    record.chunk_offset = static_cast<std::uint32_t>(
        record_start_ - reinterpret_cast<char*>(active_header_));
    ++active_header_->live_count;
    active_max_time_ = std::max(active_max_time_, record.event.time);
    return record;
  }

  // Marks a record as rolled back.
  static void discard_record(ExecutionRecord& record) {
    char* chunk = reinterpret_cast<char*>(&record) - record.chunk_offset;
    --reinterpret_cast<ChunkHeader*>(chunk)->live_count;
  }

  // Frees the chunks with no record after `time`. Returns the number of their
  // records that were not discarded.
  std::uint64_t release_through(Time time);

  // Frees the chunks that hold only discarded records. Requires: every record
  // after `time` is discarded.
  void release_discarded_after(Time time);

  // An upper bound on the times of the records that are not discarded.
  Time get_max_time() const {
    return std::max(full_max_time_, active_max_time_);
  }

  std::size_t get_memory_bytes() const { return full_bytes_ + active_.size; }

 private:
  static constexpr std::ptrdiff_t kPrefetchDistance = 1024;

  struct ChunkHeader {
    std::uint64_t live_count;
  };

  struct Chunk {
    std::uint64_t get_live_count() const {
      return reinterpret_cast<const ChunkHeader*>(bytes.get())->live_count;
    }

    std::unique_ptr<char[]> bytes;
    std::size_t size = 0;
    Time max_time = kMinTime;
  };

  char* extend_record(std::size_t size) {
    if (size > static_cast<std::size_t>(limit_ - cursor_)) [[unlikely]] {
      move_record_to_new_chunk(size);
    }
    return std::exchange(cursor_, cursor_ + size);
  }

  void move_record_to_new_chunk(std::size_t extra_size);
  void retire_active_chunk();
  template <typename Predicate>
  void release_chunks_if(Predicate should_release);

  const bool exceeds_cache_;
  char* record_start_ = nullptr;
  char* cursor_ = nullptr;
  char* limit_ = nullptr;
  ChunkHeader* active_header_ = nullptr;
  Time active_max_time_ = kMinTime;
  Chunk active_;
  std::vector<Chunk> full_chunks_;
  std::size_t full_bytes_ = 0;
  Time full_max_time_ = kMinTime;
  std::vector<Chunk> spare_chunks_;
};

}  // namespace twinwarp
