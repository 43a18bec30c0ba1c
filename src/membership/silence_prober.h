#pragma once

#include <map>

#include "cluster/control.pb.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Pings the nodes that a peer has reported silent, while the epoch continues.
// If it then ends, this control node already has its own observation of them,
// and its health check need not wait for another timeout.
class SilenceProber {
 public:
  explicit SilenceProber(const NodeContext& context);

  // The running time of each ping that is still unanswered.
  const std::map<NodeIndex, Time>& get_ping_times() const {
    return ping_times_;
  }

 private:
  void send_ping(NodeIndex reporter, const pb::SilenceReport& report);

  const NodeContext& context_;
  std::map<NodeIndex, Time> ping_times_;
};

}  // namespace twinwarp
