#include "membership/silence_prober.h"

namespace twinwarp {

SilenceProber::SilenceProber(const NodeContext& context) : context_(context) {
  context.messenger.register_receiver<pb::SilenceReport>(
      [this](Peer reporter, pb::SilenceReport& report) {
        send_ping(reporter.index, report);
      });
}

void SilenceProber::send_ping(NodeIndex reporter,
                              const pb::SilenceReport& report) {
  const NodeIndex node = report.node();
  const std::uint64_t incarnation = report.incarnation();
  // More silent nodes mean overload, which more pings would make worse.
  constexpr std::size_t kMaxPingCount = 8;
  const Time ping_time = context_.get_running_time();
  if (ping_times_.size() == kMaxPingCount ||
      !ping_times_.emplace(node, ping_time).second) {
    return;
  }
  const Time silence_start_time = ping_time - report.duration();
  // Those delays include TLS handshakes, and have a longer timeout already.
  const bool is_recovering = context_.backoff.is_recovering();
  context_.messenger.call_peer<pb::PingReply>(
      node, Lane::kLive, pb::PingRequest(),
      2 * context_.get_failure_timeout(node),
      [=, this](const absl::StatusOr<pb::PingReply>& reply) {
        ping_times_.erase(node);
        if (is_recovering || !reply.ok() || reply->incarnation() != incarnation)
          return;
        // A later reply ends a failure, not a delay. If this limit grew with
        // the timeout, each failure could lengthen the timeout for the next.
        const Time now = context_.get_running_time();
        if (now - ping_time > 2 * context_.get_settings().failure_timeout())
          return;
        // If it was evicted meanwhile, an equal delay does not evict it again.
        context_.backoff.get_delays().record_delay(
            create_delay(now - silence_start_time, reporter, node), now);
      });
}

}  // namespace twinwarp
