#pragma once

#include <span>

#include "kernel/event.h"
#include "kernel/huge_page_vector.h"

namespace twinwarp {

// A vector of events that does not initialize the next one. In a large handler,
// GCC compiles emplace_back to a slow `rep stos`.
class EventBuffer {
 public:
  EventBuffer() = default;
  EventBuffer(const EventBuffer&) = delete;
  EventBuffer& operator=(const EventBuffer&) = delete;

  bool is_empty() const { return end_ == storage_.data(); }
  std::span<const Event> get_events() const { return {storage_.data(), end_}; }
  void clear_events() { end_ = storage_.data(); }

  // The caller overwrites the result.
  Event& emplace_event() {
    if (end_ == std::to_address(storage_.end())) [[unlikely]] {
      grow_storage();
    }
    return *end_++;
  }

 private:
  [[gnu::cold, gnu::noinline]] void grow_storage() {
    const std::size_t event_count = storage_.size();
    storage_.resize(2 * event_count + 1);
    end_ = &storage_[event_count];
  }

  HugePageVector<Event> storage_;
  Event* end_ = nullptr;
};

}  // namespace twinwarp
