#include "control/slow_link_check.h"

#include <cstdint>
#include <memory>
#include <utility>

#include "cluster/control.pb.h"
#include "cluster/settings.h"

namespace twinwarp {
namespace {

// Pings the control nodes other than this one and `caller`.
void check_fast_quorum(const NodeContext& context, NodeIndex caller,
                       const Callback<pb::Empty>& reply) {
  struct Counts {
    std::uint32_t pending_count = 0;
    std::uint32_t fast_count = 1;
  };
  const auto counts = std::make_shared<Counts>();
  const Time deadline =
      context.get_running_time() +
      get_slow_link_round_trip_time(context.get_settings()) / 4;
  const auto record_ping =
      [=, &context](const absl::StatusOr<pb::PingReply>& ping) {
        if (counts->fast_count == context.get_quorum_size()) return;
        if (ping.ok() && context.get_running_time() <= deadline &&
            ++counts->fast_count == context.get_quorum_size()) {
          return reply(pb::Empty());
        }
        if (--counts->pending_count == 0)
          reply(absl::UnavailableError("no quorum answers this node fast"));
      };
  for (const NodeIndex voter : context.voters) {
    if (voter == caller || voter == context.get_index()) continue;
    ++counts->pending_count;
    context.messenger.call_peer<pb::PingReply>(
        voter, Lane::kLive, pb::PingRequest(), context.get_call_timeout(),
        record_ping);
  }
}

}  // namespace

void serve_link_checks(const NodeContext& context) {
  context.messenger.register_service<pb::FastQuorumRequest, pb::Empty>(
      [&context](Peer peer, pb::FastQuorumRequest&,
                 const Callback<pb::Empty>& reply) {
        check_fast_quorum(context, peer.index, reply);
      });
}

void check_own_links(const NodeContext& context,
                     std::function<void()> on_slow) {
  const Time deadline = context.get_running_time() +
                        get_slow_link_round_trip_time(context.get_settings());
  // Only the first success counts.
  const auto record_reply = [&context, deadline, on_slow = std::move(on_slow),
                             is_decided = std::make_shared<bool>()](
                                const absl::StatusOr<pb::Empty>& reply) {
    if (!reply.ok() || std::exchange(*is_decided, true) ||
        context.get_running_time() <= deadline)
      return;
    for (const NodeIndex voter : context.voters)
      context.messenger.send_message(voter, pb::SlowLinksNotice());
    on_slow();
  };
  for (const NodeIndex voter : context.voters) {
    if (voter == context.get_index()) continue;
    context.messenger.call_peer<pb::Empty>(
        voter, Lane::kLive, pb::FastQuorumRequest(),
        2 * context.get_call_timeout(), record_reply);
  }
}

}  // namespace twinwarp
