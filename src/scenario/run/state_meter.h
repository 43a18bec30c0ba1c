#pragma once

#include <atomic>
#include <cstddef>

namespace twinwarp {

// Samples the size of an engine's states, which changes can make unbounded.
class StateMeter {
 public:
  // Call it within each executor task of the run.
  void record_slice(const auto& engine) {
    if (slice_count_++ % kSlicesPerSample == 0)
      size_bytes_ = engine.count_state_bytes();
  }

  // Thread-safe.
  std::size_t get_size_bytes() const { return size_bytes_; }

 private:
  // The events of this many slices add a few MiB at most.
  static constexpr std::size_t kSlicesPerSample = 16;

  std::size_t slice_count_ = 0;
  std::atomic<std::size_t> size_bytes_ = 0;
};

}  // namespace twinwarp
