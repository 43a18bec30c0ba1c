#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <string_view>

#include "kernel/reading.h"

namespace twinwarp {

// `source` is empty for an anonymous writer. History stores the result.
inline SourceId compute_source_id(std::string_view source) {
  if (source.empty()) return 0;
  return std::max<SourceId>(XXH32(source.data(), source.size(), 0), 1);
}

}  // namespace twinwarp
