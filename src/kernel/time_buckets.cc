#include "kernel/time_buckets.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace twinwarp {
namespace {

constexpr std::size_t kMaxInsertionSortBinSize = 16;

void sort_by_insertion(std::vector<QueueEntry>& run) {
  for (std::size_t next = 1; next < run.size(); ++next) {
    if (run[next - 1].time <= run[next].time) continue;
    const QueueEntry entry = run[next];
    std::size_t index = next;
    for (; index > 0 && run[index - 1].time > entry.time; --index) {
      run[index] = run[index - 1];
    }
    run[index] = entry;
  }
}

}  // namespace

void TimeBuckets::add_block(Bucket& bucket) {
  if (free_blocks_.empty()) {
    free_blocks_.push_back(static_cast<std::uint32_t>(previous_blocks_.size()));
    previous_blocks_.emplace_back();
    entries_.resize(entries_.size() + kBlockSize);
  }
  previous_blocks_[free_blocks_.back()] =
      std::exchange(bucket.last_block, free_blocks_.back());
  free_blocks_.pop_back();
}

// Calls visit(block, entry_count).
template <typename Visitor>
void TimeBuckets::visit_blocks(Bucket bucket, Visitor visit) const {
  while (bucket.count > 0) {
    const std::uint32_t block = bucket.last_block;
    const std::uint32_t count = (bucket.count - 1) % kBlockSize + 1;
    bucket = {bucket.count - count, previous_blocks_[block]};
    for (std::size_t offset = 0; offset < kBlockSize;
         offset += kCacheLineSize / sizeof(QueueEntry)) {
      __builtin_prefetch(&entries_[bucket.last_block * kBlockSize + offset]);
    }
    visit(block, count);
  }
}

// Calls visit(entry), which may push entries, and frees the blocks.
template <typename Visitor>
void TimeBuckets::drain_bucket(Bucket bucket, Visitor visit) {
  visit_blocks(bucket, [&](std::uint32_t block, std::size_t count) {
    for (std::size_t offset = 0; offset < count; ++offset) {
      visit(QueueEntry(entries_[block * kBlockSize + offset]));
    }
    free_blocks_.push_back(block);
  });
}

// A counting sort on the leading bits leaves few inversions, unless the times
// are clustered.
void TimeBuckets::sort_bucket(Bucket bucket, int span_bits,
                              std::vector<QueueEntry>& run) {
  const int bin_bits =
      std::min(span_bits, static_cast<int>(std::bit_width(bucket.count)) + 1);
  const auto get_bin = [shift = span_bits - bin_bits,
                        base = base_](const QueueEntry& entry) {
    return (get_position(entry.time) - base) >> shift;
  };
  std::array<std::uint32_t, 4 * kMaxRunSize> bin_offsets;
  const std::size_t bin_count = std::size_t{1} << bin_bits;
  std::fill_n(bin_offsets.begin(), bin_count, 0);
  visit_blocks(bucket, [&](std::uint32_t block, std::size_t count) {
    for (std::size_t offset = 0; offset < count; ++offset) {
      ++bin_offsets[get_bin(entries_[block * kBlockSize + offset])];
    }
  });
  std::uint32_t max_bin_size = 0;
  std::uint32_t total = 0;
  for (std::size_t bin = 0; bin < bin_count; ++bin) {
    max_bin_size = std::max(max_bin_size, bin_offsets[bin]);
    total += std::exchange(bin_offsets[bin], total);
  }
  run.resize(bucket.count);
  drain_bucket(bucket, [&](const QueueEntry& entry) {
    run[bin_offsets[get_bin(entry)]++] = entry;
  });
  if (max_bin_size <= kMaxInsertionSortBinSize) return sort_by_insertion(run);
  std::sort(run.begin(), run.end(),
            [](const QueueEntry& left, const QueueEntry& right) {
              return left.time < right.time;
            });
}

void TimeBuckets::extract_run(std::size_t size_limit,
                              std::vector<QueueEntry>& run) {
  for (std::size_t level = 0; level < kLevelCount;) {
    if (occupied_[level] == 0) {
      ++level;
      continue;
    }
    const std::uint64_t digit = std::countr_zero(occupied_[level]);
    occupied_[level] &= occupied_[level] - 1;
    const Bucket bucket =
        std::exchange(buckets_[level * kDigitCount + digit], {});
    const int span_bits = static_cast<int>(level) * kDigitBits;
    base_ = ((base_ >> span_bits) / kDigitCount * kDigitCount + digit)
            << span_bits;
    if (bucket.count <= size_limit || level == 0) {
      sort_bucket(bucket, span_bits, run);
      // Later entries of the same span go to the lower levels.
      drained_time_ = run.back().time;
      return;
    }
    drain_bucket(bucket, [&](const QueueEntry& entry) { push_entry(entry); });
    level = 0;
  }
  run.clear();
}

void TimeBuckets::list_entries(std::vector<QueueEntry>& entries) const {
  for (const Bucket& bucket : buckets_) {
    visit_blocks(bucket, [&](std::uint32_t block, std::size_t count) {
      const QueueEntry* first = &entries_[block * kBlockSize];
      entries.insert(entries.end(), first, first + count);
    });
  }
}

}  // namespace twinwarp
