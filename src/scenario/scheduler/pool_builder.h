#pragma once

#include <map>
#include <vector>

#include "scenario/context.h"
#include "scenario/scheduler/run_producer.h"

namespace twinwarp {

// A scenario with one replication, or the forecast, may take one in this many
// threads from runs of a lower priority.
inline constexpr std::size_t kPreemptedThreadDivisor = 3;

// Creates a NodePool from the cluster's members and the producers' runs.
class PoolBuilder {
 public:
  // Keeps both references.
  PoolBuilder(const ScenarioContext& context,
              const std::vector<RunProducer*>& producers)
      : context_(context), producers_(producers) {}

  // Keeps new runs off `node` for some seconds.
  void suspect_node(NodeIndex node);

  // Has all worker nodes, and no run.
  NodePool create_empty_pool() const;
  // The same after the return of all evicted, relieved and drained nodes.
  NodePool create_complete_pool() const;
  // Omits the suspected nodes, and the runs that one with `priority` suspends.
  NodePool create_loaded_pool(pb::RunPriority priority) const;
  // For an urgent run. It prefers the nodes on which that suspends least.
  NodePool create_preemption_pool() const;

 private:
  using SuspicionEndTimes = std::map<NodeIndex, Time>;

  NodePool create_pool(const pb::Configuration& configuration,
                       const SuspicionEndTimes& suspicions) const;

  const ScenarioContext& context_;
  const std::vector<RunProducer*>& producers_;
  SuspicionEndTimes suspicion_end_times_;
};

}  // namespace twinwarp
