#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "base/clock.h"
#include "base/status.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// Commands with the same subject can undo each other.
std::string describe_command_subject(const pb::CloseSourceRequest& request);
std::string describe_command_subject(const pb::DrainRequest& request);
std::string describe_command_subject(const pb::SettingsChange& request);

// Keeps a command that a paused node or a cut link has delayed from undoing a
// later one. The coordinator and the scenario scheduler each have one; see
// send_fenced_request.
class FenceTable {
 public:
  FenceTable(const Clock& clock, std::function<std::uint64_t()> get_epoch)
      : clock_(clock), get_epoch_(std::move(get_epoch)) {}

  pb::CommandFence issue_fence() const;

  // Fails with kAborted if `fence` is from another epoch, is older than
  // kRequestTimeout, or precedes an admitted command with the same `subject`.
  absl::Status check_fence(const pb::CommandFence& fence,
                           const std::string& subject) const;
  // Like check_fence, and then voids the earlier fences for `subject`.
  absl::Status admit_command(const pb::CommandFence& fence,
                             const std::string& subject);

 private:
  struct AdmittedCommand {
    // Counts from 1.
    std::uint64_t number = 0;
    Time monotonic_time = 0;
  };

  const Clock& clock_;
  const std::function<std::uint64_t()> get_epoch_;
  std::uint64_t command_count_ = 0;
  std::map<std::string, AdmittedCommand> last_commands_;
  Time next_expiry_time_ = kMinTime;
};

}  // namespace twinwarp
