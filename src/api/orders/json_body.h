#pragma once

#include <string_view>

namespace twinwarp {

// curl labels any body as a form by default, so the body decides its format.
inline bool is_json_body(std::string_view text) {
  const std::size_t start = text.find_first_not_of(" \t\r\n");
  return start != std::string_view::npos &&
         (text[start] == '{' || text[start] == '[');
}

}  // namespace twinwarp
