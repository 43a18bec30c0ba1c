#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "commit/cluster_clock.h"
#include "rpc/reduction.h"

namespace twinwarp {

// Registers sources as holders of the commit point. Requests are merged on
// their way up the tree, because all gateways may start, or register again, at
// once.
class HoldRegistrar {
 public:
  HoldRegistrar(const NodeContext& context, const ClusterView& view,
                const ClusterClock& clock);

  // Calls `done`, possibly at once, when `source` is in the register or
  // `watermark` is not current. Fails with kUnavailable,
  // within `timeout`, if it should be repeated.
  void register_source(const std::string& source, Time watermark,
                       Duration timeout, StatusCallback done);

  // Whether `watermark` is close enough to wall-clock to start a hold.
  bool is_current(Time watermark) const;

  // Gives up on the request to the last epoch's parent.
  void start_epoch() { finish_request(absl::UnavailableError("new epoch")); }

 private:
  // Requests for holds, and who waits for their reply.
  struct Holds {
    std::set<std::string> sources;
    std::vector<Callback<pb::HoldReply>> waiters;
  };

  void send_request();
  void finish_request(const absl::StatusOr<pb::HoldReply>& reply);

  const NodeContext& context_;
  const ClusterView& view_;
  const ClusterClock& clock_;
  // The sources known to hold at holders_version_.
  std::set<std::string> holders_;
  std::uint64_t holders_version_ = 0;
  // One request is outstanding at a time.
  std::uint64_t request_id_ = 0;
  std::vector<Callback<pb::HoldReply>> sent_waiters_;
  Reduction<Holds> queued_;
};

}  // namespace twinwarp
