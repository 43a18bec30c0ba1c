#include "scenario/run/worker_grid.h"

#include <algorithm>
#include <iterator>

namespace twinwarp {
namespace {

// The latency of a phase, in units of one message's CPU time.
constexpr WorkerIndex kPhaseCost = 4;

WorkerIndex sum_phase_costs(const std::vector<WorkerIndex>& extents) {
  WorkerIndex cost = 0;
  for (const WorkerIndex extent : extents) cost += kPhaseCost + extent - 1;
  return cost;
}

// The extents increase.
std::vector<WorkerIndex> list_extents(WorkerIndex worker_count,
                                      WorkerIndex max_extent) {
  if (worker_count == 1) return {};
  std::vector<WorkerIndex> best = {worker_count};
  for (WorkerIndex extent = 2; extent * extent <= worker_count; ++extent) {
    if (worker_count % extent != 0) continue;
    std::vector<WorkerIndex> extents = list_extents(extent, max_extent);
    std::ranges::copy(list_extents(worker_count / extent, max_extent),
                      std::back_inserter(extents));
    std::ranges::sort(extents);
    if (best.back() > std::max(max_extent, extents.back()) ||
        sum_phase_costs(extents) < sum_phase_costs(best)) {
      best = std::move(extents);
    }
  }
  return best;
}

}  // namespace

WorkerGrid::WorkerGrid(WorkerIndex worker_count, WorkerIndex max_extent)
    : extents_(list_extents(worker_count, max_extent)) {
  WorkerIndex stride = 1;
  for (const WorkerIndex extent : extents_) {
    strides_.push_back(stride);
    stride *= extent;
  }
}

WorkerIndex WorkerGrid::get_exchange_cost() const {
  return sum_phase_costs(extents_);
}

std::vector<WorkerIndex> WorkerGrid::list_peers(WorkerIndex worker,
                                                std::size_t dimension) const {
  std::vector<WorkerIndex> peers;
  for (WorkerIndex coordinate = 0; coordinate < extents_[dimension];
       ++coordinate) {
    const WorkerIndex peer =
        replace_coordinate(worker, coordinate * strides_[dimension], dimension);
    if (peer != worker) peers.push_back(peer);
  }
  return peers;
}

WorkerIndex WorkerGrid::replace_coordinate(WorkerIndex worker,
                                           WorkerIndex target,
                                           std::size_t dimension) const {
  const auto get_offset = [&](WorkerIndex index) {
    return index / strides_[dimension] % extents_[dimension] *
           strides_[dimension];
  };
  return worker - get_offset(worker) + get_offset(target);
}

std::vector<WorkerIndex> WorkerGrid::list_children(WorkerIndex worker) const {
  std::vector<WorkerIndex> children;
  for (std::size_t dimension = 0;
       dimension < extents_.size() &&
       replace_coordinate(worker, 0, dimension) == worker;
       ++dimension) {
    const std::vector<WorkerIndex> peers = list_peers(worker, dimension);
    children.insert(children.begin(), peers.begin(), peers.end());
  }
  return children;
}

WorkerIndex WorkerGrid::find_parent(WorkerIndex worker) const {
  std::size_t dimension = 0;
  while (replace_coordinate(worker, 0, dimension) == worker) ++dimension;
  return replace_coordinate(worker, 0, dimension);
}

bool has_small_extents(WorkerIndex worker_count, WorkerIndex max_extent) {
  return worker_count == 1 ||
         list_extents(worker_count, max_extent).back() <= max_extent;
}

}  // namespace twinwarp
