#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "commit/grant_issuer.h"
#include "membership/peer_monitor.h"
#include "twin/twin.pb.h"

namespace twinwarp {

// Numbers and acknowledges the event batches of one epoch. A batch limits its
// sender's grants until the receiver's grant lies before its send times.
class EventLinks {
 public:
  EventLinks(const NodeContext& context, std::uint64_t epoch,
             PeerMonitor& monitor)
      : context_(context), epoch_(epoch), monitor_(monitor) {}

  void send_batch(NodeIndex receiver, std::string messages);
  // Returns its messages, or nothing after a gap, which only a new epoch
  // repairs.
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

  const NodeContext& context_;
  const std::uint64_t epoch_;
  PeerMonitor& monitor_;
  std::map<NodeIndex, OutgoingLink> outgoing_links_;
  std::map<NodeIndex, std::uint64_t> received_counts_;
  // The earliest send time that is yet to be acknowledged to each sender.
  std::map<NodeIndex, Time> received_times_;
};

}  // namespace twinwarp
