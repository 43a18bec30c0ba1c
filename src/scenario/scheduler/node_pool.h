#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "scenario/scenario.pb.h"
#include "scenario/scheduler/run_cost_model.h"
#include "transport/network.h"

// Decides how many nodes a run gets, and which. See
// journal/scenario-scheduling.md.
namespace twinwarp {

// The capacity of each node, and the size of the plant.
struct RunSizing {
  // Returns the estimated memory of one worker. Each has all the values of the
  // request's changes, which reserve at most the rest of the budget.
  std::size_t estimate_worker_bytes(std::size_t worker_count,
                                    std::size_t change_value_count = 0) const;

  std::size_t object_count = 0;
  std::size_t lp_count = 0;
  std::size_t thread_count = 1;
  std::size_t memory_budget_bytes = 0;
  std::size_t speculation_budget_bytes = 0;
};

// The worker counts that a request permits.
struct WorkerRange {
  std::size_t minimum = 1;
  std::size_t maximum = 1;
};

// Whether a run may start on a node whose threads are all busy.
enum class Sharing : std::uint8_t {
  kNever,
  // As the only extra run of a node that has a long one.
  kWithLongRun,
  // Also beside further extra runs, once those are long too.
  kWithAllLongRuns,
  kAlways
};

// The load of the nodes that can run scenarios, at one time.
class NodePool {
 public:
  // `slowdowns` has the value of NodeSpeeds for each node of the pool. A run
  // gets the sorted `spared_nodes` only if the others are too few for its
  // minimum.
  NodePool(const RunSizing& sizing, const RunCostModel& costs,
           const std::map<NodeIndex, double>& slowdowns,
           std::uint32_t cluster_node_count,
           const std::vector<NodeIndex>& spared_nodes = {});

  void add_run(const std::vector<NodeIndex>& nodes, bool is_long,
               std::size_t change_value_count = 0);

  // A node that has more runs in `other` is chosen as if it were `factor` times
  // slower.
  void penalize_busier_nodes(const NodePool& other, double factor);

  // Adds `size_bytes`, and on each node the memory of its runs' changes.
  void extend_memory_budget(std::size_t size_bytes);

  std::size_t count_threads() const {
    return (loads_.size() - spared_count_) * sizing_.thread_count;
  }

  // Fails with kResourceExhausted if the plant does not fit the memory budget
  // of the nodes that `request` can have.
  absl::StatusOr<WorkerRange> get_worker_range(
      const pb::ScenarioRequest& request) const;

  // Returns the most idle nodes, up to `max_count`, that a run can use, or none
  // if the plant does not fit their memory. Adds no run.
  std::vector<NodeIndex> select_idle_nodes(std::size_t max_count) const;

  // Returns the nodes that have a thread and the memory for a run on one node,
  // the fastest first.
  std::vector<NodeIndex> list_idle_nodes(
      std::size_t change_value_count = 0) const;

  // Returns the nodes of a new run in increasing order, and adds it. Returns
  // none if the run should wait: if it would get under half of `fair_count`.
  std::vector<NodeIndex> allocate_nodes(WorkerRange range,
                                        std::size_t fair_count, Sharing sharing,
                                        std::size_t change_value_count = 0);

 private:
  struct Load {
    double slowdown = 1;
    double penalty = 1;
    bool is_spared = false;
    std::size_t run_count = 0;
    std::size_t long_run_count = 0;
    std::size_t memory_bytes = 0;
    // The part of memory_bytes for the values of changes.
    std::size_t change_bytes = 0;
  };

  // Returns at most `count` nodes of one group, the fastest first.
  std::vector<NodeIndex> select_nodes(std::size_t count,
                                      std::size_t worker_bytes, Sharing sharing,
                                      bool uses_spared_nodes = false) const;

  // For a run on `worker_count` nodes.
  void sort_fastest_first(std::vector<NodeIndex>& nodes,
                          std::size_t worker_count) const;
  double estimate_slowdown(NodeIndex node) const;
  // Returns how many of `nodes`, which are the fastest first, a run should use.
  std::size_t choose_worker_count(std::span<const NodeIndex> nodes,
                                  std::size_t minimum) const;

  RunSizing sizing_;
  const RunCostModel& costs_;
  const std::uint32_t group_size_;
  std::map<NodeIndex, Load> loads_;
  std::size_t spared_count_ = 0;
  // The most nodes in one group, with and without the spared ones.
  std::size_t max_group_node_count_ = 0;
  std::size_t max_group_regular_count_ = 0;
};

}  // namespace twinwarp
