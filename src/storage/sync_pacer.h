#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace twinwarp {

// Spaces the syncs of the log while ingest keeps a small machine busy. Each
// sync, and each reply that follows one, then serves more requests. That frees
// a tenth of a core, and costs up to kPacedInterval; see
// journal/ingest-cost.md.
class SyncPacer {
 public:
  static constexpr Duration kPacedInterval = 5 * kMillisecond;
  static constexpr Duration kWindowDuration = 250 * kMillisecond;

  SyncPacer(Time now, Duration cpu_time)
      : window_time_(now), window_cpu_time_(cpu_time) {}

  // Returns the earliest start of the next sync. `get_cpu_time()` is the CPU
  // time of the process, divided by the number of cores.
  template <typename Function>
  Time record_sync(Time now, std::size_t byte_count, Function get_cpu_time) {
    // What-ifs also use the CPU, but write nothing.
    constexpr Duration kMaxTimePerByte = kMicrosecond;
    // The kernel's work for the network and the disk takes as much again.
    const int min_cpu_percent = is_pacing_ ? 12 : 20;
    window_bytes_ += static_cast<std::int64_t>(byte_count);
    if (const Duration elapsed = now - window_time_;
        elapsed >= kWindowDuration) {
      const Duration cpu_time = get_cpu_time();
      is_pacing_ =
          window_bytes_ * kMaxTimePerByte >= elapsed &&
          (cpu_time - window_cpu_time_) * 100 >= elapsed * min_cpu_percent;
      window_time_ = now;
      window_cpu_time_ = cpu_time;
      window_bytes_ = 0;
    }
    return is_pacing_ ? now + kPacedInterval : now;
  }

  bool is_pacing() const { return is_pacing_; }

 private:
  Time window_time_;
  Duration window_cpu_time_;
  std::int64_t window_bytes_ = 0;
  bool is_pacing_ = false;
};

}  // namespace twinwarp
