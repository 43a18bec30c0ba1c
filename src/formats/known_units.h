#pragma once

#include <string_view>

namespace twinwarp {

// Whether `text` is a common unit, such as "kA", "l/min" or "Celsius". Any
// other text after a number may be an error message.
bool is_known_unit(std::string_view text);

}  // namespace twinwarp
