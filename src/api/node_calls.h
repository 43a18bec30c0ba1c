#pragma once

#include <functional>
#include <vector>

#include "api/node_calls.pb.h"
#include "base/clock.h"
#include "cluster/cluster.pb.h"
#include "twin/twin_service.h"

namespace twinwarp {

std::vector<NodeIndex> list_cluster_nodes(const TwinService& service);

// Whether `status` should name the nodes that a ReachabilityProbe finds. The
// probe needs a handshake with each of `node_count` nodes, so a large cluster
// uses it only after commit has stopped for much longer than those take.
bool needs_reachability_probe(const pb::ClusterStatus& status,
                              std::size_t node_count);

// Finds the nodes that do not answer this node. The placement cannot tell,
// because it does not change while too few nodes run to start an epoch.
// Concurrent and recent callers share one probe.
class ReachabilityProbe {
 public:
  using Nodes = std::vector<NodeIndex>;

  ReachabilityProbe(TwinService& service, const Clock& clock);

  // `done` receives the indexes in ascending order.
  void find_unreachable_nodes(std::function<void(const Nodes&)> done);

 private:
  void finish_probe(Nodes unreachable_nodes);

  TwinService& service_;
  const Clock& clock_;
  Nodes unreachable_nodes_;
  // The monotonic time until which unreachable_nodes_ is reused.
  Time expiry_time_ = kMinTime;
  std::vector<std::function<void(const Nodes&)>> callbacks_;
};

}  // namespace twinwarp
