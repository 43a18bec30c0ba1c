#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "cluster/node_context.h"
#include "history/reading_set.h"

namespace twinwarp {

// Bounds the memory of a node's tails. Admission cannot bound their committed
// part, which stays until its segment ends, so a large one is packed, and a
// larger one spilled to disk. See journal/tail-memory.md.
class TailMemory {
 public:
  // `find_readings` returns null for an LP without a replica.
  TailMemory(const NodeContext& context,
             std::function<ReadingSet*(LpIndex)> find_readings)
      : context_(context),
        find_readings_(std::move(find_readings)),
        packed_sizes_(context.model.lp_count) {}

  // Takes about 0.5 ms at most. The tails have `reading_count` readings.
  void pack_excess(std::size_t reading_count, Time commit_time);
  std::size_t get_used_bytes(std::size_t reading_count) const;

 private:
  void limit_caches();

  const NodeContext& context_;
  const std::function<ReadingSet*(LpIndex)> find_readings_;
  // Of each LP at its last visit, and their sum.
  std::vector<ReadingSet::PackedSize> packed_sizes_;
  ReadingSet::PackedSize total_size_;
  std::size_t dropped_fill_count_ = 0;
  LpIndex next_lp_ = 0;
};

}  // namespace twinwarp
