#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernel/event.h"
#include "kernel/huge_page_vector.h"
#include "kernel/time_buckets.h"

namespace twinwarp {

// A priority queue of events in key order. Item is Event or derives from it.
//
// The earliest events form a sorted run, which tells the engine what to
// prefetch. New events within or before the run (zero-delay events and
// stragglers) go to a binary heap, and all others to TimeBuckets.
template <typename Item>
class EventQueue {
 public:
  std::size_t get_size() const { return pool_.size() - free_slots_.size(); }
  std::size_t get_memory_bytes() const {
    return get_size() * (sizeof(Item) + sizeof(QueueEntry));
  }
  void reserve_items(std::size_t count) {
    pool_.reserve(count);
    buckets_.reserve_entries(count);
  }

  [[gnu::always_inline]] void push_item(const Item& item,
                                        std::uint32_t object) {
    QueueEntry entry{item.time, 0, object};
    if (free_slots_.empty()) add_slot();
    entry.slot = free_slots_.back();
    free_slots_.pop_back();
    pool_[entry.slot] = item;
    if (entry.time > buckets_.get_drained_time()) {
      buckets_.push_entry(entry);
    } else {
      push_to_heap(entry);
    }
  }

  // Returns the earliest entry, or null. Valid until the next non-const call.
  const QueueEntry* find_first() {
    if (run_index_ == run_.size()) [[unlikely]] {
      if (!heap_.empty()) return heap_.data();
      load_run();
      if (run_.empty()) return nullptr;
    }
    const QueueEntry* first = &run_[run_index_];
    return !heap_.empty() && is_earlier(heap_[0], *first) ? heap_.data()
                                                          : first;
  }

  // Requires: `first` is the result of find_first. The returned item is valid
  // until the next push_item.
  const Item& pop_first(const QueueEntry* first) {
    const std::uint32_t slot = first->slot;
    if (first == heap_.data()) {
      std::pop_heap(heap_.begin(), heap_.end(), get_heap_order());
      heap_.pop_back();
    } else {
      ++run_index_;
    }
    free_slots_.push_back(slot);
    return pool_[slot];
  }

  const Item& get_item(const QueueEntry& entry) const {
    return pool_[entry.slot];
  }

  // The next entries in order, except for those in the heap.
  std::span<const QueueEntry> get_sorted_run() const {
    return std::span(run_).subspan(run_index_);
  }

  // Returns all entries, in a deterministic order.
  std::vector<QueueEntry> list_entries() const {
    std::vector<QueueEntry> entries(heap_.begin(), heap_.end());
    entries.insert(entries.end(), run_.begin() + run_index_, run_.end());
    buckets_.list_entries(entries);
    return entries;
  }

  // Takes linear time, since it does not sort.
  template <typename Predicate>
  void erase_items_if(Predicate should_erase) {
    const std::vector<QueueEntry> entries = list_entries();
    run_.clear();
    run_index_ = 0;
    heap_.clear();
    buckets_ = {};
    for (const QueueEntry& entry : entries) {
      if (should_erase(get_item(entry), entry.object)) {
        free_slots_.push_back(entry.slot);
      } else {
        buckets_.push_entry(entry);
      }
    }
  }

 private:
  static constexpr std::size_t kMinRunSize = 32;

  // The heap may have a whole instant, such as that of an inventory. Reading
  // the pool would cost two cache misses for each comparison then.
  struct HeapEntry : QueueEntry {
    // The next two members of the event's key.
    std::uint64_t depth_and_sender;
  };

  bool is_earlier(const QueueEntry& left, const QueueEntry& right) const {
    if (left.time != right.time) return left.time < right.time;
    return get_item(left).get_key() < get_item(right).get_key();
  }

  auto get_heap_order() const {
    return [this](const HeapEntry& later, const HeapEntry& earlier) {
      return earlier.time == later.time &&
                     earlier.depth_and_sender != later.depth_and_sender
                 ? earlier.depth_and_sender < later.depth_and_sender
                 : is_earlier(earlier, later);
    };
  }

  [[gnu::noinline]] void add_slot() {
    free_slots_.push_back(static_cast<std::uint32_t>(pool_.size()));
    pool_.emplace_back();
  }

  [[gnu::noinline]] void push_to_heap(QueueEntry entry) {
    const Item& item = get_item(entry);
    heap_.push_back({entry, std::uint64_t{item.depth} << 32 | item.sender});
    std::push_heap(heap_.begin(), heap_.end(), get_heap_order());
  }

  [[gnu::noinline]] void load_run() {
    // The larger the run's share of the queue, the more events go to the heap.
    buckets_.extract_run(
        std::clamp(get_size() / 8, kMinRunSize, TimeBuckets::kMaxRunSize),
        run_);
    run_index_ = 0;
    const auto have_equal_times = [](const auto& left, const auto& right) {
      return left.time == right.time;
    };
    for (auto tie = run_.begin();
         (tie = std::adjacent_find(tie, run_.end(), have_equal_times)) !=
         run_.end();) {
      const auto tie_end = std::find_if(
          tie, run_.end(),
          [&](const auto& entry) { return entry.time != tie->time; });
      std::sort(tie, tie_end, [this](const auto& left, const auto& right) {
        return is_earlier(left, right);
      });
      tie = tie_end;
    }
  }

  HugePageVector<Item> pool_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<QueueEntry> run_;
  std::size_t run_index_ = 0;
  std::vector<HeapEntry> heap_;
  TimeBuckets buckets_;
};

}  // namespace twinwarp
