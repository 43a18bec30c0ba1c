#pragma once

#include <algorithm>
#include <cstddef>
#include <set>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "history/reading_set.h"
#include "model/partitioned_model.h"

namespace twinwarp {

// An engine holds all readings of one timestamp in memory. So an LP admits, for
// each timestamp, its sensor count plus this many, or plus none if that is one
// of the FullTimestamps.
inline constexpr std::size_t kMaxExtraReadingsPerTimestamp = 131072;

inline std::size_t count_readings_at(const ReadingSet& readings, Time time) {
  return readings.count_before(find_reading_after(readings, time)) -
         readings.count_before(readings.lower_bound({time}));
}

// The timestamps for which the replicas of a node have as many readings as its
// engine can hold. All replicas count, because a failover makes them primaries.
class FullTimestamps {
 public:
  explicit FullTimestamps(std::size_t memory_budget_bytes)
      : max_count_(std::max(memory_budget_bytes / kBytesPerReading,
                            2 * kMaxExtraReadingsPerTimestamp)) {}

  bool contains_time(Time time) const { return times_.contains(time); }

  // Call this for each admitted reading. It samples them, because a count
  // visits every replica.
  void record_reading(Time time,
                      absl::FunctionRef<std::size_t()> count_stored) {
    if (++reading_count_ % kSampleInterval == 0 && count_stored() >= max_count_)
      times_.insert(time);
  }
  void erase_times_through(Time time) {
    times_.erase(times_.begin(), times_.upper_bound(time));
  }

 private:
  // About twice what the engine needs, since the last batch exceeds the limit.
  static constexpr std::size_t kBytesPerReading = 512;
  // A prime, so that no usual period of batches hides a timestamp.
  static constexpr std::size_t kSampleInterval = 16381;

  const std::size_t max_count_;
  std::size_t reading_count_ = 0;
  std::set<Time> times_;
};

// Applies these limits to the new readings of one batch.
class TimestampQuota {
 public:
  TimestampQuota(const PartitionedModel& model,
                 const FullTimestamps& full_times, std::size_t batch_size)
      : model_(model), full_times_(full_times), batch_size_(batch_size) {}

  // Returns false if `lp` has no room for a further reading at `time`. `stored`
  // has the readings of `lp`, without those of the batch.
  bool reserve_reading(LpIndex lp, const ReadingSet& stored, Time time) {
    const std::size_t extra_count =
        full_times_.contains_time(time) ? 0 : kMaxExtraReadingsPerTimestamp;
    if (stored.size() + batch_size_ <= extra_count) return true;
    const auto first = stored.lower_bound({time});
    const auto last = find_reading_after(stored, time);
    if (batch_size_ <= extra_count &&
        first.skip_readings(extra_count - batch_size_, last) == last) {
      return true;
    }
    const auto [entry, is_new] = free_counts_.try_emplace({lp, time});
    if (is_new) {
      const std::size_t limit =
          extra_count + std::ranges::count(model_.sensor_lps, lp);
      entry->second = limit - std::min(limit, count_readings_at(stored, time));
    }
    if (entry->second == 0) return false;
    --entry->second;
    return true;
  }

 private:
  const PartitionedModel& model_;
  const FullTimestamps& full_times_;
  const std::size_t batch_size_;
  absl::flat_hash_map<std::pair<LpIndex, Time>, std::size_t> free_counts_;
};

}  // namespace twinwarp
