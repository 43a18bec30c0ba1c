#pragma once

#include <cstddef>

// The memory that tcmalloc keeps for reuse. Sanitizers have their own
// allocator, with which these functions do nothing.
namespace twinwarp {

// The resident bytes that are not allocated.
std::size_t get_free_heap_bytes();

// Returns about `bytes` to the system if over `kept_bytes` of pages are free.
void release_free_pages(std::size_t bytes, std::size_t kept_bytes);

// Returns free pages to the system as far as the heap exceeds `max_bytes`.
// The result is whether it does so even without them.
bool trim_heap(std::size_t max_bytes);

// Reduces the total size of the threads' caches to at most `max_bytes`.
void limit_thread_caches(std::size_t max_bytes);

}  // namespace twinwarp
