#include "scenario/run_partitioner.h"

#include <algorithm>
#include <set>

#include "scenario/plant_worker.h"

namespace twinwarp {
namespace {

// The values are from journal/distributed-what-if.md.
constexpr Duration kMinLead = 30 * kSecond;
constexpr Duration kMaxLead = 10 * kMinute;
constexpr std::size_t kSliceEventCount = 40'000;
constexpr std::size_t kWaveEventCount = 20'000;

}  // namespace

RunPartitioner::RunPartitioner(const plant::PlantDefinition& definition)
    : object_lps_(
          std::make_shared<std::vector<LpIndex>>(definition.list_object_lps())),
      lp_object_counts_(definition.lp_count) {
  for (ObjectIndex index = 0; index < definition.objects.size(); ++index) {
    const plant::ObjectDefinition& object = definition.objects[index];
    ++lp_object_counts_[object.lp];
    for (const plant::Link& link : object.outputs) {
      add_coupling(index, link.peer, link.delay);
    }
    if (object.is_device()) add_coupling(index, object.station, 0);
    if (object.pool != plant::kNoObject) add_coupling(index, object.pool, 0);
  }
}

void RunPartitioner::add_coupling(ObjectIndex first, ObjectIndex second,
                                  Duration delay) {
  const std::pair lps((*object_lps_)[first], (*object_lps_)[second]);
  if (lps.first == lps.second) return;
  Duration& least_delay = lp_delays_.try_emplace(lps, delay).first->second;
  least_delay = std::min(least_delay, delay);
}

std::vector<WorkerIndex> RunPartitioner::assign_lps(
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

DistributedRunPlan RunPartitioner::plan_run(WorkerIndex worker_count,
                                            WorkerIndex self) const {
  const std::vector<WorkerIndex> lp_workers = assign_lps(worker_count);
  std::set<WorkerIndex> neighbors;
  Duration lookahead = kMaxLead;
  for (const auto& [lps, delay] : lp_delays_) {
    const WorkerIndex first = lp_workers[lps.first];
    const WorkerIndex second = lp_workers[lps.second];
    if (first == second) continue;
    lookahead = std::min(lookahead, delay);
    if (first == self) neighbors.insert(second);
    if (second == self) neighbors.insert(first);
  }
  return {.worker_count = worker_count,
          .lead = std::max(lookahead, kMinLead),
          .neighbors = {neighbors.begin(), neighbors.end()},
          .slice_event_count = kSliceEventCount,
          .wave_event_count = kWaveEventCount,
          .memory_threshold_bytes = kSpeculationBudgetBytes * 3 / 4};
}

}  // namespace twinwarp
