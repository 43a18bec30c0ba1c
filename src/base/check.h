#pragma once

#include <cstdio>
#include <cstdlib>

// Aborts if an invariant does not hold, in every build type. Not for invalid
// input, which is reported with absl::Status.
#define TWINWARP_CHECK(condition)                                       \
  do {                                                                  \
    if (!(condition)) [[unlikely]] {                                    \
      std::fprintf(stderr, "%s:%d: invariant violated: %s\n", __FILE__, \
                   __LINE__, #condition);                               \
      std::abort();                                                     \
    }                                                                   \
  } while (false)
