#include "kernel/state_buffer.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace twinwarp {
namespace {

// Returns the first offset from `offset` at which `size` bytes span the fewest
// cache lines.
std::size_t align_offset(std::size_t offset, std::size_t size) {
  const std::size_t alignment = std::min(std::bit_ceil(size), kCacheLineSize);
  return (offset + alignment - 1) / alignment * alignment;
}

}  // namespace

void StateBuffer::resize_bytes(std::size_t size) {
  if (size > capacity_) {
    const std::size_t capacity = size + size / 2;
    char* data = new char[capacity];
    std::copy_n(data_, size_, data);
    if (is_on_heap_) delete[] data_;
    data_ = data;
    capacity_ = capacity;
    is_on_heap_ = 1;
  }
  if (size > size_) std::memset(data_ + size_, 0, size - size_);
  size_ = static_cast<std::uint32_t>(size);
}

StateArena::StateArena(std::span<const ObjectState> states) {
  std::size_t size = 0;
  for (const ObjectState& state : states) {
    TWINWARP_CHECK(state.bytes.size() >= kStateHeaderSize);
    size = align_offset(size, state.bytes.size()) + state.bytes.size();
  }
  bytes_.resize(size);
}

StateBuffer StateArena::add_state(std::string_view state) {
  const std::size_t offset = align_offset(used_size_, state.size());
  used_size_ = offset + state.size();
  std::memcpy(&bytes_[offset], state.data(), state.size());
  return StateBuffer({&bytes_[offset], state.size()});
}

}  // namespace twinwarp
