#pragma once

#include <optional>

#include "clock/cluster_clock.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "consensus/proposer.h"

namespace twinwarp {

// Issues the times of orders and live changes, on the coordinator of an
// activated epoch. The nodes' clocks differ by the delays of their links, so
// they could invert two requests.
class InputSequencer {
 public:
  InputSequencer(const NodeContext& context, Proposer& proposer,
                 const ClusterClock& clock)
      : context_(context), proposer_(proposer), clock_(clock) {}

  // Replies with the cluster's time, raised above the earlier replies of all
  // epochs.
  void issue_time(Callback<pb::InputTimeReply> reply);

 private:
  const NodeContext& context_;
  Proposer& proposer_;
  const ClusterClock& clock_;
  std::optional<Time> last_time_;
};

}  // namespace twinwarp
