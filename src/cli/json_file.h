#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/files.h"
#include "cli/command.h"

namespace twinwarp {

// Throws a CommandError that names `path` and the position of a syntax error.
inline nlohmann::json read_json_file(const std::string& path) {
  try {
    return nlohmann::json::parse(get_or_throw(read_file(path)));
  } catch (const nlohmann::json::exception& error) {
    throw CommandError(path + " is not valid JSON: " + error.what());
  }
}

}  // namespace twinwarp
