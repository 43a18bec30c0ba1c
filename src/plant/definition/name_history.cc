#include "plant/definition/name_history.h"

namespace twinwarp::plant {

void NameHistory::add_former_name(std::uint32_t index, std::uint32_t revision,
                                  const std::string& name) {
  former_names_[{index, revision}] = name;
  if (!name.empty()) former_indexes_.emplace(name, index);
}

std::vector<std::pair<std::string_view, std::uint32_t>>
NameHistory::list_former_names(std::uint32_t index) const {
  std::vector<std::pair<std::string_view, std::uint32_t>> names;
  for (auto entry = former_names_.lower_bound({index, 0});
       entry != former_names_.end() && entry->first.first == index; ++entry) {
    if (!entry->second.empty())
      names.emplace_back(entry->second, entry->first.second);
  }
  return names;
}

const std::string* NameHistory::find_former_name(std::uint32_t index,
                                                 std::uint32_t revision) const {
  const auto entry = former_names_.lower_bound({index, revision});
  return entry != former_names_.end() && entry->first.first == index
             ? &entry->second
             : nullptr;
}

std::string_view NameHistory::get_name(const NameTable& names,
                                       std::uint32_t index,
                                       std::uint32_t revision) const {
  const std::string* const name = find_former_name(index, revision);
  return name != nullptr && !name->empty() ? *name : names.get_name(index);
}

std::optional<std::uint32_t> NameHistory::find_index(
    const NameTable& names, std::string_view name,
    std::uint32_t revision) const {
  if (const auto index = names.find_index(name);
      index && find_former_name(*index, revision) == nullptr) {
    return index;
  }
  for (auto [entry, end] = former_indexes_.equal_range(name); entry != end;
       ++entry) {
    const std::string* const former = find_former_name(entry->second, revision);
    if (former != nullptr && *former == name) return entry->second;
  }
  return std::nullopt;
}

}  // namespace twinwarp::plant
