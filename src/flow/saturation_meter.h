#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace twinwarp {

// Detects that ingest leaves a machine no capacity for the work of another
// primary. See journal/saturation.md.
class SaturationMeter {
 public:
  explicit SaturationMeter(std::uint32_t core_count)
      : core_count_(core_count) {}

  // `cpu_time` is that of the protocol thread, and `reading_count` is the total
  // that this node has admitted.
  void record_tick(Time now, Duration cpu_time, std::uint64_t reading_count) {
    if (now - window_time_ < kWindowDuration) return;
    const Duration duration = now - std::exchange(window_time_, now);
    const Duration busy_time =
        cpu_time - std::exchange(window_cpu_time_, cpu_time);
    const auto admitted_count = static_cast<std::int64_t>(
        reading_count - std::exchange(window_reading_count_, reading_count));
    is_saturated_ =
        100 * busy_time >= kMinCpuPercent * duration * core_count_ &&
        admitted_count * kSecond >= kMinReadingRate * duration;
  }

  bool is_saturated() const { return is_saturated_; }

 private:
  // Nodes are most often silent in the first second of a load.
  static constexpr Duration kWindowDuration = 250 * kMillisecond;
  // Of the machine. The network, the disk and the host take as much again.
  static constexpr int kMinCpuPercent = 25;
  // In readings per second. A recovery also keeps a node busy.
  static constexpr std::int64_t kMinReadingRate = 8'000;

  const std::uint32_t core_count_;
  Time window_time_ = 0;
  Duration window_cpu_time_ = 0;
  std::uint64_t window_reading_count_ = 0;
  bool is_saturated_ = false;
};

}  // namespace twinwarp
