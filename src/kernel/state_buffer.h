#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "kernel/huge_page_vector.h"
#include "kernel/snapshot.h"

namespace twinwarp {

// The state of one object, kernel header included. It starts in memory that
// the caller owns, and moves to the heap if it exceeds that.
class StateBuffer {
 public:
  StateBuffer() = default;
  // Requires: `initial_state` is aligned to 8.
  explicit StateBuffer(std::span<char> initial_state)
      : data_(initial_state.data()),
        size_(static_cast<std::uint32_t>(initial_state.size())),
        capacity_(size_) {}
  StateBuffer(StateBuffer&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)),
        size_(other.size_),
        capacity_(other.capacity_),
        is_on_heap_(other.is_on_heap_) {}
  ~StateBuffer() {
    if (is_on_heap_) delete[] data_;
  }

  char* get_data() const { return data_; }
  std::size_t get_size() const { return size_; }
  std::string_view get_bytes() const { return {data_, size_}; }

  // Truncates the state or extends it with zero bytes.
  void resize_bytes(std::size_t size);

 private:
  char* data_ = nullptr;
  std::uint32_t size_ = 0;
  std::uint32_t capacity_ : 31 = 0;
  std::uint32_t is_on_heap_ : 1 = 0;
};

// Returns the total size of the member `state` of `objects`.
std::size_t sum_state_sizes(const auto& objects) {
  std::size_t size_bytes = 0;
  for (const auto& object : objects) size_bytes += object.state.get_size();
  return size_bytes;
}

// Contiguous memory for the initial states of an engine's objects.
class StateArena {
 public:
  explicit StateArena(std::span<const ObjectState> states);

  // Requires: one call for each of the constructor's `states`, in order.
  StateBuffer add_state(std::string_view state);

 private:
  HugePageVector<char> bytes_;
  std::size_t used_size_ = 0;
};

}  // namespace twinwarp
