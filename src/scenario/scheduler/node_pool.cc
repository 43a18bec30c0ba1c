#include "scenario/scheduler/node_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "scenario/arithmetic.h"
#include "scenario/request.h"
#include "scenario/run/time_warp_run.h"
#include "scenario/run/worker_grid.h"

namespace twinwarp {
namespace {

// States, queues and one snapshot.
constexpr std::size_t kBytesPerObject = 1200;
// With fewer objects a worker spends more time on messages than it saves.
constexpr std::size_t kMinObjectsPerWorker = 750;
// The exchanges of a worker take as long as this many objects.
constexpr std::size_t kExchangeCost = 500;
// A smaller plant simulates a shift on one node faster than its rounds take.
constexpr std::size_t kMinDistributedObjectCount = 8000;
// Each short link between two workers limits how far a round advances GVT.
constexpr Duration kShortLinkDelay = 30 * kSecond;
constexpr std::size_t kMaxShortLinkPercentage = 10;

}  // namespace

bool benefits_from_distribution(const plant::PlantDefinition& definition) {
  if (definition.objects.size() < kMinDistributedObjectCount) return false;
  std::size_t link_count = 0;
  std::size_t short_link_count = 0;
  for (const plant::ObjectDefinition& object : definition.objects) {
    for (const plant::Link& link : object.outputs) {
      if (definition.objects[link.peer].lp == object.lp) continue;
      ++link_count;
      if (link.delay < kShortLinkDelay) ++short_link_count;
    }
  }
  return 100 * short_link_count <= kMaxShortLinkPercentage * link_count;
}

std::size_t RunSizing::estimate_worker_bytes(std::size_t worker_count) const {
  return object_count * kBytesPerObject / worker_count +
         (worker_count > 1 ? kSpeculationBudgetBytes : 0);
}

NodePool::NodePool(const RunSizing& sizing,
                   const std::map<NodeIndex, double>& slowdowns,
                   std::uint32_t cluster_node_count)
    : sizing_(sizing),
      group_size_(divide_rounding_up(
          cluster_node_count,
          divide_rounding_up(cluster_node_count, kMaxWorkerCount))) {
  std::map<std::uint32_t, std::size_t> group_node_counts;
  for (const auto& [node, slowdown] : slowdowns) {
    loads_[node].slowdown = slowdown;
    max_group_node_count_ = std::max(max_group_node_count_,
                                     ++group_node_counts[node / group_size_]);
  }
}

void NodePool::add_run(const std::vector<NodeIndex>& nodes, bool is_long) {
  for (const NodeIndex node : nodes) {
    const auto load = loads_.find(node);
    if (load == loads_.end()) continue;
    ++load->second.run_count;
    load->second.long_run_count += is_long ? 1 : 0;
    load->second.memory_bytes += sizing_.estimate_worker_bytes(nodes.size());
  }
}

absl::StatusOr<WorkerRange> NodePool::get_worker_range(
    const pb::ScenarioRequest& request) const {
  std::size_t limit =
      std::clamp<std::size_t>(max_group_node_count_, 1, sizing_.lp_count);
  if (request.engine() == pb::ScenarioRequest::SEQUENTIAL) limit = 1;
  if (request.worker_count() != 0) {
    limit = std::min<std::size_t>(limit, request.worker_count());
  }
  if (sizing_.estimate_worker_bytes(limit) > sizing_.memory_budget_bytes) {
    return absl::ResourceExhaustedError(fmt::format(
        "a run on workers={} needs {} MiB on each node, whose memory budget "
        "allows {} MiB; use more nodes or raise the budget",
        limit, sizing_.estimate_worker_bytes(limit) >> 20,
        sizing_.memory_budget_bytes >> 20));
  }
  if (request.worker_count() != 0) return WorkerRange{limit, limit};

  const bool is_time_warp = request.engine() == pb::ScenarioRequest::TIME_WARP;
  std::size_t minimum = std::min<std::size_t>(is_time_warp ? 2 : 1, limit);
  // Half of the budget remains for a second run.
  while (minimum < limit && sizing_.estimate_worker_bytes(minimum) >
                                sizing_.memory_budget_bytes / 2) {
    ++minimum;
  }
  const std::size_t useful_count =
      is_time_warp || sizing_.prefers_distribution
          ? sizing_.object_count / kMinObjectsPerWorker
          : 1;
  return WorkerRange{minimum, std::clamp(useful_count, minimum, limit)};
}

std::vector<NodeIndex> NodePool::allocate_nodes(WorkerRange range,
                                                std::size_t fair_count,
                                                Sharing sharing) {
  const std::size_t count =
      std::clamp(fair_count, range.minimum, range.maximum);
  const std::size_t least_count = std::max(range.minimum, (count + 1) / 2);
  const std::size_t worker_bytes = sizing_.estimate_worker_bytes(least_count);
  std::vector<NodeIndex> nodes =
      select_nodes(count, worker_bytes, Sharing::kNever);
  if (nodes.size() < least_count && sharing != Sharing::kNever) {
    nodes = select_nodes(count, worker_bytes, sharing);
  }
  if (nodes.size() < least_count) return {};
  nodes.resize(choose_worker_count(nodes, least_count));
  std::ranges::sort(nodes);
  add_run(nodes, /*is_long=*/false);
  return nodes;
}

std::vector<NodeIndex> NodePool::select_nodes(std::size_t count,
                                              std::size_t worker_bytes,
                                              Sharing sharing) const {
  std::map<std::uint32_t, std::vector<NodeIndex>> groups;
  for (const auto& [node, load] : loads_) {
    const bool is_shared =
        sharing == Sharing::kWithLongRun && load.long_run_count > 0;
    const bool has_thread =
        sharing == Sharing::kAlways ||
        load.run_count < sizing_.thread_count + (is_shared ? 1 : 0);
    if (has_thread &&
        load.memory_bytes + worker_bytes <= sizing_.memory_budget_bytes) {
      groups[node / group_size_].push_back(node);
    }
  }
  std::vector<NodeIndex> nodes;
  for (auto& [group, candidates] : groups) {
    if (candidates.size() > nodes.size()) nodes = std::move(candidates);
  }
  // Ties go to the highest index, because the control nodes have the lowest.
  std::ranges::sort(nodes, {}, [this](NodeIndex node) {
    return std::pair(estimate_slowdown(node), ~node);
  });
  nodes.resize(std::min(count, nodes.size()));
  return nodes;
}

double NodePool::estimate_slowdown(NodeIndex node) const {
  const Load& load = loads_.at(node);
  return load.slowdown *
         std::max(1.0, static_cast<double>(load.run_count + 1) /
                           static_cast<double>(sizing_.thread_count));
}

// A run takes as long as the share of its slowest worker, and the exchanges add
// to that.
std::size_t NodePool::choose_worker_count(const std::vector<NodeIndex>& nodes,
                                          std::size_t minimum) const {
  std::size_t best_count = minimum;
  double best_cost = INFINITY;
  for (std::size_t count = minimum; count <= nodes.size(); ++count) {
    const std::size_t object_count =
        sizing_.object_count / count + kExchangeCost;
    const double cost =
        estimate_slowdown(nodes[count - 1]) * static_cast<double>(object_count);
    if (cost < best_cost && has_small_extents(count, kMaxGridExtent)) {
      best_count = count;
      best_cost = cost;
    }
  }
  return best_count;
}

}  // namespace twinwarp
