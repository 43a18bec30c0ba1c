#pragma once

#include <cstddef>

// The memory that tcmalloc keeps for reuse. Sanitizers have their own
// allocator, with which these functions do nothing.
namespace twinwarp {

// The resident bytes that are not allocated.
std::size_t get_free_heap_bytes();

// Returns about `bytes` to the system if over `kept_bytes` of pages are free.
void release_free_pages(std::size_t bytes, std::size_t kept_bytes);

}  // namespace twinwarp
