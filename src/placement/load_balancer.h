#pragma once

#include <map>

#include "cluster/control.pb.h"
#include "history/segment.h"
#include "transport/network.h"

namespace twinwarp {

// Moves the primary roles of a hot node's busiest LPs to their other replicas,
// which moves no data. See journal/load-migration.md.
class LoadBalancer {
 public:
  void start_epoch() { loads_.clear(); }
  void record_loads(const pb::Report& report);
  // Returns whether a new epoch must apply a new plan.
  bool plan_primaries(const pb::Configuration& configuration);
  void apply_plan(pb::Configuration& configuration) const;

 private:
  struct Load {
    pb::NodeLoad last;
    // The consecutive windows in which the node was hot.
    int hot_count = 0;
  };

  bool plan_moves(const pb::Configuration& configuration, NodeIndex hot_node);

  std::map<NodeIndex, Load> loads_;
  std::map<LpIndex, NodeIndex> primaries_;
};

}  // namespace twinwarp
