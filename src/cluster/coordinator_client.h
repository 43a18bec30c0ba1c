#pragma once

#include <memory>
#include <string>
#include <utility>

#include "cluster/node_context.h"

namespace twinwarp {

// Calls whichever control node is the coordinator, retrying through failover.
// Requests must be idempotent.
class CoordinatorClient {
 public:
  explicit CoordinatorClient(const NodeContext& context) : context_(context) {}

  void set_coordinator(NodeIndex coordinator) { coordinator_ = coordinator; }

  // Fails with kUnavailable if no coordinator answers within `timeout`.
  template <typename Reply, typename Request>
  void call_coordinator(const Request& request, Duration timeout,
                        Callback<Reply> done) {
    send_attempt(std::make_shared<Call<Request, Reply>>(Call<Request, Reply>{
        request, std::move(done), context_.get_running_time() + timeout}));
  }

 private:
  template <typename Request, typename Reply>
  struct Call {
    Request request;
    Callback<Reply> done;
    Time deadline = 0;
    // The most informative failure so far.
    std::string reason = "no three control nodes agree on a coordinator";
  };

  template <typename Request, typename Reply>
  void send_attempt(std::shared_ptr<Call<Request, Reply>> call) {
    const Duration remaining = call->deadline - context_.get_running_time();
    if (remaining <= 0) {
      return call->done(absl::UnavailableError(
          "the coordinator cannot be reached: " + call->reason));
    }
    const NodeIndex target = coordinator_;
    context_.messenger.call_peer<Reply>(
        target, Lane::kLive, call->request,
        std::min(remaining, context_.get_failure_timeout()),
        [this, call, target](absl::StatusOr<Reply> reply) {
          if (!absl::IsUnavailable(reply.status())) {
            coordinator_ = target;
            return call->done(std::move(reply));
          }
          if (reply.status().message().size() > call->reason.size()) {
            call->reason = std::string(reply.status().message());
          }
          if (coordinator_ == target) {
            coordinator_ = (target + 1) % context_.get_voter_count();
          }
          context_.tasks.schedule_timer(kRetryDelay,
                                        [this, call] { send_attempt(call); });
        });
  }

  const NodeContext& context_;
  NodeIndex coordinator_ = 0;
};

}  // namespace twinwarp
