#pragma once

#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// The parts that a source without an interval may supply at once.
inline constexpr std::uint32_t kMaxInstantSupply = 2 * kMaxInstantCapacity;

// Returns for each object how many parts it can pass on in zero time, or
// nothing if it leads into a loop in which no object takes time.
std::vector<std::optional<double>> bound_instant_supplies(
    const PlantDefinition& plant,
    absl::FunctionRef<const Parameters&(ObjectIndex)> get_parameters);

}  // namespace twinwarp::plant
