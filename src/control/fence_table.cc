#include "control/fence_table.h"

#include <fmt/format.h>

#include "cluster/timeouts.h"

namespace twinwarp {

std::string describe_command_subject(const pb::CloseSourceRequest& request) {
  return "source " + request.source();
}

std::string describe_command_subject(const pb::DrainRequest& request) {
  return fmt::format("node {}", request.node());
}

std::string describe_command_subject(const pb::SettingsChange& /*request*/) {
  return "the settings";
}

pb::CommandFence FenceTable::issue_fence() const {
  pb::CommandFence fence;
  fence.set_epoch(get_epoch_());
  fence.set_command_count(command_count_);
  fence.set_issue_time(clock_.get_monotonic_time());
  return fence;
}

absl::Status FenceTable::check_fence(const pb::CommandFence& fence,
                                     const std::string& subject) const {
  const auto last = last_commands_.find(subject);
  if (fence.epoch() != get_epoch_() ||
      fence.issue_time() < clock_.get_monotonic_time() - kRequestTimeout ||
      (last != last_commands_.end() &&
       fence.command_count() < last->second.number)) {
    return absl::AbortedError(
        fmt::format("the command for {} was delayed for too long", subject));
  }
  return absl::OkStatus();
}

absl::Status FenceTable::admit_command(const pb::CommandFence& fence,
                                       const std::string& subject) {
  const Time now = clock_.get_monotonic_time();
  const Time oldest_time = now - kRequestTimeout;
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kRequestTimeout;
    std::erase_if(last_commands_, [oldest_time](const auto& entry) {
      return entry.second.monotonic_time < oldest_time;
    });
  }
  TWINWARP_RETURN_IF_ERROR(check_fence(fence, subject));
  last_commands_[subject] = {++command_count_, now};
  return absl::OkStatus();
}

}  // namespace twinwarp
