#pragma once

#include <atomic>
#include <cstddef>

#include "kernel/event.h"

namespace twinwarp {

struct StateUsage {
  std::size_t size_bytes = 0;
  ObjectIndex largest_object = 0;
};

// Samples the size of an engine's states, which changes can make unbounded.
class StateMeter {
 public:
  // Call it within each executor task of the run.
  void record_slice(const auto& engine) {
    if (slice_count_++ % kSlicesPerSample != 0) return;
    const std::size_t size_bytes = engine.count_state_bytes();
    // A run whose states do not grow searches only once.
    if (size_bytes > searched_size_bytes_ + searched_size_bytes_ / 8) {
      searched_size_bytes_ = size_bytes;
      largest_object_ = engine.find_largest_object();
    }
    size_bytes_ = size_bytes;
  }

  // Thread-safe.
  StateUsage get_usage() const { return {size_bytes_, largest_object_}; }

 private:
  // The events of this many slices add a few MiB at most.
  static constexpr std::size_t kSlicesPerSample = 16;

  std::size_t slice_count_ = 0;
  std::size_t searched_size_bytes_ = 0;
  std::atomic<std::size_t> size_bytes_ = 0;
  std::atomic<ObjectIndex> largest_object_ = 0;
};

}  // namespace twinwarp
