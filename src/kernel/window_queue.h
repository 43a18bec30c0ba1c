#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "kernel/event.h"
#include "kernel/huge_page_vector.h"

namespace twinwarp {

// Like EventQueue, for the few events of a small group within one window: a
// calendar queue with far more buckets than events, and a bitmap of the
// occupied ones. Its usual path has no comparison that the processor could
// mispredict. Events that share a bucket are ordered by a binary heap.
class WindowQueue {
 public:
  // Requires: the queue is empty. Until the next call, all events are from
  // `start_time` to `end_time`.
  void begin_window(Time start_time, Time end_time) {
    start_time_ = start_time;
    shift_ = std::bit_width(static_cast<std::uint64_t>(end_time - start_time) /
                            kBucketCount);
    drained_bucket_count_ = 0;
  }

  [[gnu::always_inline]] void push_item(const Event& event,
                                        std::uint32_t /*object*/ = 0) {
    if (free_slot_ == kNoSlot) [[unlikely]] {
      add_slot();
    }
    const std::uint64_t bucket = (event.time - start_time_) >> shift_;
    const std::uint32_t slot = free_slot_;
    std::uint32_t& next_slot = next_slots_[slot];
    free_slot_ = next_slot;
    pool_[slot] = event;
    if (bucket < drained_bucket_count_) [[unlikely]] {
      return push_to_heap(slot);
    }
    std::uint64_t& word = occupied_buckets_[bucket / kWordSize];
    const std::uint64_t bit = std::uint64_t{1} << bucket % kWordSize;
    next_slot = (word & bit) != 0 ? buckets_[bucket] : kNoSlot;
    buckets_[bucket] = slot;
    word |= bit;
    occupied_words_ |= std::uint64_t{1} << bucket / kWordSize;
  }

  // Returns the earliest event if it is at or before `time`, or null. Requires:
  // `time` is that of the last popped event.
  const Event* find_first_until(Time time) const {
    return !heap_.empty() && pool_[heap_[0]].time <= time ? &pool_[heap_[0]]
                                                          : nullptr;
  }

  // Returns null if the queue is empty. The result is valid until the next
  // push_item.
  [[gnu::always_inline]] const Event* pop_first_until(Time /*end_time*/) {
    if (!heap_.empty()) return release_slot(pop_from_heap());
    if (occupied_words_ == 0) return nullptr;
    const std::size_t word_index = __builtin_ctzll(occupied_words_);
    std::uint64_t& word = occupied_buckets_[word_index];
    const std::size_t bucket = word_index * kWordSize + __builtin_ctzll(word);
    word &= word - 1;
    occupied_words_ &= occupied_words_ - (word == 0 ? 1 : 0);
    drained_bucket_count_ = bucket + 1;
    const std::uint32_t slot = buckets_[bucket];
    return release_slot(next_slots_[slot] == kNoSlot ? slot
                                                     : drain_bucket(slot));
  }

 private:
  struct HeapOrder {
    bool operator()(std::uint32_t later, std::uint32_t earlier) const {
      return pool[earlier].get_key() < pool[later].get_key();
    }

    const Event* pool;
  };

  static constexpr std::size_t kWordSize = 64;
  static constexpr std::size_t kBucketCount = kWordSize * kWordSize;
  static constexpr std::uint32_t kNoSlot = ~0U;

  const Event* release_slot(std::uint32_t slot) {
    next_slots_[slot] = std::exchange(free_slot_, slot);
    return &pool_[slot];
  }

  [[gnu::noinline]] void add_slot() {
    free_slot_ = pool_.size();
    pool_.emplace_back();
    next_slots_.push_back(kNoSlot);
  }

  // Returns the earliest slot of the list, and moves the others to the heap.
  [[gnu::noinline]] std::uint32_t drain_bucket(std::uint32_t earliest) {
    for (std::uint32_t slot = next_slots_[earliest]; slot != kNoSlot;
         slot = next_slots_[slot]) {
      push_to_heap(HeapOrder{pool_.data()}(earliest, slot)
                       ? std::exchange(earliest, slot)
                       : slot);
    }
    return earliest;
  }

  [[gnu::noinline]] void push_to_heap(std::uint32_t slot) {
    heap_.push_back(slot);
    std::ranges::push_heap(heap_, HeapOrder{pool_.data()});
  }

  [[gnu::noinline]] std::uint32_t pop_from_heap() {
    const std::uint32_t slot = heap_[0];
    std::ranges::pop_heap(heap_, HeapOrder{pool_.data()});
    heap_.pop_back();
    return slot;
  }

  HugePageVector<Event> pool_;
  // Links the slots of each bucket, and the free ones.
  std::vector<std::uint32_t> next_slots_;
  std::uint32_t free_slot_ = kNoSlot;
  Time start_time_ = 0;
  // A bucket spans 2^shift_ ns.
  std::uint64_t shift_ = 0;
  // The events of the first drained_bucket_count_ buckets are in heap_.
  std::uint64_t drained_bucket_count_ = 0;
  std::vector<std::uint32_t> heap_;
  std::uint64_t occupied_words_ = 0;
  std::array<std::uint64_t, kWordSize> occupied_buckets_{};
  // The first slot of each occupied bucket.
  std::array<std::uint32_t, kBucketCount> buckets_{};
};

// The zero-delay events of one instant, in key order. A handler writes its
// outputs into the free space, and they arrive nearly in order, so most events
// are never copied.
class InstantQueue {
 public:
  InstantQueue() = default;
  InstantQueue(const InstantQueue&) = delete;
  InstantQueue& operator=(const InstantQueue&) = delete;

  bool is_empty() const { return head_ == tail_; }
  bool is_full() const { return tail_ == events_.end(); }
  std::span<Event> get_free_space() { return {tail_, events_.end()}; }
  const Event& get_first() const { return *head_; }
  // The result is valid until reclaim_space.
  const Event& pop_first() { return *head_++; }
  // Requires: is_empty().
  void reclaim_space() { head_ = tail_ = events_.data(); }

  // `event` may be in the free space. Later positions there stay unchanged.
  [[gnu::always_inline]] void push_event(const Event& event) {
    Event* position = tail_++;
    if (position != &event) *position = event;
    for (; position != head_ && get_order(position[-1]) > get_order(*position);
         --position) {
      std::swap(position[-1], *position);
    }
  }

 private:
  static std::uint64_t get_order(const Event& event) {
    return std::uint64_t{event.depth} << 32 | event.sender;
  }

  alignas(kCacheLineSize) std::array<Event, 64> events_;
  Event* head_ = events_.data();
  Event* tail_ = head_;
};

// Removes the earliest event of both queues and returns it, or returns null if
// none is at or before `end_time`.
template <typename Queue>
[[gnu::always_inline]] inline const Event* pop_earliest(InstantQueue& instants,
                                                        Queue& queue,
                                                        Time end_time) {
  if (instants.is_empty()) {
    instants.reclaim_space();
  } else {
    const Event& instant = instants.get_first();
    const Event* const other = queue.find_first_until(instant.time);
    if (other == nullptr || instant.get_key() < other->get_key()) {
      return &instants.pop_first();
    }
  }
  return queue.pop_first_until(end_time);
}

}  // namespace twinwarp
