#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/lifetime.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"

namespace twinwarp {

// Watches the few peers on which this node depends in one epoch, and reports
// to the control nodes about them. Messages within an epoch are never
// retransmitted: any possible loss is a report, which starts a new epoch.
class PeerMonitor {
 public:
  // `configuration` must outlive the monitor.
  PeerMonitor(const NodeContext& context,
              const pb::Configuration& configuration)
      : context_(context), configuration_(configuration) {}

  // Must precede the first message to `peer` whose loss would stall the epoch.
  void watch_peer(NodeIndex peer);
  // The same for a neighbor in the tree. Waves are more frequent than appends,
  // so it is pinged after a shorter silence.
  void watch_neighbor(NodeIndex peer);
  // The same for a peer that others watch too. Only the link to it is this
  // node's concern, so it is pinged only after probe_links.
  void watch_link(NodeIndex peer) { linked_peers_.insert(peer); }
  // Starts to watch the peers of watch_link, if a message may have been lost.
  void probe_links();
  // Watches `peer`, if it takes part in the epoch, until it answers one ping.
  void probe_peer(NodeIndex peer);
  // Notes a round trip with `peer`, which makes the next ping unnecessary.
  void record_reply(NodeIndex peer);
  // Has no effect on a peer that is not watched.
  void suspect_peer(NodeIndex peer);
  // `peer` is watched and answers pings, but a transfer with it keeps failing.
  void report_failed_transfer(NodeIndex peer);
  // For an evicted node that is reachable again. If it was cut off, TCP's
  // backoff would keep its other connections silent and stall the epoch that it
  // joins.
  void replace_connections();

  // `has_disk_problem`: this node's own disk is slow or full.
  void tick(bool has_disk_problem);

  // False if this node is cut off or has missed a newer epoch.
  bool is_connected() const;
  // The shortest round trip time of any peer, as a multiple of a slow one.
  double get_slowness() const;
  bool has_single_peer() const { return watches_.size() == 1; }

  // Returns the longest ping, or gap between ticks, since the last call.
  pb::Delay take_max_delay() { return std::exchange(max_delay_, {}); }

 private:
  struct Watch {
    Time reply_time = 0;
    Time ping_time = kInfinitePast;
    // The observed time since which a reply is due; set by the first ping.
    std::optional<Duration> wait_start_time;
    bool is_reported_silent = false;
    bool is_neighbor = false;
    // A moving average over the pings.
    Duration round_trip_time = 0;
    Time sample_time = kInfinitePast;
    // It is watched only until it answers one ping.
    bool is_probe = false;
    bool has_newer_epoch = false;
  };

  void record_delay(Duration duration, NodeIndex peer);
  void check_peer(NodeIndex peer, Watch& watch);
  void send_ping(NodeIndex peer);
  void handle_ping_reply(NodeIndex peer, Time ping_time,
                         const pb::PingReply& reply);
  Duration get_slow_round_trip_time() const;

  const NodeContext& context_;
  const pb::Configuration& configuration_;
  std::map<NodeIndex, Watch> watches_;
  std::set<NodeIndex> linked_peers_;
  std::set<NodeIndex> suspects_;
  std::set<NodeIndex> failed_transfer_peers_;
  // The monotonic time of the last tick.
  Time tick_time_ = context_.clock.get_monotonic_time();
  // Advances only while ticks are on time. A node whose own loop is late cannot
  // tell whether its peers are.
  Duration observed_time_ = 0;
  pb::Delay max_delay_;
  bool has_replaced_connections_ = false;
  Time next_report_time_ = 0;
  std::uint32_t report_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinwarp
