#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/node_context.h"
#include "history/segment.h"

namespace twinwarp {

// Bounds the memory of a node's tails. Admission cannot bound their committed
// part, which stays until its segment ends, so a large one is packed and
// spilled to disk. See journal/tail-memory.md.
class TailMemory {
 public:
  // `find_tail` takes an index below the tail count, and may return null.
  TailMemory(const NodeContext& context,
             std::function<Segment*(std::size_t)> find_tail)
      : context_(context), find_tail_(std::move(find_tail)) {}

  // Requires: `count` is at least the previous one.
  void set_tail_count(std::size_t count) { sizes_.resize(count); }

  // Does one short step. The tails have `reading_count` readings. A tail that
  // is being copied to this node gets no live readings, so all may be packed.
  void pack_excess(std::size_t reading_count, Time commit_time,
                   absl::FunctionRef<bool(std::size_t)> is_being_copied);
  // Returns null if the disk lacks the space.
  Storage* find_spill_storage() const;
  // Changes and events count up to the tails' share of the budget, above which
  // they are spilled. If that fails, refusals would only delay the commit that
  // frees them.
  std::size_t get_used_bytes(std::size_t reading_count) const;

  void set_heap_pressure(bool has_pressure);
  // Under MemoryAccount::has_heap_pressure, unpacked readings are assumed to
  // take their size again, so they are packed and slow their sources sooner.
  std::size_t get_unreported_bytes(std::size_t reading_count) const {
    return has_heap_pressure_ ? get_unpacked_bytes(reading_count) : 0;
  }

 private:
  struct TailSize {
    std::size_t packed_reading_count = 0;
    std::size_t packed_bytes = 0;
    // Of the changes and the events.
    std::size_t history_bytes = 0;
  };

  void limit_caches();
  std::size_t get_unpacked_bytes(std::size_t reading_count) const;
  std::size_t get_total_bytes(std::size_t reading_count) const;

  const NodeContext& context_;
  const std::function<Segment*(std::size_t)> find_tail_;
  // Of each tail at its last visit, and their sum.
  std::vector<TailSize> sizes_;
  TailSize total_size_;
  bool has_heap_pressure_ = false;
  // The running time until which packing assumes heap pressure.
  Time pressure_end_time_ = kMinTime;
  std::size_t dropped_fill_count_ = 0;
  std::size_t next_index_ = 0;
};

}  // namespace twinwarp
