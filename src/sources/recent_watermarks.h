#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/time.h"

namespace twinwarp {

// The last distinct watermarks of a source, which identify repeats of their
// requests. Adding the highest one reads no other.
class RecentWatermarks {
 public:
  void add_watermark(Time watermark) {
    if (!watermarks_.empty() &&
        (watermark == last_added_ || has_watermark(watermark)))
      return;
    last_added_ = watermark;
    highest_ = std::max(highest_, watermark);
    if (watermarks_.size() < kMaxCount) return watermarks_.push_back(watermark);
    watermarks_[oldest_index_] = watermark;
    oldest_index_ = (oldest_index_ + 1) % kMaxCount;
  }
  bool has_watermark(Time watermark) const {
    return watermark <= highest_ &&
           std::ranges::count(watermarks_, watermark) > 0;
  }
  // In no particular order.
  const std::vector<Time>& get_watermarks() const { return watermarks_; }

 private:
  // At 10 requests a second, these cover more than the default max_hold.
  static constexpr std::size_t kMaxCount = 128;

  // A ring buffer.
  std::vector<Time> watermarks_;
  std::size_t oldest_index_ = 0;
  Time last_added_ = kMinTime;
  Time highest_ = kMinTime;
};

}  // namespace twinwarp
