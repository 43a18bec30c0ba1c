#pragma once

#include <optional>
#include <string>

#include "cli/command.h"
#include "http/request_parsing.h"

namespace twinwarp {

inline void add_time_option(CLI::App& command, const char* name,
                            std::optional<Time>& time, const char* help) {
  command.add_option_function<std::string>(
      name,
      [&time, name](const std::string& text) {
        time = get_or_throw(add_field_name(parse_time(text), name));
      },
      help);
}

}  // namespace twinwarp
