#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "absl/status/statusor.h"
#include "plant/model/definition.h"
#include "scenario/scenario.pb.h"
#include "transport/network.h"

// Decides how many nodes a run gets, and which. See
// journal/scenario-scheduling.md.
namespace twinwarp {

// Whether Time Warp on many nodes is likely to outperform the sequential
// engine: the plant is large, and its LPs are linked mostly by transfers that
// take long.
bool benefits_from_distribution(const plant::PlantDefinition& definition);

// The capacity of each node, and the size of the plant.
struct RunSizing {
  // Returns the estimated memory of one worker.
  std::size_t estimate_worker_bytes(std::size_t worker_count) const;

  std::size_t object_count = 0;
  std::size_t lp_count = 0;
  bool prefers_distribution = false;
  std::size_t thread_count = 1;
  std::size_t memory_budget_bytes = 0;
};

// The worker counts that a request permits.
struct WorkerRange {
  std::size_t minimum = 1;
  std::size_t maximum = 1;
};

// Whether a run may start on a node whose threads are all busy.
enum class Sharing : std::uint8_t { kNever, kWithLongRun, kAlways };

// The load of the nodes that can run scenarios, at one time.
class NodePool {
 public:
  // `slowdowns` has the value of NodeSpeeds for each node of the pool.
  NodePool(const RunSizing& sizing,
           const std::map<NodeIndex, double>& slowdowns,
           std::uint32_t cluster_node_count);

  void add_run(const std::vector<NodeIndex>& nodes, bool is_long);

  std::size_t count_threads() const {
    return loads_.size() * sizing_.thread_count;
  }

  // Fails with kResourceExhausted if the plant does not fit the memory budget
  // of the nodes that `request` can have.
  absl::StatusOr<WorkerRange> get_worker_range(
      const pb::ScenarioRequest& request) const;

  // Returns the nodes of a new run in increasing order, and adds it. Returns
  // none if the run should wait: if it would get under half of `fair_count`.
  std::vector<NodeIndex> allocate_nodes(WorkerRange range,
                                        std::size_t fair_count,
                                        Sharing sharing);

 private:
  struct Load {
    double slowdown = 1;
    std::size_t run_count = 0;
    std::size_t long_run_count = 0;
    std::size_t memory_bytes = 0;
  };

  // Returns at most `count` nodes of one group, the fastest first.
  std::vector<NodeIndex> select_nodes(std::size_t count,
                                      std::size_t worker_bytes,
                                      Sharing sharing) const;

  double estimate_slowdown(NodeIndex node) const;
  // Returns the length of the prefix of `nodes` that would finish first.
  std::size_t choose_worker_count(const std::vector<NodeIndex>& nodes,
                                  std::size_t minimum) const;

  const RunSizing sizing_;
  const std::uint32_t group_size_;
  std::map<NodeIndex, Load> loads_;
  std::size_t max_group_node_count_ = 0;
};

}  // namespace twinwarp
