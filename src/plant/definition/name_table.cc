#include "plant/definition/name_table.h"

#include <array>
#include <utility>

#include "base/check.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinwarp::plant {
namespace {

std::uint32_t hash_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

}  // namespace

bool NameTable::append_name(std::string_view name) {
  while (2 * (names_.size() + 1) > slots_.size()) double_slots();
  const std::uint32_t hash = hash_name(name);
  Slot& slot = slots_[find_slot(name, hash)];
  const bool is_new = slot.index == kEmpty;
  if (is_new) slot = {hash, static_cast<std::uint32_t>(names_.size())};
  append_hidden_name(name);
  return is_new;
}

void NameTable::append_hidden_name(std::string_view name) {
  if (blocks_.empty() ||
      blocks_.back()->capacity() - blocks_.back()->size() < name.size()) {
    const std::size_t capacity =
        name.size() + (std::size_t{1024} << blocks_.size());
    blocks_.emplace_back(std::make_shared<std::string>())->reserve(capacity);
  }
  const std::string_view block = *blocks_.back() += name;
  names_.push_back(block.substr(block.size() - name.size()));
}

std::optional<std::uint32_t> NameTable::find_index(
    std::string_view name) const {
  const std::uint32_t index = slots_[find_slot(name, hash_name(name))].index;
  return index == kEmpty ? std::nullopt : std::optional(index);
}

void NameTable::prefetch_names(
    std::span<const std::string_view> names,
    absl::FunctionRef<void(std::uint32_t)> prefetch_entry) const {
  TWINWARP_CHECK(names.size() <= kMaxPrefetchCount);
  const std::size_t mask = slots_.size() - 1;
  std::array<Slot, kMaxPrefetchCount> buffer;
  const std::span<Slot> found(buffer.data(), names.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    found[index].hash = hash_name(names[index]);
    __builtin_prefetch(&slots_[found[index].hash & mask]);
  }
  for (Slot& slot : found) {
    std::size_t position = slot.hash & mask;
    while (slots_[position].index != kEmpty &&
           slots_[position].hash != slot.hash) {
      position = (position + 1) & mask;
    }
    slot = slots_[position];
    if (slot.index == kEmpty) continue;
    __builtin_prefetch(&names_[slot.index]);
    prefetch_entry(slot.index);
  }
  for (const Slot slot : found) {
    if (slot.index != kEmpty) prefetch_text(get_name(slot.index));
  }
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
