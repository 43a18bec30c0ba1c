#pragma once

#include <functional>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

namespace twinwarp {

// Receives the outcome of an asynchronous operation, exactly once.
template <typename Result>
using Callback = std::function<void(absl::StatusOr<Result>)>;
using StatusCallback = std::function<void(absl::Status)>;

}  // namespace twinwarp

#define TWINWARP_RETURN_IF_ERROR(expression)              \
  do {                                                    \
    if (absl::Status error = (expression); !error.ok()) { \
      return error;                                       \
    }                                                     \
  } while (false)

#define TWINWARP_CONCATENATE_TOKENS(left, right) left##right
#define TWINWARP_CONCATENATE(left, right) \
  TWINWARP_CONCATENATE_TOKENS(left, right)

// Evaluates an absl::StatusOr expression; returns its error or assigns its
// value to `target`, which may be a declaration.
#define TWINWARP_ASSIGN_OR_RETURN(target, expression)          \
  auto TWINWARP_CONCATENATE(result_, __LINE__) = (expression); \
  if (!TWINWARP_CONCATENATE(result_, __LINE__).ok()) {         \
    return TWINWARP_CONCATENATE(result_, __LINE__).status();   \
  }                                                            \
  target = *std::move(TWINWARP_CONCATENATE(result_, __LINE__))
