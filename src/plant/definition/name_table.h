#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernel/huge_page_vector.h"

namespace twinwarp::plant {

// For a text that spans at most two cache lines. GCC 12 deletes a call of a
// function that only prefetches, unless inlined.
[[gnu::always_inline]] inline void prefetch_text(std::string_view text) {
  __builtin_prefetch(text.data());
  __builtin_prefetch(text.data() + text.size());
}

// Maps names to the indexes at which they were appended. The names are stored
// in that order, so those of one node's LPs are close together.
class NameTable {
 public:
  // Returns false if an earlier index has `name`. That one is then found.
  bool append_name(std::string_view name);
  // Appends a name that find_index does not find.
  void append_hidden_name(std::string_view name);

  std::optional<std::uint32_t> find_index(std::string_view name) const;
  // The results stay valid while this table or a copy exists.
  std::string_view get_name(std::uint32_t index) const { return names_[index]; }
  std::string_view get_last_name() const { return names_.back(); }

  // Loads what find_index will read for up to kMaxPrefetchCount names, so that
  // their cache misses overlap. Passes the probable indexes to
  // `prefetch_entry`.
  static constexpr std::size_t kMaxPrefetchCount = 32;
  void prefetch_names(
      std::span<const std::string_view> names,
      absl::FunctionRef<void(std::uint32_t)> prefetch_entry) const;

 private:
  static constexpr std::uint32_t kEmpty = 0xffffffff;
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t index = kEmpty;
  };

  // Returns the position of the slot with `name`, or else of an empty one.
  std::size_t find_slot(std::string_view name, std::uint32_t hash) const;
  void double_slots();

  // Linear probing. The size is a power of 2, and at least half are empty.
  HugePageVector<Slot> slots_{Slot()};
  std::vector<std::string_view> names_;
  // None grows beyond its initial capacity.
  std::vector<std::shared_ptr<std::string>> blocks_;
};

}  // namespace twinwarp::plant
