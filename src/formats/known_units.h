#pragma once

#include <string_view>

namespace twinwarp {

// Whether `text` is a common unit, such as "kA", "l/min" or "Celsius". Any
// other text after a number may be an error message.
bool is_known_unit(std::string_view text);

// Whether both are common units of one quantity with different scales, as "ka"
// and "a". They are in lower case, except for the prefix M, and without "°".
bool have_different_scales(std::string_view first, std::string_view second);

}  // namespace twinwarp
