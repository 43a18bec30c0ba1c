#include "cluster/coordinator_client.h"

#include <algorithm>
#include <vector>

namespace twinwarp {
namespace {

// Bounds the control nodes' load while every node searches.
constexpr Duration kRetryDelayPerNode = 400 * kMicrosecond;

}  // namespace

void CoordinatorClient::set_coordinator(NodeIndex coordinator) {
  coordinator_ = coordinator;
  is_searching_ = false;
  reason_ = kDefaultReason;
  for (Call& call : std::exchange(waiting_calls_, {}))
    send_call(std::move(call));
}

void CoordinatorClient::tick() {
  if (waiting_calls_.empty()) return;
  const Time now = context_.get_running_time();
  std::vector<StatusCallback> expired;
  std::erase_if(waiting_calls_, [&](const Call& call) {
    if (call.deadline <= now) expired.push_back(call.fail);
    return call.deadline <= now;
  });
  if (!waiting_calls_.empty() && now >= retry_time_) {
    retry_time_ = kMaxTime;
    send_call(std::move(waiting_calls_.front()));
    waiting_calls_.pop_front();
  }
  for (const StatusCallback& fail : expired) fail(create_timeout_error());
}

void CoordinatorClient::record_failure(const absl::Status& status) {
  const Time now = context_.get_running_time();
  // It may name nodes that have returned since.
  if (now - reason_time_ > kRequestTimeout) reason_ = kDefaultReason;
  if (status.message().size() < reason_.size()) return;
  reason_ = std::string(status.message());
  reason_time_ = now;
}

void CoordinatorClient::start_call(Call call) {
  if (is_searching_) return waiting_calls_.push_back(std::move(call));
  send_call(std::move(call));
}

void CoordinatorClient::send_call(Call call) {
  const NodeIndex target = coordinator_;
  const Duration timeout = std::min(call.deadline - context_.get_running_time(),
                                    context_.get_call_timeout());
  call.send(target, timeout, [this, target, call](const absl::Status& status) {
    if (!absl::IsUnavailable(status)) return set_coordinator(target);
    record_failure(status);
    if (coordinator_ == target) {
      coordinator_ = context_.voters.get_successor(target);
    }
    is_searching_ = true;
    retry_time_ = context_.get_running_time() +
                  std::max(RetryPolicy().initial_delay,
                           context_.get_member_count() * kRetryDelayPerNode);
    waiting_calls_.push_back(call);
  });
}

}  // namespace twinwarp
