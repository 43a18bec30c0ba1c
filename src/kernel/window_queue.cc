#include "kernel/window_queue.h"

#include <algorithm>

namespace twinwarp {

void WindowQueue::add_node() { free_nodes_ = &nodes_.emplace_back(); }

const Event& WindowQueue::find_first_drained() {
  for (; unsorted_nodes_ != nullptr; unsorted_nodes_ = unsorted_nodes_->next) {
    heap_.push_back(unsorted_nodes_);
    std::ranges::push_heap(heap_, HeapOrder());
  }
  return heap_[0]->event;
}

const Event* WindowQueue::pop_first_drained() {
  find_first_drained();
  Node* const node = heap_[0];
  std::ranges::pop_heap(heap_, HeapOrder());
  heap_.pop_back();
  has_drained_events_ = !heap_.empty();
  return release_node(node);
}

}  // namespace twinwarp
