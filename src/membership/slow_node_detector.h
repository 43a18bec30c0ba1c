#pragma once

#include <map>
#include <vector>

#include "base/time.h"
#include "cluster/control.pb.h"
#include "transport/network.h"

namespace twinwarp {

struct NodeLoad {
  NodeIndex node = 0;
  // The node is slow from 1 on.
  double slowness = 0;
  // Its slowness is a round trip to its only peer, which may be the cause.
  bool is_ambiguous = false;
  // The share of time in which its protocol thread ran.
  double cpu_share = 0;
  // The share in which that thread ran or waited for a CPU.
  double utilization = 0;
};

pb::LoadReport create_load_report(const NodeLoad& load);
void merge_load_report(const pb::LoadReport& report, pb::LoadReport& merged);

// Whether the slow nodes of `report` get almost no CPU time. While flow control
// limits the sources, only that justifies a move: the other nodes are idle
// because they wait for the busiest one, and have no capacity for its work.
bool has_starved_nodes(const pb::LoadReport& report);

// The one rule that moves LPs for speed: at most two nodes stay slow, no other
// is nearly so, and the others have the capacity for their work. Performs no
// I/O. See journal/slow-nodes.md.
class SlowNodeDetector {
 public:
  // `report` is that of the whole tree. Returns the nodes to relieve.
  std::vector<NodeIndex> record_report(const pb::LoadReport& report,
                                       Time commit_time, Time running_time);

 private:
  struct Onset {
    Time commit_time = 0;
    Time running_time = 0;
  };

  // Since when the rule has held for each node.
  std::map<NodeIndex, Onset> onsets_;
};

}  // namespace twinwarp
