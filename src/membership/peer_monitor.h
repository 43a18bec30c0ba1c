#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/lifetime.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "membership/quorum_monitor.h"

namespace twinwarp {

// Watches the few peers on which this node depends in one epoch, and reports
// to the control nodes about them. A silence only makes the coordinator probe
// the peer; see FailureDetector.
class PeerMonitor {
 public:
  // `configuration` must outlive the monitor.
  PeerMonitor(const NodeContext& context, QuorumMonitor& quorum,
              const pb::Configuration& configuration)
      : context_(context), quorum_(quorum), configuration_(configuration) {}

  // Must precede the first message to `peer` whose loss would stall the epoch.
  void watch_peer(NodeIndex peer);
  // The same for a neighbor in a tree, which sends a message for each wave. Its
  // silence counts from the last one.
  void watch_neighbor(NodeIndex peer);
  // The same for a peer that others watch too. Only the link to it is this
  // node's concern, so it is pinged only after probe_links.
  void watch_link(NodeIndex peer) { linked_peers_.insert(peer); }
  // Starts to watch the peers of watch_link, if a message may have been lost.
  void probe_links();
  // Notes a round trip with `peer`, which makes the next ping unnecessary.
  void record_reply(NodeIndex peer);
  // A message of `peer` or for it may be lost, which ends the epoch. Has no
  // effect on a peer that is not watched.
  void suspect_peer(NodeIndex peer);

  // `is_slow`: this node's disk has stalled, or it is starved of CPU time.
  void tick(bool is_disk_full, bool is_slow);

  // False if this node is cut off or has missed a newer epoch.
  bool is_connected() const;

 private:
  struct Watch {
    Time reply_time = 0;
    Time ping_time = kInfinitePast;
    // The observed times of the first unanswered ping, and of the last sign of
    // life before it.
    std::optional<Time> wait_start_time = std::nullopt;
    Time silence_start_time = 0;
    bool is_reported = false;
    // A report has had the silence that a demotion requires.
    bool is_confirmed = false;
    bool is_neighbor = false;
    // It is watched only until it answers one ping.
    bool is_probe = false;
    bool has_newer_epoch = false;
  };

  // Returns the silence of `peer`, if a ping is overdue.
  std::optional<Duration> check_peer(NodeIndex peer, Watch& watch);
  void send_ping(NodeIndex peer);
  void handle_ping_reply(NodeIndex peer, const pb::PingReply& reply);

  const NodeContext& context_;
  QuorumMonitor& quorum_;
  const pb::Configuration& configuration_;
  std::map<NodeIndex, Watch> watches_;
  std::set<NodeIndex> linked_peers_;
  std::set<NodeIndex> suspects_;
  Time next_report_time_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
