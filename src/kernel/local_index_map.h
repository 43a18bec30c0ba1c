#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernel/snapshot.h"

namespace twinwarp {

// Maps the objects of a worker to dense indexes. It is a two-level table in
// which all pages without a local object share page 0.
class LocalIndexMap {
 public:
  static constexpr std::uint32_t kRemote = ~std::uint32_t{0};

  LocalIndexMap(ObjectIndex object_count, std::span<const ObjectState> states)
      : page_offsets_(object_count / kPageSize + 1),
        indexes_(kPageSize, kRemote) {
    for (std::uint32_t index = 0; index < states.size(); ++index) {
      const ObjectIndex object = states[index].object;
      std::uint32_t& page_offset = page_offsets_.at(object / kPageSize);
      if (page_offset == 0) {
        page_offset = static_cast<std::uint32_t>(indexes_.size());
        indexes_.resize(indexes_.size() + kPageSize, kRemote);
      }
      indexes_[page_offset + object % kPageSize] = index;
    }
  }

  // Returns the index of `object` in the constructor's `states`, or kRemote.
  std::uint32_t find_index(ObjectIndex object) const {
    return indexes_[page_offsets_[object / kPageSize] + object % kPageSize];
  }

 private:
  static constexpr std::size_t kPageSize = 128;

  std::vector<std::uint32_t> page_offsets_;
  std::vector<std::uint32_t> indexes_;
};

}  // namespace twinwarp
