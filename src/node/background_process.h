#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

// Processes that outlive their launcher. Each holds a POSIX lock on its lock
// file, and the kernel reports the holder, so a process id is never stale.
namespace twinwarp {

// Runs this program with `arguments` in a new process group, whose id it
// returns. Both output streams are appended to `log_file`.
absl::StatusOr<pid_t> start_background_process(
    std::vector<std::string> arguments, const std::filesystem::path& log_file,
    const std::filesystem::path& lock_file);

std::optional<pid_t> find_background_process(
    const std::filesystem::path& lock_file);

// Sends SIGTERM, and later SIGKILL, until every process has exited.
absl::Status stop_background_processes(
    std::span<const std::filesystem::path> lock_files);

}  // namespace twinwarp
