#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kernel/huge_page_vector.h"

namespace twinwarp::plant {

// Maps names to the indexes at which they were appended. The names are stored
// in that order, so those of one node's LPs stay in the cache, and a lookup has
// one cache miss, which prefetch_name hides.
class NameTable {
 public:
  // Returns false if an earlier index has `name`. That one is then found.
  bool append_name(std::string_view name);

  std::optional<std::uint32_t> find_index(std::string_view name) const;
  void prefetch_name(std::string_view name) const;

 private:
  static constexpr std::uint32_t kEmpty = 0xffffffff;
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t index = kEmpty;
  };

  std::string_view get_name(std::uint32_t index) const;
  // Returns the position of the slot with `name`, or else of an empty one.
  std::size_t find_slot(std::string_view name, std::uint32_t hash) const;
  void double_slots();

  // Linear probing. The size is a power of 2, and at least half are empty.
  HugePageVector<Slot> slots_{Slot()};
  std::string names_;
  // Name i is [offsets_[i], offsets_[i + 1]) of names_.
  std::vector<std::size_t> offsets_{0};
};

}  // namespace twinwarp::plant
