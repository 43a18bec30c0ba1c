#include "node/allocator.h"

#include <gperftools/malloc_extension_c.h>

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
#else
std::size_t get_free_heap_bytes() { return 0; }
void release_free_pages(std::size_t /*bytes*/, std::size_t /*kept_bytes*/) {}
#endif

}  // namespace twinwarp
