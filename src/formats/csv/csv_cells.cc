#include "formats/csv/csv_cells.h"

#include <fmt/format.h>

#include "absl/strings/str_replace.h"

namespace twinwarp {

std::string format_text_cell(const std::string& text) {
  const bool is_formula =
      text.find_first_of("=+-@\t\r\n") < text.size() &&
      text.find_first_of("=+-@\t\r\n") == text.find_first_not_of(' ');
  return fmt::format("\"{}{}\"", is_formula ? "'" : "",
                     absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

}  // namespace twinwarp
