#include "node/allocator.h"

#include <gperftools/malloc_extension_c.h>

#include <algorithm>

namespace twinwarp {

#ifdef TWINWARP_USES_TCMALLOC
namespace {

std::size_t get_allocator_property(const char* name) {
  std::size_t value = 0;
  MallocExtension_GetNumericProperty(name, &value);
  return value;
}

}  // namespace

std::size_t get_free_heap_bytes() {
  return get_allocator_property("tcmalloc.pageheap_free_bytes") +
         get_allocator_property("tcmalloc.central_cache_free_bytes") +
         get_allocator_property("tcmalloc.transfer_cache_free_bytes") +
         get_allocator_property("tcmalloc.thread_cache_free_bytes");
}

void release_free_pages(std::size_t bytes, std::size_t kept_bytes) {
  if (get_allocator_property("tcmalloc.pageheap_free_bytes") > kept_bytes) {
    MallocExtension_ReleaseToSystem(bytes);
  }
}

bool trim_heap(std::size_t max_bytes) {
  // About 2 ms of work.
  constexpr std::size_t kMaxReleasedBytes = 16 << 20;
  const std::size_t heap_bytes =
      get_allocator_property("generic.total_physical_bytes");
  if (heap_bytes <= max_bytes) return false;
  const std::size_t free_bytes =
      get_allocator_property("tcmalloc.pageheap_free_bytes");
  MallocExtension_ReleaseToSystem(
      std::min(heap_bytes - max_bytes, kMaxReleasedBytes));
  return heap_bytes > max_bytes + free_bytes;
}

void limit_thread_caches(std::size_t max_bytes) {
  constexpr const char* kProperty = "tcmalloc.max_total_thread_cache_bytes";
  MallocExtension_SetNumericProperty(
      kProperty, std::min(max_bytes, get_allocator_property(kProperty)));
}
#else
bool trim_heap(std::size_t /*max_bytes*/) { return false; }
void limit_thread_caches(std::size_t /*max_bytes*/) {}
std::size_t get_free_heap_bytes() { return 0; }
void release_free_pages(std::size_t /*bytes*/, std::size_t /*kept_bytes*/) {}
#endif

}  // namespace twinwarp
