#pragma once

// The attribute gnu::flatten, except under a sanitizer, which would instrument
// every inlined copy. See journal/build-time.md.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define TWINWARP_FLATTEN
#else
#define TWINWARP_FLATTEN [[gnu::flatten]]
#endif
