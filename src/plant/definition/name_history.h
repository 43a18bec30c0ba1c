#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "plant/definition/name_table.h"

namespace twinwarp::plant {

// The names that the objects, or the sensors, had in earlier revisions. With
// it, the newest revision resolves a name at any time.
class NameHistory {
 public:
  // By index and revision.
  using FormerNames =
      std::map<std::pair<std::uint32_t, std::uint32_t>, std::string>;

  // `index` had `name` through `revision`, or was absent if `name` is empty.
  void add_former_name(std::uint32_t index, std::uint32_t revision,
                       const std::string& name);
  const FormerNames& get_former_names() const { return former_names_; }
  // Returns each nonempty one of `index` with its last revision, oldest first.
  std::vector<std::pair<std::string_view, std::uint32_t>> list_former_names(
      std::uint32_t index) const;

  // `names` are those of the newest revision.
  std::string_view get_name(const NameTable& names, std::uint32_t index,
                            std::uint32_t revision) const;
  std::optional<std::uint32_t> find_index(const NameTable& names,
                                          std::string_view name,
                                          std::uint32_t revision) const;

  // The values of "renamed_from" in the plant file, by index.
  std::map<std::uint32_t, std::string> declared_renames;

 private:
  // Returns null if the name has not changed since `revision`.
  const std::string* find_former_name(std::uint32_t index,
                                      std::uint32_t revision) const;

  FormerNames former_names_;
  std::multimap<std::string, std::uint32_t, std::less<>> former_indexes_;
};

}  // namespace twinwarp::plant
