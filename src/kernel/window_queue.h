#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

#include "kernel/event.h"
#include "kernel/huge_page_vector.h"
#include "kernel/time_buckets.h"

namespace twinwarp {

// Like EventQueue, for the few events of a small group within one window.
class WindowQueue {
 public:
  [[gnu::always_inline]] void push_item(const Event& event,
                                        std::uint32_t object) {
    if (free_slots_.empty()) [[unlikely]] {
      free_slots_.push_back(pool_.size());
      pool_.emplace_back();
    }
    const std::uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    pool_[slot] = event;
    const QueueEntry entry = {event.time, slot, object};
    const HeapOrder is_later{pool_.data()};
    if (is_heap_ || entries_.size() - head_ == kMaxSortedCount) [[unlikely]] {
      return push_to_heap(entry);
    }
    QueueEntry* position = &entries_.emplace_back();
    for (const QueueEntry* const first = &entries_[head_];
         position != first && is_later(position[-1], entry); --position) {
      *position = position[-1];
    }
    *position = entry;
  }

  const QueueEntry* find_first() const {
    return entries_.empty() ? nullptr : &entries_[head_];
  }

  [[gnu::always_inline]] const Event& pop_first(const QueueEntry* first) {
    const std::uint32_t slot = first->slot;
    if (is_heap_) [[unlikely]] {
      pop_from_heap();
    } else if (++head_ == entries_.size() || head_ == kMaxHead) {
      erase_popped_entries();
    }
    free_slots_.push_back(slot);
    return pool_[slot];
  }

  const Event& get_item(const QueueEntry& entry) const {
    return pool_[entry.slot];
  }

 private:
  struct HeapOrder {
    bool operator()(const QueueEntry& later, const QueueEntry& earlier) const {
      if (later.time != earlier.time) [[likely]] {
        return earlier.time < later.time;
      }
      return pool[earlier.slot].get_key() < pool[later.slot].get_key();
    }

    const Event* pool;
  };

  static constexpr std::size_t kMaxSortedCount = 64;
  static constexpr std::size_t kMaxHead = 256;

  void erase_popped_entries() {
    entries_.erase(entries_.begin(),
                   entries_.begin() + std::exchange(head_, 0));
  }

  [[gnu::noinline]] void push_to_heap(QueueEntry entry) {
    erase_popped_entries();
    is_heap_ = true;
    entries_.push_back(entry);
    std::ranges::push_heap(entries_, HeapOrder{pool_.data()});
  }

  [[gnu::noinline]] void pop_from_heap() {
    std::ranges::pop_heap(entries_, HeapOrder{pool_.data()});
    entries_.pop_back();
    is_heap_ = !entries_.empty();
  }

  HugePageVector<Event> pool_;
  std::vector<std::uint32_t> free_slots_;
  // Sorted from head_ on. That is also a valid binary heap, which it becomes
  // when it exceeds kMaxSortedCount.
  std::vector<QueueEntry> entries_;
  std::size_t head_ = 0;
  bool is_heap_ = false;
};

// A sorted ring of the zero-delay events of one instant. They arrive nearly in
// key order, so an insertion rarely moves any.
class InstantQueue {
 public:
  bool is_empty() const { return head_ == tail_; }
  bool is_full() const { return tail_ - head_ == kCapacity; }
  const Event& get_first() const { return events_[head_ % kCapacity]; }
  // The result is valid until the next push_event.
  const Event& pop_first() { return events_[head_++ % kCapacity]; }

  [[gnu::always_inline]] void push_event(const Event& event) {
    std::uint32_t index = tail_++;
    for (; index != head_; --index) {
      const Event& previous = events_[(index - 1) % kCapacity];
      if (std::tie(previous.depth, previous.sender) <=
          std::tie(event.depth, event.sender)) {
        break;
      }
      events_[index % kCapacity] = previous;
    }
    events_[index % kCapacity] = event;
  }

 private:
  static constexpr std::uint32_t kCapacity = 16;

  std::array<Event, kCapacity> events_;
  std::uint32_t head_ = 0;
  std::uint32_t tail_ = 0;
};

// Removes the earliest event of both queues and returns it, or returns null if
// none is at or before `end_time`.
template <typename Queue>
[[gnu::always_inline]] inline const Event* pop_earliest(InstantQueue& instants,
                                                        Queue& queue,
                                                        Time end_time) {
  const QueueEntry* const first = queue.find_first();
  if (!instants.is_empty()) {
    const Event& instant = instants.get_first();
    if (first == nullptr || first->time > instant.time ||
        instant.get_key() < queue.get_item(*first).get_key()) {
      return &instants.pop_first();
    }
  } else if (first == nullptr || first->time > end_time) {
    return nullptr;
  }
  return &queue.pop_first(first);
}

}  // namespace twinwarp
