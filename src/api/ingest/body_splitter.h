#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace twinwarp {

// Consecutive entries of a JSON array, with the commas between them.
struct ArraySlice {
  std::string_view text;
  std::size_t entry_count = 0;
  // It is one entry with far more tokens than any reading has.
  bool is_oversized = false;
};

struct SplitBody {
  // The body without the text of `slices` and the commas between them.
  std::string remainder;
  std::vector<ArraySlice> slices;
};

// Cuts the entries of the first array in a top-level field out of `body`, so
// that no piece takes a parser much memory. `body` is valid JSON if the
// remainder is, and each slice is a list of `entry_count` values.
absl::StatusOr<SplitBody> split_body(std::string_view body);

}  // namespace twinwarp
