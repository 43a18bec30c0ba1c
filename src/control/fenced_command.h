#pragma once

#include <utility>

#include "cluster/control.pb.h"
#include "cluster/coordinator_client.h"
#include "cluster/timeouts.h"
#include "flow/request_control.h"
#include "rpc/retry.h"

namespace twinwarp {

template <typename Request>
pb::CommandFenceRequest create_fence_request(const Request& /*request*/) {
  return {};
}

inline pb::CommandFenceRequest create_fence_request(
    const pb::CloseSourceRequest& request) {
  pb::CommandFenceRequest fence_request;
  fence_request.set_closed_source(request.source());
  *fence_request.mutable_areas() = request.areas();
  return fence_request;
}

// Gets a fence, calls `check_awaited`, and then sends `request` with the fence.
// Whatever the client does after it has abandoned the request therefore follows
// the fence, which FenceTable then refuses. All three steps are repeated after
// a refusal. call_decider(message, timeout, callback) calls the node that has
// the FenceTable.
template <typename Reply, typename Request, typename Call>
void send_fenced_request(TaskQueue& tasks, const RetrySchedule& retries,
                         Call call_decider, const Request& request,
                         RequestCheck check_awaited, Callback<Reply> done) {
  const auto send_request = [=, &tasks](
                                const Callback<Reply>& finish_attempt,
                                const absl::StatusOr<pb::CommandFence>& fence) {
    if (absl::IsAborted(fence.status()))
      return finish_attempt(absl::UnavailableError(fence.status().message()));
    if (!fence.ok()) return done(fence.status());
    Request fenced_request = request;
    *fenced_request.mutable_fence() = *fence;
    if (const absl::Status status = check_awaited(); !status.ok()) {
      // The source's watermarks would wait until the fence expires.
      if (fence->announcement_id() != 0) {
        fenced_request.mutable_fence()->set_is_withdrawn(true);
        call_decider(fenced_request, kRequestTimeout,
                     Callback<Reply>([](const absl::StatusOr<Reply>&) {}));
      }
      return done(status);
    }
    call_decider(fenced_request,
                 retries.get_remaining_time(tasks.get_running_time()),
                 Callback<Reply>([finish_attempt](absl::StatusOr<Reply> reply) {
                   if (absl::IsAborted(reply.status()))
                     reply = absl::UnavailableError(reply.status().message());
                   finish_attempt(std::move(reply));
                 }));
  };
  run_with_retries<Reply>(
      tasks, retries,
      [call_decider, send_request,
       fence_request = create_fence_request(request)](
          Duration timeout, int, Callback<Reply> finish_attempt) {
        call_decider(fence_request, timeout,
                     Callback<pb::CommandFence>(std::bind_front(
                         send_request, std::move(finish_attempt))));
      },
      done);
}

// send_fenced_request to the coordinator, for up to kRequestTimeout.
template <typename Reply, typename Request>
void send_fenced_command(const NodeContext& context,
                         CoordinatorClient& coordinator, const Request& request,
                         RequestCheck check_awaited, Callback<Reply> done) {
  send_fenced_request<Reply>(
      context.tasks, context.create_request_schedule(),
      [&coordinator](const auto& message, Duration timeout, auto reply) {
        coordinator.call_coordinator(message, timeout, std::move(reply));
      },
      request, std::move(check_awaited), std::move(done));
}

}  // namespace twinwarp
