#pragma once

#include <cstddef>
#include <span>
#include <string>

namespace twinwarp {

struct BuiltSpan {
  // How many of the segments it covers; at least 1.
  std::size_t segment_count = 1;
  // Empty if those segments are better kept as they are.
  std::string encoded;
};

// Merges the longest suitable prefix of the consecutive encoded `segments` into
// a span with one checkpoint. Decodes the result again, and returns it only if
// it has exactly their history. Thread-safe. Requires: !segments.empty().
BuiltSpan build_span(std::span<const std::string> segments);

}  // namespace twinwarp
