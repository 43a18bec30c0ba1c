#pragma once

#include <type_traits>

namespace twinwarp {

// Requires: dividend >= 0 and divisor > 0.
template <typename Integer>
Integer divide_rounding_up(Integer dividend,
                           std::type_identity_t<Integer> divisor) {
  return dividend / divisor + (dividend % divisor == 0 ? 0 : 1);
}

}  // namespace twinwarp
