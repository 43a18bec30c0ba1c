#pragma once

#include <fmt/format.h>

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
// is replaced atomically; a symbolic link, pipe or device is written through.
inline void write_output_file(const std::string& path,
                              std::string_view contents) {
  std::error_code ignored;
  // A second descriptor would overwrite the command's other output.
  if (std::filesystem::equivalent(path, "/dev/stdout", ignored)) {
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
  absl::Status result = write_file_durably(temporary, contents);
  if (result.ok()) result = rename_durably(temporary, path);
  if (result.ok()) return;
  std::filesystem::remove(temporary, ignored);
  std::filesystem::remove(temporary + ".new", ignored);
  throw CommandError(
      fmt::format("{}: {}", path, std::string(result.message())));
}

}  // namespace twinwarp
