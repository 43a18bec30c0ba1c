#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernel/event_queue.h"
#include "kernel/snapshot.h"
#include "kernel/transmission.h"

namespace twinwarp {

// The pending events of a Time Warp worker. While it is *blocked*, each block
// of objects has its own queue, and find_next yields one block's events through
// the horizon before the next block's. Otherwise it is an EventQueue, whose
// interface it has. See journal/time-warp-blocks.md.
class BlockedQueue {
 public:
  using ItemPredicate =
      absl::FunctionRef<bool(const Transmission&, std::uint32_t object)>;

  // `object_blocks` is as in TimeWarpOptions. The index of an object is its
  // position in `states`.
  BlockedQueue(std::span<const std::uint32_t> object_blocks,
               std::span<const ObjectState> states);

  bool is_blocked() const { return is_blocked_; }
  // A change moves every event. Does nothing if there are no blocks.
  void set_blocked(bool is_blocked);

  std::size_t get_size() const {
    return ordered_.get_size() + pool_.size() - free_slots_.size();
  }
  std::size_t get_memory_bytes() const {
    return get_size() * (sizeof(Transmission) + sizeof(QueueEntry));
  }
  void reserve_items(std::size_t count) {
    if (!is_blocked_) ordered_.reserve_items(count);
  }

  [[gnu::always_inline]] void push_item(const Transmission& item,
                                        std::uint32_t object) {
    if (!is_blocked_) return ordered_.push_item(item, object);
    Block& block = *object_blocks_[object];
    if (free_slots_.empty() || block.sorted_count == kMaxSortedCount)
        [[unlikely]] {
      reserve_entry(block);
    }
    const QueueEntry entry = {item.time, free_slots_.back(), object};
    free_slots_.pop_back();
    pool_[entry.slot] = item;
    QueueEntry* position = &block.sorted[block.sorted_count++];
    for (; position != block.sorted.data() && is_later(entry, position[-1]);
         --position) {
      *position = position[-1];
    }
    *position = entry;
    if (!block.is_due && entry.time <= horizon_) add_due_block(block);
  }

  // Returns an entry with the earliest time, or null. Visits every block.
  const QueueEntry* find_first();

  // Returns the entry to execute next, or null if none is at or before
  // `horizon`.
  [[gnu::always_inline]] const QueueEntry* find_next(Time horizon) {
    const QueueEntry* const first =
        is_blocked_ ? find_block_first(*current_block_) : ordered_.find_first();
    if (first != nullptr && first->time <= horizon) return first;
    return is_blocked_ ? enter_next_block(horizon) : nullptr;
  }

  // Requires: `entry` is the result of find_first or find_next.
  [[gnu::always_inline]] const Transmission& pop_first(
      const QueueEntry* entry) {
    if (!is_blocked_) return ordered_.pop_first(entry);
    Block& block = *object_blocks_[entry->object];
    const std::uint32_t slot = entry->slot;
    if (entry == block.heap.data()) [[unlikely]] {
      pop_from_heap(block);
    } else {
      --block.sorted_count;
    }
    free_slots_.push_back(slot);
    return pool_[slot];
  }

  const Transmission& get_item(const QueueEntry& entry) const {
    return is_blocked_ ? pool_[entry.slot] : ordered_.get_item(entry);
  }
  std::vector<QueueEntry> list_entries() const;
  void erase_items_if(ItemPredicate should_erase) {
    if (!is_blocked_) return ordered_.erase_items_if(should_erase);
    rebuild_queue(/*is_blocked=*/true, should_erase);
  }

  // For prefetching: the queue in use unless is_blocked(), and otherwise the
  // objects of the next block, which the caller consumes.
  const EventQueue<Transmission>& get_ordered_queue() const { return ordered_; }
  std::span<const std::uint32_t>& get_upcoming_objects() {
    return upcoming_objects_;
  }

 private:
  static constexpr std::size_t kMaxSortedCount = 64;

  struct Block {
    // Takes the later half of `sorted` whenever that is full.
    std::vector<QueueEntry> heap;
    std::vector<std::uint32_t> objects;
    // Whether it is current_block_ or in due_blocks_.
    bool is_due = false;
    std::size_t sorted_count = 0;
    // The earliest is last. Most new events are among the earliest, so an
    // insertion moves few.
    std::array<QueueEntry, kMaxSortedCount> sorted{};
  };

  bool is_later(const QueueEntry& left, const QueueEntry& right) const {
    if (left.time != right.time) return left.time > right.time;
    return pool_[left.slot].get_key() > pool_[right.slot].get_key();
  }

  const QueueEntry* find_block_first(const Block& block) const {
    const QueueEntry* const heap_first =
        block.heap.empty() ? nullptr : block.heap.data();
    if (block.sorted_count == 0) return heap_first;
    const QueueEntry& first = block.sorted[block.sorted_count - 1];
    return heap_first != nullptr && is_later(first, *heap_first) ? heap_first
                                                                 : &first;
  }

  void reserve_entry(Block& block);
  void pop_from_heap(Block& block);
  void rebuild_queue(bool is_blocked, ItemPredicate should_erase);
  void add_due_block(Block& block);
  const QueueEntry* enter_next_block(Time horizon);

  bool is_blocked_ = false;
  std::vector<Transmission> pool_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<Block> blocks_;
  std::vector<Block*> object_blocks_;
  // These two include every block with an event at or before horizon_. Their
  // order is first in, first out, so no block starves.
  Block* current_block_ = nullptr;
  std::deque<Block*> due_blocks_;
  Time horizon_ = kMinTime;
  std::span<const std::uint32_t> upcoming_objects_;
  EventQueue<Transmission> ordered_;
};

}  // namespace twinwarp
