#pragma once

#include <algorithm>
#include <cstdint>

#include "storage/storage.h"

namespace twinwarp {

inline constexpr std::uint64_t kMaxReservedBytes = std::uint64_t{256} << 20;

// The space that is kept free of new readings, so that commits, recovery and
// sealing can still write.
inline std::uint64_t get_reserved_bytes(const DiskSpace& space) {
  return std::min(kMaxReservedBytes, space.total_bytes / 8);
}

inline bool is_disk_full(const DiskSpace& space) {
  return space.free_bytes < get_reserved_bytes(space);
}

// The space that copies of history leave free, so that they never make a disk
// full. `is_substituting`: some copies stand in for those of an absent node,
// and so may not be needed for long.
inline std::uint64_t get_repair_reserve_bytes(const DiskSpace& space,
                                              bool is_substituting) {
  const std::uint64_t reserved_bytes = get_reserved_bytes(space);
  return is_substituting ? std::max(2 * reserved_bytes, space.total_bytes / 20)
                         : reserved_bytes + space.total_bytes / 50;
}

inline bool is_disk_nearly_full(const DiskSpace& space) {
  return space.free_bytes <
         std::max(3 * get_reserved_bytes(space), space.total_bytes / 10);
}

// A threshold between those of is_disk_nearly_full and is_disk_full.
inline bool is_free_space_critical(const DiskSpace& space) {
  return space.free_bytes < 2 * get_reserved_bytes(space);
}

// The bulk steps of a catch-up might not fit at their full length. Their size
// does not depend on that of the disk, unlike the reserve of a small disk.
inline bool is_free_space_low(const DiskSpace& space) {
  return is_disk_nearly_full(space) || space.free_bytes < 3 * kMaxReservedBytes;
}

}  // namespace twinwarp
