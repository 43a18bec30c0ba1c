#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Watches the few peers on which this node depends in one epoch, and complains
// to the control nodes about them. Messages within an epoch are never
// retransmitted: any possible loss is a complaint, which starts a new epoch.
class PeerMonitor {
 public:
  // `configuration` must outlive the monitor.
  PeerMonitor(const NodeContext& context,
              const pb::Configuration& configuration)
      : context_(context), configuration_(configuration) {}

  // Must precede the first message to `peer` whose loss would stall the epoch.
  void watch_peer(NodeIndex peer);
  // Has no effect on a peer that is not watched.
  void suspect_peer(NodeIndex peer);

  // `is_impaired`: this node's own disk is slow or nearly full.
  void tick(bool is_impaired);

  // False if this node is cut off or has missed a newer epoch.
  bool is_connected() const;

 private:
  struct Watch {
    Time reply_time = 0;
    Time next_ping_time = 0;
    bool has_newer_epoch = false;
  };

  void send_ping(NodeIndex peer);

  const NodeContext& context_;
  const pb::Configuration& configuration_;
  std::map<NodeIndex, Watch> watches_;
  std::set<NodeIndex> suspects_;
  Time next_complaint_time_ = 0;
  std::uint32_t complaint_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
