#pragma once

#include <vector>

#include "flow/memory_account.h"
#include "replication/replica_store.h"

namespace twinwarp {

// Reports the memory of a node's tails. Admission cannot bound their committed
// part, which stays until its segment ends, so a large one is packed.
class TailMemory {
 public:
  TailMemory(LpIndex lp_count, ReplicaStore& replicas, MemoryAccount& memory)
      : replicas_(replicas), memory_(memory), saved_bytes_(lp_count) {}

  void tick();

 private:
  void limit_caches();

  ReplicaStore& replicas_;
  MemoryAccount& memory_;
  // What packing saved in each LP at its last visit, and their sum.
  std::vector<std::size_t> saved_bytes_;
  std::size_t total_saved_bytes_ = 0;
  std::size_t dropped_fill_count_ = 0;
  LpIndex next_lp_ = 0;
};

}  // namespace twinwarp
