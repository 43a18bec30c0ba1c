#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "history/block_builder.h"
#include "history/segment_store.h"

namespace twinwarp {

// Replaces runs of stored segments by blocks, one at a time and oldest first.
// Each node does so by itself, and no other depends on its result.
class Compactor {
 public:
  // A run ends once it has `source_bytes`, or with its file.
  Compactor(Storage& storage, SegmentStore& segments, std::size_t source_bytes)
      : storage_(storage), segments_(segments), source_bytes_(source_bytes) {}

  // Reads at most one run of `lps`. Does nothing while a block is in progress.
  void compact_next_run(const std::vector<LpIndex>& lps);

 private:
  // Returns whether it has read segments.
  bool start_run(LpIndex lp);
  void store_block(SegmentId first, const BuiltSpan& span);

  Storage& storage_;
  SegmentStore& segments_;
  const std::size_t source_bytes_;
  // In `lps`, of the LP that was visited last.
  std::size_t position_ = 0;
  // For each LP, the estimated end of the run that was incomplete last.
  std::map<LpIndex, SegmentIndex> expected_ends_;
  bool is_compacting_ = false;
  Lifetime lifetime_;
};

}  // namespace twinwarp
