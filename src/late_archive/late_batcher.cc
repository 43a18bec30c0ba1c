#include "late_archive/late_batcher.h"

namespace twinwarp {
namespace {

constexpr Duration kBatchInterval = 20 * kMillisecond;

}  // namespace

void LateBatcher::add_readings(const std::vector<Reading>& readings,
                               StatusCallback done) {
  // A voter whose merges fall behind refuses larger blocks first.
  if (readings_.size() + readings.size() > kSmallLateBlockSize) write_batch();
  readings_.insert(readings_.end(), readings.begin(), readings.end());
  callbacks_.push_back(std::move(done));
  if (!is_collecting_) write_batch();
}

void LateBatcher::write_batch() {
  if (callbacks_.empty()) return;
  if (!std::exchange(is_collecting_, true)) {
    tasks_.schedule_timer(kBatchInterval, [this] {
      is_collecting_ = false;
      write_batch();
    });
  }
  write_block_(
      encode_late_block(std::exchange(readings_, {})),
      [callbacks = std::exchange(callbacks_, {})](const absl::Status& status) {
        for (const StatusCallback& done : callbacks) done(status);
      });
}

}  // namespace twinwarp
