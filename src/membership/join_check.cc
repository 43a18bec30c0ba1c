#include "membership/join_check.h"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "cluster/control.pb.h"

namespace twinwarp {

void check_cluster_joinable(const NodeContext& context, StatusCallback done) {
  if (context.genesis.node_count() == 1) {
    return done(absl::FailedPreconditionError(
        "a one-node cluster cannot get more nodes"));
  }
  struct Poll {
    std::uint32_t pending_count;
    std::uint32_t reply_count;
    StatusCallback done;
  };
  const auto poll =
      std::make_shared<Poll>(Poll{context.voters.size(), 0, std::move(done)});
  // Only a node of the same cluster answers a ping.
  const auto record_reply = [&context, poll](const auto& reply) {
    const std::uint32_t quorum_size = context.get_quorum_size();
    if (reply.ok() && ++poll->reply_count == quorum_size)
      poll->done(absl::OkStatus());
    if (--poll->pending_count > 0 || poll->reply_count >= quorum_size) return;
    poll->done(absl::FailedPreconditionError(
        fmt::format("fewer than {} control nodes of cluster {:016x} respond",
                    quorum_size, context.genesis.cluster_id())));
  };
  // Successive checks use other relays.
  const std::uint64_t attempt = context.get_running_time() / kMillisecond;
  for (const NodeIndex voter : context.voters) {
    send_hedged_call<pb::PingReply>(
        context.messenger, context.list_routes(voter, attempt),
        pb::PingRequest(), context.get_call_timeout(), record_reply);
  }
}

}  // namespace twinwarp
