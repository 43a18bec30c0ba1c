#pragma once

#include <cstdint>
#include <filesystem>

namespace twinwarp {

// Returns the cores that this process may use: those of its CPU affinity, and
// at most the CPU quota of its control groups, rounded up. `root` replaces the
// root directory in tests.
std::uint32_t count_usable_cores(const std::filesystem::path& root = "/");

}  // namespace twinwarp
