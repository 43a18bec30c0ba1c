#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "clock/cluster_clock.h"
#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "sources/request_arrival.h"

namespace twinwarp {

// For this long after its last directive, a node acknowledges the watermarks of
// a known holder without asking the coordinator.
Duration get_hold_cache_timeout(const pb::Genesis& genesis);

// Registers sources as holders of the commit point. Requests are merged on
// their way up the tree, because all gateways may start, or register again, at
// once.
class HoldRegistrar {
 public:
  HoldRegistrar(const NodeContext& context, ClusterView& view,
                const ClusterClock& clock);

  // For a request that this node has been receiving or decoding for `age`.
  RequestArrival describe_arrival(Duration age) const;
  static pb::HoldRequest::Entry create_entry(const std::string& source,
                                             Time watermark,
                                             const RequestArrival& arrival);
  // Calls `done` with the source_version for the request's reports, possibly at
  // once, when the source is in the register, was closed after the request, or
  // has no current watermark. Fails with kUnavailable, within `timeout`, if it
  // should be repeated, and with kAborted if only its client may repeat it.
  void register_source(const pb::HoldRequest::Entry& entry,
                       const RequestArrival& arrival, Duration timeout,
                       Callback<std::uint64_t> done);

  // Whether `watermark` was close enough to wall-clock at `arrival` to start a
  // hold.
  bool is_current(Time watermark, const RequestArrival& arrival) const;
  // Whether `source` holds, and cannot have expired without this node's
  // knowledge.
  bool is_hold_known(const std::string& source) const;
  // Whether `watermark` must reach the register, as an entry's decided_time,
  // before it is acknowledged. The source may be silent until then, so a new
  // coordinator would not learn it from the source.
  bool must_store_watermark(const std::string& source, Time watermark) const;

  // Gives up on the requests to the last epoch's parent.
  void start_epoch();

 private:
  // Requests for holds, and who waits for their reply.
  struct Holds {
    std::vector<pb::HoldRequest::Entry> entries;
    std::vector<Callback<pb::HoldReply>> waiters;
  };

  // The requests through one parent. While one is outstanding, the next ones
  // are a heartbeat apart.
  struct Uplink {
    std::uint64_t last_request_id = 0;
    // By request ID.
    std::map<std::uint64_t, std::vector<Callback<pb::HoldReply>>> sent_waiters;
    // A running time.
    Time next_send_time = kInfinitePast;
    Holds queued;
  };

  struct Renewal {
    // The monotonic time of the holder's last current watermark at this node.
    Time monotonic_time = 0;
    // The decided_time of the last entry that the coordinator has answered.
    Time stored_watermark = kMinTime;
    // get_suspended_duration() when that entry was queued.
    Duration suspended_duration = 0;
    // The running time then.
    Time request_time = kInfinitePast;
    // Those of that entry.
    pb::AreaSet areas;
    std::string token_id;
  };

  void record_renewal(const std::string& source);
  // The total of this process's suspensions.
  Duration get_suspended_duration() const;
  std::uint64_t get_source_version() const;
  // `tree` is an index into ClusterView::parents.
  void queue_holds(std::size_t tree, Holds holds);
  void send_request(std::size_t tree);
  void finish_request(std::size_t tree, std::uint64_t id,
                      const absl::StatusOr<pb::HoldReply>& reply);

  const NodeContext& context_;
  ClusterView& view_;
  const ClusterClock& clock_;
  std::map<std::string, Renewal> renewals_;
  // The highest of this epoch's replies, which may overtake the waves.
  std::uint64_t replied_source_version_ = 0;
  std::array<Uplink, 2> uplinks_;
};

}  // namespace twinwarp
