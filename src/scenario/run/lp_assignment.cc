#include "scenario/run/lp_assignment.h"

namespace twinwarp {

LpAssignment::LpAssignment(const PartitionedModel& model)
    : object_lps_(std::make_shared<std::vector<LpIndex>>(model.object_lps)),
      lp_object_counts_(model.lp_count) {
  for (const LpIndex lp : model.object_lps) ++lp_object_counts_[lp];
}

std::vector<WorkerIndex> LpAssignment::assign_lps(
    WorkerIndex worker_count) const {
  const std::size_t lp_count = lp_object_counts_.size();
  std::vector<WorkerIndex> lp_workers(lp_count);
  std::size_t assigned_object_count = lp_object_counts_[0];
  WorkerIndex worker = 0;
  for (std::size_t lp = 1; lp < lp_count; ++lp) {
    const std::size_t middle =
        assigned_object_count + lp_object_counts_[lp] / 2;
    const bool is_worker_full =
        middle * worker_count >= object_lps_->size() * (worker + 1);
    const bool needs_remaining_lps = lp_count - lp < worker_count - worker;
    if ((is_worker_full || needs_remaining_lps) && worker + 1 < worker_count) {
      ++worker;
    }
    lp_workers[lp] = worker;
    assigned_object_count += lp_object_counts_[lp];
  }
  return lp_workers;
}

}  // namespace twinwarp
