#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>
#include <vector>

namespace twinwarp {

inline constexpr std::size_t kCacheLineSize = 64;

template <std::size_t kSize>
[[gnu::always_inline]] inline void prefetch_bytes(const void* bytes) {
#pragma GCC unroll 8
  for (std::size_t offset = 0; offset < kSize; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(bytes) + offset);
  }
}

// Aligns to cache lines, and requests transparent huge pages for large arrays,
// on which random access is otherwise dominated by TLB misses.
template <typename Element>
class HugePageAllocator {
 public:
  using value_type = Element;

  HugePageAllocator() = default;
  template <typename Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>& /*other*/) {}

  Element* allocate(std::size_t count) {
    const std::size_t alignment = get_alignment(count);
    const std::size_t size =
        (count * sizeof(Element) + alignment - 1) / alignment * alignment;
    void* memory = ::operator new (size, std::align_val_t{alignment});
    if (alignment == kHugePageSize) madvise(memory, size, MADV_HUGEPAGE);
    return static_cast<Element*>(memory);
  }

  void deallocate(Element* memory, std::size_t count) {
    ::operator delete (memory, std::align_val_t{get_alignment(count)});
  }

  bool operator==(const HugePageAllocator&) const = default;

 private:
  static constexpr std::size_t kHugePageSize = std::size_t{2} << 20;

  static std::size_t get_alignment(std::size_t count) {
    return count * sizeof(Element) >= kHugePageSize / 4 ? kHugePageSize
                                                        : kCacheLineSize;
  }
};

template <typename Element>
using HugePageVector = std::vector<Element, HugePageAllocator<Element>>;

}  // namespace twinwarp
