#pragma once

#include <cstdint>

namespace twinwarp {

// The sequence of an event whose time is that of its arrival from a queue. Its
// distance from the sensor's previous reading is unknown, so it is no repeated
// sample however close the two times are.
inline constexpr std::uint32_t kQueuedEventSequence = 0xfe000000;

}  // namespace twinwarp
