#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "commit/grant_issuer.h"
#include "membership/peer_monitor.h"
#include "twin/twin.pb.h"

namespace twinwarp {

// Numbers and acknowledges the event batches of one term. A batch limits its
// sender's grants until the receiver's grant lies before its send times.
class EventLinks {
 public:
  explicit EventLinks(const NodeContext& context) : context_(context) {}

  // Ends the links to the peers whose terms have ended, and returns whether
  // each node is such a peer. Batches may be sent and accepted only while
  // `monitor` exists.
  std::vector<bool> start_epoch(const pb::Configuration& configuration,
                                PeerMonitor& monitor);
  // The later term of the two ends, which so changes when either restarts.
  std::uint64_t get_link_term(NodeIndex peer) const {
    return peer < link_terms_.size() ? link_terms_[peer] : 0;
  }
  // A batch to or from `peer` may be lost. Only its restart repairs that.
  void record_failure(NodeIndex peer) {
    if (outgoing_links_.contains(peer)) failed_peers_.insert(peer);
  }

  void send_batch(NodeIndex receiver, std::string messages);
  // Returns its messages, or nothing after a gap.
  std::optional<std::string> accept_batch(NodeIndex sender,
                                          const pb::EventBatch& batch);

  // Acknowledges the received batches, or revokes the grant that covers them.
  void acknowledge_batches(GrantIssuer& grants);
  void record_acknowledgement(NodeIndex receiver, std::uint64_t batch_count);
  // The earliest send time in any unacknowledged batch.
  Time get_unacknowledged_time() const;
  // Bounds the memory for a receiver that sends no acknowledgements.
  void release_through(Time time);

 private:
  struct OutgoingLink {
    std::uint64_t sent_count = 0;
    // The earliest send time in each of the last batches.
    std::deque<Time> unacknowledged_times;
  };

  void report_failure(NodeIndex peer);

  const NodeContext& context_;
  PeerMonitor* monitor_ = nullptr;
  // By node.
  std::vector<std::uint64_t> link_terms_;
  std::set<NodeIndex> failed_peers_;
  std::map<NodeIndex, OutgoingLink> outgoing_links_;
  std::map<NodeIndex, std::uint64_t> received_counts_;
  // The earliest send time that is yet to be acknowledged to each sender.
  std::map<NodeIndex, Time> received_times_;
};

}  // namespace twinwarp
