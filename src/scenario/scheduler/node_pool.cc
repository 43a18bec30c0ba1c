#include "scenario/scheduler/node_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "scenario/arithmetic.h"
#include "scenario/change_memory.h"
#include "scenario/context.h"
#include "scenario/request.h"
#include "scenario/run/time_warp_run.h"
#include "scenario/run/worker_grid.h"

namespace twinwarp {

std::size_t RunSizing::estimate_worker_bytes(
    std::size_t worker_count, std::size_t change_value_count) const {
  const std::size_t plant_bytes =
      object_count * kRunBytesPerObject / worker_count +
      (worker_count > 1 ? speculation_budget_bytes : 0);
  return std::clamp(memory_budget_bytes, plant_bytes,
                    plant_bytes + change_value_count * kBytesPerChangeValue);
}

NodePool::NodePool(const RunSizing& sizing, const RunCostModel& costs,
                   const std::map<NodeIndex, double>& slowdowns,
                   std::uint32_t cluster_node_count,
                   const std::vector<NodeIndex>& spared_nodes)
    : sizing_(sizing),
      costs_(costs),
      group_size_(divide_rounding_up(
          cluster_node_count,
          divide_rounding_up(cluster_node_count, kMaxWorkerCount))) {
  std::map<std::uint32_t, std::size_t> group_node_counts;
  std::map<std::uint32_t, std::size_t> group_regular_counts;
  for (const auto& [node, slowdown] : slowdowns) {
    const bool is_spared = std::ranges::binary_search(spared_nodes, node);
    loads_[node] = {.slowdown = slowdown, .is_spared = is_spared};
    if (is_spared) {
      ++spared_count_;
    } else {
      max_group_regular_count_ = std::max(
          max_group_regular_count_, ++group_regular_counts[node / group_size_]);
    }
    max_group_node_count_ = std::max(max_group_node_count_,
                                     ++group_node_counts[node / group_size_]);
  }
}

void NodePool::add_run(const std::vector<NodeIndex>& nodes, bool is_long,
                       std::size_t change_value_count) {
  for (const NodeIndex node : nodes) {
    const auto load = loads_.find(node);
    if (load == loads_.end()) continue;
    ++load->second.run_count;
    load->second.long_run_count += is_long ? 1 : 0;
    const std::size_t worker_bytes =
        sizing_.estimate_worker_bytes(nodes.size(), change_value_count);
    load->second.memory_bytes += worker_bytes;
    load->second.change_bytes +=
        worker_bytes - sizing_.estimate_worker_bytes(nodes.size());
  }
}

void NodePool::extend_memory_budget(std::size_t size_bytes) {
  sizing_.memory_budget_bytes += size_bytes;
  for (auto& [node, load] : loads_)
    load.memory_bytes -= std::exchange(load.change_bytes, 0);
}

void NodePool::penalize_busier_nodes(const NodePool& other, double factor) {
  for (auto& [node, load] : loads_) {
    if (other.loads_.at(node).run_count > load.run_count)
      load.penalty *= factor;
  }
}

absl::StatusOr<WorkerRange> NodePool::get_worker_range(
    const pb::ScenarioRequest& request) const {
  TWINWARP_RETURN_IF_ERROR(check_change_value_count(
      request.change_value_count(), sizing_.memory_budget_bytes));
  std::size_t limit =
      std::clamp<std::size_t>(max_group_node_count_, 1, sizing_.lp_count);
  // The values may also take the share of the checkpoints, like a run that has
  // outgrown its reservation.
  const auto get_value_memory_bytes = [this](std::size_t worker_count) {
    const std::size_t bytes = sizing_.memory_budget_bytes / 3 * 4;
    return bytes - std::min(bytes, sizing_.estimate_worker_bytes(worker_count));
  };
  const auto fits_budget = [&](std::size_t worker_count) {
    return sizing_.estimate_worker_bytes(worker_count) <=
               sizing_.memory_budget_bytes &&
           request.change_value_count() * kBytesPerChangeValue <=
               get_value_memory_bytes(worker_count);
  };
  // Only Time Warp needs memory for speculation.
  const bool fits_only_one_node = !fits_budget(limit) && fits_budget(1);
  if (request.engine() == pb::ScenarioRequest::SEQUENTIAL ||
      (request.engine() == pb::ScenarioRequest::AUTOMATIC &&
       fits_only_one_node)) {
    limit = 1;
  }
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
  TWINWARP_RETURN_IF_ERROR(check_change_value_count(
      request.change_value_count(), get_value_memory_bytes(limit)));
  if (request.worker_count() != 0) return WorkerRange{limit, limit};

  const bool is_time_warp = request.engine() == pb::ScenarioRequest::TIME_WARP;
  std::size_t minimum = std::min<std::size_t>(is_time_warp ? 2 : 1, limit);
  // Half of the budget remains for a second run.
  while (minimum < limit && (sizing_.estimate_worker_bytes(minimum) >
                                 sizing_.memory_budget_bytes / 2 ||
                             !fits_budget(minimum))) {
    ++minimum;
  }
  NodePool idle_pool = *this;
  for (auto& [node, load] : idle_pool.loads_) load.run_count = 0;
  return WorkerRange{
      minimum, idle_pool.choose_worker_count(
                   idle_pool.select_nodes(limit, 0, Sharing::kNever), minimum)};
}

std::vector<NodeIndex> NodePool::select_idle_nodes(
    std::size_t max_count) const {
  std::vector<NodeIndex> nodes =
      select_nodes(std::min(max_count, sizing_.lp_count),
                   sizing_.memory_budget_bytes / 2, Sharing::kNever);
  while (!nodes.empty() && !has_small_extents(nodes.size(), kMaxGridExtent))
    nodes.pop_back();
  if (nodes.empty() || sizing_.estimate_worker_bytes(nodes.size()) >
                           sizing_.memory_budget_bytes / 2)
    return {};
  std::ranges::sort(nodes);
  return nodes;
}

std::vector<NodeIndex> NodePool::list_idle_nodes(
    std::size_t change_value_count) const {
  const std::size_t worker_bytes =
      sizing_.estimate_worker_bytes(1, change_value_count);
  std::vector<NodeIndex> nodes;
  for (const auto& [node, load] : loads_) {
    if (!load.is_spared && load.run_count < sizing_.thread_count &&
        load.memory_bytes + worker_bytes <= sizing_.memory_budget_bytes) {
      nodes.push_back(node);
    }
  }
  sort_fastest_first(nodes, 1);
  return nodes;
}

std::vector<NodeIndex> NodePool::allocate_nodes(
    WorkerRange range, std::size_t fair_count, Sharing sharing,
    std::size_t change_value_count) {
  const std::size_t count =
      std::clamp(fair_count, range.minimum, range.maximum);
  const std::size_t least_count = std::max(range.minimum, (count + 1) / 2);
  const std::size_t worker_bytes =
      sizing_.estimate_worker_bytes(least_count, change_value_count);
  const bool uses_spared_nodes = range.minimum > max_group_regular_count_;
  std::vector<NodeIndex> nodes =
      select_nodes(count, worker_bytes, Sharing::kNever, uses_spared_nodes);
  if (nodes.size() < least_count && sharing != Sharing::kNever) {
    nodes = select_nodes(count, worker_bytes, sharing, uses_spared_nodes);
  }
  if (nodes.size() < least_count) return {};
  // Few workers can be slower than one, although many are faster.
  const bool fits_one_node =
      loads_.at(nodes.front()).memory_bytes +
          sizing_.estimate_worker_bytes(1, change_value_count) <=
      sizing_.memory_budget_bytes;
  nodes.resize(range.minimum == 1 && fits_one_node &&
                       choose_worker_count(nodes, 1) == 1
                   ? 1
                   : choose_worker_count(nodes, least_count));
  std::ranges::sort(nodes);
  add_run(nodes, /*is_long=*/false, change_value_count);
  return nodes;
}

std::vector<NodeIndex> NodePool::select_nodes(std::size_t count,
                                              std::size_t worker_bytes,
                                              Sharing sharing,
                                              bool uses_spared_nodes) const {
  std::map<std::uint32_t, std::vector<NodeIndex>> groups;
  for (const auto& [node, load] : loads_) {
    const bool is_shared =
        sharing != Sharing::kNever && load.long_run_count > 0;
    const bool has_thread =
        sharing == Sharing::kAlways ||
        (sharing == Sharing::kWithAllLongRuns &&
         load.long_run_count == load.run_count) ||
        load.run_count < sizing_.thread_count + (is_shared ? 1 : 0);
    if (has_thread && (uses_spared_nodes || !load.is_spared) &&
        load.memory_bytes + worker_bytes <= sizing_.memory_budget_bytes) {
      groups[node / group_size_].push_back(node);
    }
  }
  std::vector<NodeIndex> nodes;
  for (auto& [group, candidates] : groups) {
    if (candidates.size() > nodes.size()) nodes = std::move(candidates);
  }
  sort_fastest_first(nodes, std::min(count, nodes.size()));
  nodes.resize(std::min(count, nodes.size()));
  return nodes;
}

// A slow node loses its own part of the work, and a stall that of all workers.
void NodePool::sort_fastest_first(std::vector<NodeIndex>& nodes,
                                  std::size_t worker_count) const {
  std::vector<std::pair<double, NodeIndex>> keys;
  keys.reserve(nodes.size());
  // Ties go to the highest index, because the control nodes have the lowest.
  for (const NodeIndex node : nodes) {
    keys.emplace_back(std::pow(costs_.get_availability(node), worker_count) /
                          estimate_slowdown(node) / loads_.at(node).penalty,
                      node);
  }
  std::ranges::sort(keys, std::greater());
  std::ranges::transform(keys, nodes.begin(),
                         [](const auto& key) { return key.second; });
}

double NodePool::estimate_slowdown(NodeIndex node) const {
  const Load& load = loads_.at(node);
  return load.slowdown *
         std::max(1.0, static_cast<double>(load.run_count + 1) /
                           static_cast<double>(sizing_.thread_count));
}

std::size_t NodePool::choose_worker_count(std::span<const NodeIndex> nodes,
                                          std::size_t minimum) const {
  // Twice the workers must save 3% of the time, since the next request may need
  // them.
  constexpr double kWorkerCostExponent = 0.05;
  std::size_t best_count = minimum;
  double best_duration = INFINITY;
  std::vector<double> slowdowns;
  double availability = 1;
  for (const NodeIndex node : nodes) {
    slowdowns.push_back(estimate_slowdown(node));
    availability *= costs_.get_availability(node);
    const std::size_t count = slowdowns.size();
    if (count < minimum) continue;
    const double duration = costs_.estimate_event_duration(slowdowns) /
                            availability * std::pow(count, kWorkerCostExponent);
    if (duration < best_duration) {
      best_count = count;
      best_duration = duration;
    }
  }
  return best_count;
}

}  // namespace twinwarp
