#pragma once

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <system_error>

#include "base/files.h"
#include "cli/command.h"
#include "node/secrets.h"

namespace twinwarp {

// Writes a file that the user has named, and touches no other. A regular file
// is replaced atomically, and keeps its owner and mode; a symbolic link, pipe
// or device is written through.
inline void write_output_file(const std::string& path,
                              std::string_view contents) {
  std::error_code ignored;
  // A second descriptor would overwrite the command's other output.
  if (std::filesystem::equivalent(path, "/proc/self/fd/1", ignored)) {
    return fmt::print("{}", contents);
  }
  const auto status = std::filesystem::symlink_status(path);
  if (exists(status) && !is_regular_file(status)) {
    // `equivalent` is false for pipes and devices, so `path` may be stdout.
    std::fflush(stdout);
    if (!(std::ofstream(path) << contents << std::flush)) {
      throw_if_error(get_file_error("write", path));
    }
    return;
  }
  const std::string temporary = std::filesystem::path(path).replace_filename(
      fmt::format("twinwarp-{:x}", generate_random_id()));
  struct stat former = {};
  const bool replaces_file = stat(path.c_str(), &former) == 0;
  absl::Status result =
      write_file_durably(temporary, contents, replaces_file ? 0600 : 0644);
  if (result.ok() && replaces_file) {
    // The group's permissions must not pass to another group.
    if (chown(temporary.c_str(), former.st_uid, former.st_gid) != 0 &&
        chown(temporary.c_str(), -1, former.st_gid) != 0) {
      former.st_mode &= ~S_IRWXG;
    }
    if (chmod(temporary.c_str(), former.st_mode & ACCESSPERMS) != 0)
      result = get_file_error("set the mode of", temporary);
  }
  if (result.ok()) result = rename_durably(temporary, path);
  if (result.ok()) return;
  std::filesystem::remove(temporary, ignored);
  std::filesystem::remove(temporary + ".new", ignored);
  throw CommandError(
      fmt::format("{}: {}", path, std::string(result.message())));
}

}  // namespace twinwarp
