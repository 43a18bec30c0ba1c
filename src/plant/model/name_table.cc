#include "plant/model/name_table.h"

#include <utility>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinwarp::plant {
namespace {

std::uint32_t hash_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

}  // namespace

bool NameTable::append_name(std::string_view name) {
  if (2 * offsets_.size() > slots_.size()) double_slots();
  const std::uint32_t hash = hash_name(name);
  Slot& slot = slots_[find_slot(name, hash)];
  const bool is_new = slot.index == kEmpty;
  if (is_new) slot = {hash, static_cast<std::uint32_t>(offsets_.size() - 1)};
  names_ += name;
  offsets_.push_back(names_.size());
  return is_new;
}

std::optional<std::uint32_t> NameTable::find_index(
    std::string_view name) const {
  const std::uint32_t index = slots_[find_slot(name, hash_name(name))].index;
  return index == kEmpty ? std::nullopt : std::optional(index);
}

void NameTable::prefetch_name(std::string_view name) const {
  __builtin_prefetch(&slots_[hash_name(name) & (slots_.size() - 1)]);
}

std::string_view NameTable::get_name(std::uint32_t index) const {
  return {names_.data() + offsets_[index], names_.data() + offsets_[index + 1]};
}

std::size_t NameTable::find_slot(std::string_view name,
                                 std::uint32_t hash) const {
  for (std::size_t position = hash;; ++position) {
    position &= slots_.size() - 1;
    const Slot slot = slots_[position];
    if (slot.index == kEmpty ||
        (slot.hash == hash && get_name(slot.index) == name)) {
      return position;
    }
  }
}

void NameTable::double_slots() {
  for (const Slot slot :
       std::exchange(slots_, HugePageVector<Slot>(2 * slots_.size()))) {
    if (slot.index == kEmpty) continue;
    std::size_t position = slot.hash & (slots_.size() - 1);
    while (slots_[position].index != kEmpty) {
      position = (position + 1) & (slots_.size() - 1);
    }
    slots_[position] = slot;
  }
}

}  // namespace twinwarp::plant
