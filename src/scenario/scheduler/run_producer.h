#pragma once

#include <cstdint>
#include <vector>

#include "scenario/scheduler/node_pool.h"

namespace twinwarp {

// Idle nodes are offered to all producers in each stage, in this order.
enum class DispatchStage : std::uint8_t {
  // Runs that later requests would otherwise wait for.
  kMaintenance,
  // The runs of scenarios, on the nodes on which they cost least.
  kRequested,
  // The same on any node.
  kSpare,
  // Copies and second attempts, which shorten a wait.
  kBackup,
  // Runs for which nobody waits.
  kIdle
};

// A part of the scheduler that starts runs, and takes their results. See
// journal/replication-scheduling.md.
class RunProducer {
 public:
  virtual ~RunProducer() = default;

  // Polls its runs. Returns the suspected node of each attempt that has failed.
  virtual std::vector<NodeIndex> tick() = 0;

  // Whether start_runs has anything to do.
  virtual bool needs_dispatch() const = 0;

  // Adds the runs that it starts to `pool`. Returns false to keep the remaining
  // idle nodes from all later producers and stages.
  virtual bool start_runs(DispatchStage stage, NodePool& pool) = 0;

  // Adds the runs that one with `priority` may not suspend.
  virtual void add_runs_to_pool(NodePool& pool,
                                pb::RunPriority priority) const = 0;
};

}  // namespace twinwarp
