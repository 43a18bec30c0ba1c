#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>

namespace twinwarp {

// Bounds the total size of the work in progress. Not thread-safe.
class Quota {
 public:
  // Returns its amount to the quota when the last copy is destroyed, which may
  // be after the quota's destruction.
  using Reservation = std::shared_ptr<const void>;

  explicit Quota(std::size_t limit) : limit_(limit) {}

  // Returns null if `amount` does not fit beside the other reservations. An
  // amount above the limit fits if there are none, and 0 always fits.
  Reservation reserve_amount(std::size_t amount) {
    if (amount > 0 && *used_ > 0 && *used_ + amount > limit_) return nullptr;
    *used_ += amount;
    return {used_.get(),
            [used = used_, amount](const void*) { *used -= amount; }};
  }

  void reduce_limit(std::size_t limit) { limit_ = std::min(limit_, limit); }
  std::size_t get_limit() const { return limit_; }
  std::size_t get_used_amount() const { return *used_; }

 private:
  std::size_t limit_;
  const std::shared_ptr<std::size_t> used_ = std::make_shared<std::size_t>(0);
};

}  // namespace twinwarp
