#pragma once

#include <fmt/format.h>

#include <cstddef>

#include "absl/status/status.h"

namespace twinwarp {

// In a run, and while a live change is admitted.
inline constexpr std::size_t kBytesPerChangeValue = 320;

// The part of a node's memory_budget that the changes of one request may take.
// It equals the memory for runs.
inline std::size_t get_change_memory_bytes(std::size_t node_budget_bytes) {
  return node_budget_bytes / 8 * 3;
}

// Fails with kResourceExhausted unless `value_count` fits into `memory_bytes`.
inline absl::Status check_change_value_count(std::size_t value_count,
                                             std::size_t memory_bytes) {
  const std::size_t max_count = memory_bytes / kBytesPerChangeValue;
  if (value_count <= max_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the changes set at least {} single values, and the memory budget allows "
      "{}; select fewer objects or raise the budget",
      value_count, max_count));
}

}  // namespace twinwarp
