#pragma once

#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "cluster/node_context.h"

namespace twinwarp {

// Calls whichever control node is the coordinator, retrying through failover.
// Requests must be idempotent. After a failure only one call at a time searches
// for the coordinator, so that retries cannot keep an election from finishing.
class CoordinatorClient {
 public:
  explicit CoordinatorClient(const NodeContext& context) : context_(context) {}

  // Also repeats the calls that wait for a coordinator.
  void set_coordinator(NodeIndex coordinator);
  void tick();
  bool is_searching() const { return is_searching_; }
  // For a request that has timed out.
  absl::Status create_timeout_error() const {
    return absl::UnavailableError("the coordinator cannot be reached: " +
                                  reason_);
  }

  // Fails with kUnavailable if no coordinator answers within `timeout`.
  template <typename Reply, typename Request>
  void call_coordinator(const Request& request, Duration timeout,
                        Callback<Reply> done) {
    const auto send = [this, request, done](NodeIndex target, Duration limit,
                                            StatusCallback on_reply) {
      context_.messenger.call_peer<Reply>(
          target, Lane::kLive, request, limit,
          [done, on_reply = std::move(on_reply)](absl::StatusOr<Reply> reply) {
            on_reply(reply.status());
            if (!absl::IsUnavailable(reply.status())) done(std::move(reply));
          });
    };
    start_call({send, done, context_.get_running_time() + timeout});
  }

 private:
  static constexpr const char* kDefaultReason =
      "no three control nodes agree on a coordinator";

  struct Call {
    // Sends the request to a node with a timeout, and reports the outcome.
    std::function<void(NodeIndex, Duration, StatusCallback)> send;
    StatusCallback fail;
    Time deadline = 0;
  };

  void record_failure(const absl::Status& status);
  void start_call(Call call);
  void send_call(Call call);

  const NodeContext& context_;
  NodeIndex coordinator_ = context_.voters.get_node(0);
  std::deque<Call> waiting_calls_;
  bool is_searching_ = false;
  // The time of the search's next call; kMaxTime while one is outstanding.
  Time retry_time_ = 0;
  // The most informative recent failure of the search, and its last occurrence.
  std::string reason_ = kDefaultReason;
  Time reason_time_ = 0;
};

}  // namespace twinwarp
