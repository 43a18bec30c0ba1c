#pragma once

#include <string>
#include <string_view>

namespace twinwarp {

// Without it, Excel does not read a file as UTF-8.
inline constexpr std::string_view kCsvByteOrderMark = "\xEF\xBB\xBF";

// Quotes `text`, with a leading apostrophe if a spreadsheet would otherwise
// evaluate it as a formula.
std::string format_text_cell(const std::string& text);

}  // namespace twinwarp
