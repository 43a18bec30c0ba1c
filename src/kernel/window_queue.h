#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "kernel/event.h"
#include "kernel/huge_page_vector.h"

namespace twinwarp {

// A priority queue in key order for the few events of one window: a calendar
// queue with far more buckets than events, and a bitmap of the occupied ones.
// Its usual path has no comparison that the processor could mispredict. Events
// that share a bucket are ordered by a binary heap.
class WindowQueue {
 public:
  WindowQueue() : popped_node_(&nodes_.emplace_back()) {}
  WindowQueue(const WindowQueue&) = delete;
  WindowQueue& operator=(const WindowQueue&) = delete;

  // Requires: is_empty(). Until the next call, all events are from `start_time`
  // to `end_time`.
  void begin_window(Time start_time, Time end_time) {
    start_time_ = start_time;
    shift_ = std::bit_width(static_cast<std::uint64_t>(end_time - start_time) /
                            kBucketCount);
    drained_bucket_count_ = 0;
  }

  bool is_empty() const { return occupied_words_ == 0 && !has_drained_events_; }

  // The caller overwrites the result with an event at `time`.
  [[gnu::always_inline]] Event& emplace_event(Time time) {
    if (free_nodes_ == nullptr) [[unlikely]] {
      add_node();
    }
    Node* const node = std::exchange(free_nodes_, free_nodes_->next);
    const std::uint64_t bucket = (time - start_time_) >> shift_;
    if (bucket < drained_bucket_count_) [[unlikely]] {
      node->next = std::exchange(unsorted_nodes_, node);
      has_drained_events_ = true;
      return node->event;
    }
    std::uint64_t& word = occupied_buckets_[bucket / kWordSize];
    const std::uint64_t bit = std::uint64_t{1} << bucket % kWordSize;
    node->next = (word & bit) != 0 ? buckets_[bucket] : nullptr;
    buckets_[bucket] = node;
    word |= bit;
    occupied_words_ |= std::uint64_t{1} << bucket / kWordSize;
    return node->event;
  }

  // Returns the earliest event if it is at `time`, or null. Requires: `time` is
  // that of the last popped event.
  const Event* find_first_at(Time time) {
    if (!has_drained_events_) return nullptr;
    const Event& first = find_first_drained();
    return first.time == time ? &first : nullptr;
  }

  // Returns null if the queue is empty. The result is valid until the next
  // call.
  [[gnu::always_inline]] const Event* pop_first() {
    if (has_drained_events_) return pop_first_drained();
    if (occupied_words_ == 0) return nullptr;
    const std::size_t word_index = __builtin_ctzll(occupied_words_);
    std::uint64_t& word = occupied_buckets_[word_index];
    const std::size_t bucket = word_index * kWordSize + __builtin_ctzll(word);
    word &= word - 1;
    occupied_words_ &= occupied_words_ - (word == 0 ? 1 : 0);
    drained_bucket_count_ = bucket + 1;
    Node* const node = buckets_[bucket];
    if (node->next == nullptr) return release_node(node);
    unsorted_nodes_ = node;
    return pop_first_drained();
  }

 private:
  struct Node {
    Event event;
    Node* next = nullptr;
  };

  static constexpr std::size_t kWordSize = 64;
  static constexpr std::size_t kBucketCount = 2048;

  struct HeapOrder {
    bool operator()(const Node* later, const Node* earlier) const {
      return earlier->event.get_key() < later->event.get_key();
    }
  };

  const Event* release_node(Node* node) {
    popped_node_->next = std::exchange(free_nodes_, popped_node_);
    popped_node_ = node;
    return &node->event;
  }

  [[gnu::cold]] void add_node();
  const Event& find_first_drained();
  const Event* pop_first_drained();

  std::deque<Node> nodes_;
  Node* popped_node_;
  Node* free_nodes_ = nullptr;
  Time start_time_ = 0;
  // A bucket spans 2^shift_ ns.
  std::uint64_t shift_ = 0;
  // The events of the first drained_bucket_count_ buckets are in heap_, or in
  // the list unsorted_nodes_ until heap_ is needed.
  std::uint64_t drained_bucket_count_ = 0;
  bool has_drained_events_ = false;
  Node* unsorted_nodes_ = nullptr;
  std::vector<Node*> heap_;
  std::uint64_t occupied_words_ = 0;
  std::array<std::uint64_t, kBucketCount / kWordSize> occupied_buckets_{};
  // The list of each occupied bucket.
  std::array<Node*, kBucketCount> buckets_{};
};

// The zero-delay events of one instant, in key order. They arrive nearly in
// that order, so an insertion rarely moves any.
class InstantQueue {
 public:
  InstantQueue() = default;
  InstantQueue(const InstantQueue&) = delete;
  InstantQueue& operator=(const InstantQueue&) = delete;

  bool is_empty() const { return head_ == tail_; }
  bool is_full() const { return tail_ == events_.end(); }
  const Event& get_first() const { return *head_; }
  // The result is valid until reclaim_space.
  const Event& pop_first() { return *head_++; }
  // Required before the events of another instant. Requires: is_empty().
  void reclaim_space() { head_ = tail_ = &events_[1]; }

  // The caller overwrites the result with the latest event of `sender`, whose
  // `depth` exceeds that of every popped event.
  [[gnu::always_inline]] Event& emplace_event(std::uint32_t depth,
                                              ObjectIndex sender) {
    Event* position = tail_++;
    for (; get_order(position[-1].depth, position[-1].sender) >
           get_order(depth, sender);
         --position) {
      *position = position[-1];
    }
    return *position;
  }

  void push_event(const Event& event) {
    Event* position = &emplace_event(event.depth, event.sender);
    for (; position[-1].index > event.index &&
           position[-1].sender == event.sender &&
           position[-1].depth == event.depth;
         --position) {
      *position = position[-1];
    }
    *position = event;
  }

 private:
  static std::uint64_t get_order(std::uint32_t depth, ObjectIndex sender) {
    return std::uint64_t{depth} << 32 | sender;
  }

  // The first is a sentinel with depth 0.
  alignas(kCacheLineSize) std::array<Event, 64> events_;
  Event* head_ = &events_[1];
  Event* tail_ = head_;
};

}  // namespace twinwarp
