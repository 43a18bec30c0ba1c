#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "history/segment.h"
#include "plant/definition.h"
#include "scenario/distributed_worker.h"

namespace twinwarp {

// Divides the plant among the workers of a run.
class RunPartitioner {
 public:
  explicit RunPartitioner(const plant::PlantDefinition& definition);

  // Returns the worker of each LP. Each worker has one or more consecutive LPs,
  // with about equal object counts.
  // Requires: 1 <= worker_count <= the number of LPs.
  std::vector<WorkerIndex> assign_lps(WorkerIndex worker_count) const;

  // Returns the plan of worker `self`, without its times.
  DistributedRunPlan plan_run(WorkerIndex worker_count, WorkerIndex self) const;

  const std::shared_ptr<const std::vector<LpIndex>>& share_object_lps() const {
    return object_lps_;
  }

 private:
  void add_coupling(ObjectIndex first, ObjectIndex second, Duration delay);

  std::shared_ptr<const std::vector<LpIndex>> object_lps_;
  std::vector<std::size_t> lp_object_counts_;
  // The least delay of the events between two LPs.
  std::map<std::pair<LpIndex, LpIndex>, Duration> lp_delays_;
};

}  // namespace twinwarp
