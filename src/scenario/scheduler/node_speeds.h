#pragma once

#include <map>

#include "base/time.h"
#include "scenario/scenario.pb.h"
#include "transport/network.h"

namespace twinwarp {

// How slowly each node has simulated, relative to the other nodes of its runs.
// A run is as slow as its slowest worker, and nodes differ in their processors
// and in their live load.
class NodeSpeeds {
 public:
  void record_run(const pb::RunProfile& profile, Time now);

  // Returns 1 for an average node, and 2 for one that takes twice as long. It
  // returns to 1 without new samples, so that a slow node is tried again.
  double get_slowdown(NodeIndex node, Time now) const;

 private:
  struct Estimate {
    double slowdown = 1;
    Time time = 0;
  };

  std::map<NodeIndex, Estimate> estimates_;
};

}  // namespace twinwarp
