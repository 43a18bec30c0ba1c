#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "kernel/time_warp_engine.h"
#include "model/partitioned_model.h"

namespace twinwarp {

// Assigns consecutive LPs to each worker, with about equal object counts.
class LpAssignment {
 public:
  explicit LpAssignment(const PartitionedModel& model);

  // Returns the worker of each LP; every worker has at least one.
  // Requires: 1 <= worker_count <= the number of LPs.
  std::vector<WorkerIndex> assign_lps(WorkerIndex worker_count) const;

  const std::shared_ptr<const std::vector<LpIndex>>& share_object_lps() const {
    return object_lps_;
  }

 private:
  std::shared_ptr<const std::vector<LpIndex>> object_lps_;
  std::vector<std::size_t> lp_object_counts_;
};

}  // namespace twinwarp
