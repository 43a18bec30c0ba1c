#pragma once

#include <utility>

#include "cluster/control.pb.h"
#include "commit/coordinator_client.h"
#include "flow/request_control.h"
#include "rpc/retry.h"

namespace twinwarp {

// Gets a fence from the coordinator, calls `check_awaited`, and then sends
// `request` with the fence. Whatever the client does after it has abandoned the
// request therefore follows the fence, which FenceTable then refuses. All three
// steps are repeated after a refusal, for up to kRequestTimeout.
template <typename Reply, typename Request>
void send_fenced_command(const NodeContext& context,
                         CoordinatorClient& coordinator, const Request& request,
                         RequestCheck check_awaited, Callback<Reply> done) {
  const RetrySchedule retries = context.create_request_schedule();
  const auto send_request = [=, &context, &coordinator](
                                const Callback<Reply>& finish_attempt,
                                const absl::StatusOr<pb::CommandFence>& fence) {
    const absl::Status status = fence.ok() ? check_awaited() : fence.status();
    if (!status.ok()) return done(status);
    Request fenced_request = request;
    *fenced_request.mutable_fence() = *fence;
    coordinator.call_coordinator<Reply>(
        fenced_request, retries.get_remaining_time(context.get_running_time()),
        [finish_attempt](absl::StatusOr<Reply> reply) {
          if (absl::IsAborted(reply.status()))
            reply = absl::UnavailableError(reply.status().message());
          finish_attempt(std::move(reply));
        });
  };
  run_with_retries<Reply>(
      context.tasks, retries,
      [&coordinator, send_request](Duration timeout, int,
                                   Callback<Reply> finish_attempt) {
        coordinator.call_coordinator<pb::CommandFence>(
            pb::CommandFenceRequest(), timeout,
            std::bind_front(send_request, std::move(finish_attempt)));
      },
      done);
}

}  // namespace twinwarp
