#pragma once

#include <cstdint>

namespace twinwarp {

// Returns kWireVersion. The program twinwarp_next, which the tests upgrade to,
// links another definition.
std::uint32_t get_wire_version();

}  // namespace twinwarp
