#pragma once

#include <cstddef>
#include <vector>

#include "kernel/time_warp_engine.h"

namespace twinwarp {

// Arranges the workers of a run in a grid. A worker sends only to its peers,
// which differ from it in one coordinate, and a message reaches any worker in
// one hop for each dimension.
class WorkerGrid {
 public:
  // Chooses the extents with the least exchange cost. Each is at most
  // `max_extent`, or else a prime factor of `worker_count`.
  WorkerGrid(WorkerIndex worker_count, WorkerIndex max_extent);

  std::size_t get_dimension_count() const { return extents_.size(); }

  // Returns how long an exchange takes, in units of one message's CPU time.
  WorkerIndex get_exchange_cost() const;

  // Returns the workers that differ from `worker` only in `dimension`.
  std::vector<WorkerIndex> list_peers(WorkerIndex worker,
                                      std::size_t dimension) const;

  // Returns `worker` with the coordinate that `target` has in `dimension`.
  WorkerIndex replace_coordinate(WorkerIndex worker, WorkerIndex target,
                                 std::size_t dimension) const;

  // These describe a spanning tree of peers whose root is worker 0.
  std::vector<WorkerIndex> list_children(WorkerIndex worker) const;
  WorkerIndex find_parent(WorkerIndex worker) const;

 private:
  std::vector<WorkerIndex> extents_;
  std::vector<WorkerIndex> strides_;
};

// Returns whether the grid of `worker_count` workers keeps `max_extent`.
bool has_small_extents(WorkerIndex worker_count, WorkerIndex max_extent);

}  // namespace twinwarp
