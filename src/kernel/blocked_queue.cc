#include "kernel/blocked_queue.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

namespace twinwarp {

void BlockedQueue::reserve_entry(Block& block) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(pool_.size()));
    pool_.emplace_back();
  }
  if (block.sorted_count < kMaxSortedCount) return;
  block.sorted_count /= 2;
  for (const auto& entry : std::span(block.sorted).first(block.sorted_count)) {
    block.heap.push_back(entry);
    std::ranges::push_heap(block.heap,
                           std::bind_front(&BlockedQueue::is_later, this));
  }
  std::shift_left(block.sorted.begin(), block.sorted.end(),
                  kMaxSortedCount / 2);
}

void BlockedQueue::pop_from_heap(Block& block) {
  std::ranges::pop_heap(block.heap,
                        std::bind_front(&BlockedQueue::is_later, this));
  block.heap.pop_back();
}

BlockedQueue::BlockedQueue(std::span<const std::uint32_t> object_blocks,
                           std::span<const ObjectState> states) {
  if (object_blocks.empty() || states.empty()) return;
  std::map<std::uint32_t, std::vector<std::uint32_t>> block_objects;
  for (std::uint32_t index = 0; index < states.size(); ++index)
    block_objects[object_blocks[states[index].object]].push_back(index);
  blocks_.reserve(block_objects.size());
  object_blocks_.resize(states.size());
  for (auto& [number, objects] : block_objects) {
    Block& block = blocks_.emplace_back();
    for (const std::uint32_t index : objects) object_blocks_[index] = &block;
    block.objects = std::move(objects);
  }
  current_block_ = blocks_.data();
  current_block_->is_due = is_blocked_ = true;
}

void BlockedQueue::set_blocked(bool is_blocked) {
  if (is_blocked == is_blocked_ || blocks_.empty()) return;
  rebuild_queue(is_blocked,
                [](const Transmission&, std::uint32_t) { return false; });
}

void BlockedQueue::rebuild_queue(bool is_blocked, ItemPredicate should_erase) {
  std::vector<std::pair<Transmission, std::uint32_t>> items;
  while (const QueueEntry* const entry = find_next(kMaxTime)) {
    const std::uint32_t object = entry->object;
    items.emplace_back(pop_first(entry), object);
  }
  // A drained EventQueue would keep all earlier events in its heap.
  ordered_ = {};
  is_blocked_ = is_blocked;
  for (const auto& [item, object] : items) {
    if (!should_erase(item, object)) push_item(item, object);
  }
}

const QueueEntry* BlockedQueue::find_first() {
  if (!is_blocked_) return ordered_.find_first();
  const QueueEntry* earliest = nullptr;
  for (const Block& block : blocks_) {
    const QueueEntry* const first = find_block_first(block);
    if (first != nullptr &&
        (earliest == nullptr || first->time < earliest->time)) {
      earliest = first;
    }
  }
  return earliest;
}

std::vector<QueueEntry> BlockedQueue::list_entries() const {
  std::vector<QueueEntry> entries = ordered_.list_entries();
  for (const Block& block : blocks_) {
    entries.insert(entries.end(), block.heap.begin(), block.heap.end());
    entries.insert(entries.end(), block.sorted.begin(),
                   block.sorted.begin() + block.sorted_count);
  }
  return entries;
}

void BlockedQueue::add_due_block(Block& block) {
  block.is_due = true;
  due_blocks_.push_back(&block);
}

const QueueEntry* BlockedQueue::enter_next_block(Time horizon) {
  const auto has_due_event = [&](const Block& block) {
    const QueueEntry* const first = find_block_first(block);
    return first != nullptr && first->time <= horizon;
  };
  if (std::exchange(horizon_, horizon) < horizon) {
    for (Block& block : blocks_) {
      if (!block.is_due && has_due_event(block)) add_due_block(block);
    }
  }
  upcoming_objects_ = {};
  while (!has_due_event(*current_block_)) {
    if (due_blocks_.empty()) return nullptr;
    std::exchange(current_block_, due_blocks_.front())->is_due = false;
    due_blocks_.pop_front();
  }
  if (!due_blocks_.empty()) {
    const Block& next = *due_blocks_.front();
    upcoming_objects_ = next.objects;
    for (const QueueEntry& entry :
         std::span(next.sorted).first(next.sorted_count)) {
      if (entry.time > horizon) continue;
      __builtin_prefetch(&pool_[entry.slot]);
      __builtin_prefetch(&pool_[entry.slot].serial);
    }
    __builtin_prefetch(next.objects.data());
    __builtin_prefetch(next.heap.data());
  }
  if (due_blocks_.size() > 1) prefetch_bytes<sizeof(Block)>(due_blocks_[1]);
  return find_block_first(*current_block_);
}

}  // namespace twinwarp
