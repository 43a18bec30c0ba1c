#include "api/events/follower_scheduler.h"

#include <fmt/format.h>

#include <utility>

#include "flow/overload_error.h"

namespace twinwarp {
namespace {

constexpr Duration kMaxAdmissionDelay = 250 * kMillisecond;
constexpr Duration kMaxDeliveryDelay = kSecond;
// Fewer followers are not the cause of a delay.
constexpr std::size_t kMinOverloadDeliveryCount = 16;
constexpr Duration kTransmissionTimePerByte = 2;
// Several seconds of the reference plant, in about 4 MB.
constexpr std::size_t kMaxCachedTextCount = 16384;

}  // namespace

FollowerScheduler::FollowerScheduler(TaskQueue& tasks,
                                     const QueryShareController& share)
    : tasks_(tasks), scheduler_(tasks, WorkClass::kPointQuery, share) {}

absl::Status FollowerScheduler::check_admission() {
  return check_delay(kMaxAdmissionDelay);
}

absl::Status FollowerScheduler::check_delay(Duration max_delay) {
  if (post_times_.size() < kMinOverloadDeliveryCount ||
      tasks_.get_running_time() - post_times_.front() <= max_delay) {
    return absl::OkStatus();
  }
  return create_overload_error(fmt::format(
      "this node has more event followers than it can serve: {} wait for their "
      "events; use another node, or narrower filters",
      post_times_.size()));
}

void FollowerScheduler::post_delivery(StatusCallback deliver) {
  post_times_.push_back(tasks_.get_running_time());
  scheduler_.post_step([this, deliver = std::move(deliver)] {
    const absl::Status status = check_delay(kMaxDeliveryDelay);
    post_times_.pop_front();
    if (text_cache_.size() > kMaxCachedTextCount) text_cache_.clear();
    deliver(status);
  });
}

void FollowerScheduler::charge_chunk(std::size_t size_bytes) {
  scheduler_.charge_time(static_cast<Duration>(size_bytes) *
                         kTransmissionTimePerByte);
}

}  // namespace twinwarp
