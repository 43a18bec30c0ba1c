#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// Commands with the same subject can undo each other.
std::string describe_command_subject(const pb::CloseSourceRequest& request);
std::string describe_command_subject(const pb::DrainRequest& request);
std::string describe_command_subject(const pb::SettingsChange& request);

// Keeps a command that a paused node or a cut link has delayed from undoing a
// later one. The coordinator of an epoch has one; see send_fenced_command.
class FenceTable {
 public:
  FenceTable(const Clock& clock, const pb::Configuration& configuration)
      : clock_(clock), configuration_(configuration) {}

  pb::CommandFence issue_fence() const;

  // Fails with kAborted if `fence` is from another epoch, is older than
  // kRequestTimeout, or precedes an admitted command with the same `subject`.
  absl::Status admit_command(const pb::CommandFence& fence,
                             const std::string& subject);

 private:
  struct AdmittedCommand {
    // Counts from 1.
    std::uint64_t number = 0;
    Time monotonic_time = 0;
  };

  const Clock& clock_;
  const pb::Configuration& configuration_;
  std::uint64_t command_count_ = 0;
  std::map<std::string, AdmittedCommand> last_commands_;
  Time next_expiry_time_ = kMinTime;
};

}  // namespace twinwarp
