#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "kernel/huge_page_vector.h"

namespace twinwarp {

// What the pending-event structures sort and move in place of an event.
struct QueueEntry {
  Time time;
  // The index of the event in EventQueue's pool.
  std::uint32_t slot;
  // The engine's index of the receiver, for prefetching.
  std::uint32_t object;
};

// A hierarchical timing wheel (Varghese and Lauck, 1987) that yields its
// entries in sorted runs. A bucket is split only if it is too large for one
// run, so the resolution adapts to the density of events without tuning.
class TimeBuckets {
 public:
  static constexpr std::size_t kMaxRunSize = 1024;

  void reserve_entries(std::size_t count) { entries_.reserve(2 * count); }

  // Every stored entry is later than this time.
  Time get_drained_time() const { return drained_time_; }

  // Requires: entry.time > get_drained_time().
  void push_entry(const QueueEntry& entry) {
    const std::uint64_t position = get_position(entry.time);
    const int level =
        (63 - __builtin_clzll((position ^ base_) | 1)) / kDigitBits;
    const std::uint64_t digit =
        (position >> (level * kDigitBits)) % kDigitCount;
    Bucket& bucket = buckets_[level * kDigitCount + digit];
    const std::size_t offset = bucket.count++ % kBlockSize;
    if (offset == 0) {
      occupied_[level] |= std::uint64_t{1} << digit;
      add_block(bucket);
    }
    entries_[bucket.last_block * kBlockSize + offset] = entry;
  }

  // Replaces `run` with the earliest entries, sorted by time, and removes them.
  // It exceeds `size_limit`, at most kMaxRunSize, only to keep equal times
  // together. It is empty only if no entry is left.
  void extract_run(std::size_t size_limit, std::vector<QueueEntry>& run);

  // Appends every entry to `entries`.
  void list_entries(std::vector<QueueEntry>& entries) const;

 private:
  static constexpr int kDigitBits = 6;
  static constexpr std::size_t kDigitCount = 1 << kDigitBits;
  static constexpr std::size_t kLevelCount = 11;
  static constexpr std::size_t kBlockSize = 32;

  // A list of blocks, linked from the last, of which only the last is partial.
  struct Bucket {
    std::uint32_t count = 0;
    std::uint32_t last_block = 0;
  };

  // Maps Time to unsigned integers, preserving the order.
  static std::uint64_t get_position(Time time) {
    return static_cast<std::uint64_t>(time) ^ (std::uint64_t{1} << 63);
  }

  void add_block(Bucket& bucket);
  template <typename Visitor>
  void visit_blocks(Bucket bucket, Visitor visit) const;
  template <typename Visitor>
  void drain_bucket(Bucket bucket, Visitor visit);
  void sort_bucket(Bucket bucket, int span_bits, std::vector<QueueEntry>& run);

  // An entry's level is the highest digit in which it differs from base_.
  std::uint64_t base_ = 0;
  Time drained_time_ = kMinTime;
  std::array<std::uint64_t, kLevelCount> occupied_{};
  std::array<Bucket, kLevelCount * kDigitCount> buckets_{};
  HugePageVector<QueueEntry> entries_;
  std::vector<std::uint32_t> previous_blocks_;
  std::vector<std::uint32_t> free_blocks_;
};

}  // namespace twinwarp
