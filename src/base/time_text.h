#pragma once

#include <cstddef>

#include "base/time.h"

namespace twinwarp {

inline constexpr std::size_t kFormattedTimeSize = 30;

// Writes the result of format_time to `output`, and returns its end.
char* write_time(Time time, char* output);

}  // namespace twinwarp
