#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "history/reading_set.h"
#include "model/partitioned_model.h"

namespace twinwarp {

// An engine holds all readings of one timestamp in memory. So an LP admits, for
// each timestamp, its sensor count plus this many.
inline constexpr std::size_t kMaxExtraReadingsPerTimestamp = 131072;

// Applies that limit to the new readings of one batch.
class TimestampQuota {
 public:
  TimestampQuota(const PartitionedModel& model, std::size_t batch_size)
      : model_(model), batch_size_(batch_size) {}

  // Returns false if `lp` has no room for a further reading at `time`. `stored`
  // has the readings of `lp`, without those of the batch.
  bool reserve_reading(LpIndex lp, const ReadingSet& stored, Time time) {
    if (stored.size() + batch_size_ <= kMaxExtraReadingsPerTimestamp)
      return true;
    const auto first = stored.lower_bound({time});
    const auto last = find_reading_after(stored, time);
    if (batch_size_ <= kMaxExtraReadingsPerTimestamp &&
        first.skip_readings(kMaxExtraReadingsPerTimestamp - batch_size_,
                            last) == last) {
      return true;
    }
    const auto [entry, is_new] = free_counts_.try_emplace({lp, time});
    if (is_new) {
      const std::size_t limit = kMaxExtraReadingsPerTimestamp +
                                std::ranges::count(model_.sensor_lps, lp);
      entry->second = limit - std::min(limit, stored.count_before(last) -
                                                  stored.count_before(first));
    }
    if (entry->second == 0) return false;
    --entry->second;
    return true;
  }

 private:
  const PartitionedModel& model_;
  const std::size_t batch_size_;
  absl::flat_hash_map<std::pair<LpIndex, Time>, std::size_t> free_counts_;
};

}  // namespace twinwarp
