#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "base/files.h"
#include "cli/command.h"

namespace twinwarp {

// Writes a file that the user has named, and touches no other. A regular file
// is replaced atomically; a symbolic link, pipe or device is written through.
inline void write_output_file(const std::string& path,
                              std::string_view contents) {
  const auto status = std::filesystem::symlink_status(path);
  if (exists(status) && !is_regular_file(status)) {
    if (!(std::ofstream(path) << contents << std::flush)) {
      throw_if_error(get_file_error("write", path));
    }
    return;
  }
  const std::string temporary = fmt::format("{}.twinwarp-{}", path, getpid());
  throw_if_error(write_file_durably(temporary, contents));
  throw_if_error(rename_durably(temporary, path));
}

}  // namespace twinwarp
