#pragma once

#include <map>

#include "base/time.h"
#include "cluster/control.pb.h"
#include "history/segment.h"
#include "transport/network.h"

namespace twinwarp {

// The slowest node sets the speed of a catch-up. For a long one, this moves the
// simulation of LPs to their faster replicas, which moves no data. See
// journal/bulk-catch-up.md.
class PrimaryBalancer {
 public:
  // Plans new primaries from the busy times in `report`. Returns whether a new
  // epoch must apply them. `remaining_time` is the estimate of the catch-up.
  bool plan_primaries(const pb::Configuration& configuration,
                      const pb::Report& report, Duration remaining_time);
  // Call without a backlog. Returns whether a new epoch must undo a plan.
  bool cancel_plan();
  // Skips the planned primaries that are no longer replicas.
  void apply_plan(pb::Configuration& configuration) const;

 private:
  std::map<LpIndex, NodeIndex> primaries_;
  int plan_count_ = 0;
};

}  // namespace twinwarp
