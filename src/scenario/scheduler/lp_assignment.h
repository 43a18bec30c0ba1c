#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace twinwarp {

// Gives each worker at least one LP, and consecutive ones, such that the
// greatest product of a worker's slowdown and its LPs' costs is minimal.
// Returns the number of LPs of each worker.
// Requires: 1 <= slowdowns.size() <= lp_costs.size(), and positive values.
std::vector<std::uint32_t> assign_consecutive_lps(
    std::span<const double> lp_costs, std::span<const double> slowdowns);

}  // namespace twinwarp
