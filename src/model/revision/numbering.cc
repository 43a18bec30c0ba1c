#include "model/revision/numbering.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/status.h"

namespace twinwarp {
namespace {

using plant::ObjectType;
using plant::PlantDefinition;

constexpr std::uint32_t kUnassigned = plant::kNoObject;

ObjectType get_last_type(const plant::ObjectDefinition& object) {
  return object.type == ObjectType::kRemoved ? object.former_type : object.type;
}

// An object can change its type, and keep its state, only within a class. The
// objects that hold parts or serve a station form one.
ObjectType get_type_class(const plant::ObjectDefinition& object) {
  const ObjectType type = get_last_type(object);
  return type <= ObjectType::kSink || is_pool(type) ? type
                                                    : ObjectType::kStation;
}

// The objects, or the sensors, of one definition.
struct EntryList {
  const plant::NameTable& names;
  const plant::NameHistory& history;
  std::size_t size;
};

// Gives the entries of an edited file their indexes.
class IndexMatcher {
 public:
  // Whether the entry at `position` in the file may take over `index`.
  using Compatibility =
      std::function<bool(std::uint32_t position, std::uint32_t index)>;

  IndexMatcher(std::string_view noun, EntryList current, EntryList edited,
               Compatibility is_compatible)
      : noun_(noun),
        current_(current),
        edited_(edited),
        is_compatible_(std::move(is_compatible)),
        indexes_(edited.size, kUnassigned),
        positions_(current.size, kUnassigned) {}

  absl::Status match_entries() {
    TWINWARP_RETURN_IF_ERROR(match_renamed_entries());
    std::multimap<std::string_view, std::uint32_t> removed_indexes;
    for (std::uint32_t index = 0; index < current_.size; ++index) {
      if (get_current_name(index).empty()) {
        removed_indexes.emplace(current_.names.get_name(index), index);
      }
    }
    for (std::uint32_t position = 0; position < edited_.size; ++position) {
      const std::string_view name = edited_.names.get_name(position);
      if (const auto index = current_.names.find_index(name)) {
        match_if_possible(position, *index);
      }
      for (auto [entry, end] = removed_indexes.equal_range(name); entry != end;
           ++entry) {
        match_if_possible(position, entry->second);
      }
      if (indexes_[position] != kUnassigned) continue;
      indexes_[position] = positions_.size();
      positions_.push_back(position);
    }
    return absl::OkStatus();
  }

  std::uint32_t get_index(std::uint32_t position) const {
    return indexes_[position];
  }
  int get_index_count() const { return static_cast<int>(positions_.size()); }

  // Leaves `type` and `parent` of the removed entries to the caller.
  void write_table(std::uint32_t current_revision,
                   pb::Numbering::Table& table) const {
    std::uint32_t previous_index = 0;
    for (const std::uint32_t index : indexes_) {
      table.add_index_steps(
          static_cast<int>(index - std::exchange(previous_index, index)));
    }
    const auto add_former_name = [&](std::uint32_t index,
                                     std::uint32_t revision,
                                     std::string_view name) {
      auto& former = *table.add_former_names();
      former.set_index(index);
      former.set_revision(revision);
      former.set_name(std::string(name));
    };
    for (const auto& [key, name] : current_.history.get_former_names()) {
      add_former_name(key.first, key.second, name);
    }
    for (std::uint32_t index = 0; index < positions_.size(); ++index) {
      const bool is_removed = positions_[index] == kUnassigned;
      const std::string_view name = get_current_name(index);
      if (name !=
          (is_removed ? "" : edited_.names.get_name(positions_[index]))) {
        add_former_name(index, current_revision, name);
      }
      if (!is_removed) continue;
      auto& removed = *table.add_removed();
      removed.set_index(index);
      removed.set_name(std::string(current_.names.get_name(index)));
    }
  }

 private:
  // Empty for an index that the current plant file lacks.
  std::string_view get_current_name(std::uint32_t index) const {
    if (index >= current_.size) return "";
    const std::string_view name = current_.names.get_name(index);
    return current_.names.find_index(name) == index ? name : "";
  }

  void match_if_possible(std::uint32_t position, std::uint32_t index) {
    if (indexes_[position] != kUnassigned || positions_[index] != kUnassigned ||
        !is_compatible_(position, index)) {
      return;
    }
    indexes_[position] = index;
    positions_[index] = position;
  }

  // The field may stay in the file after it has taken effect. It applies again
  // if another rename takes the entry that has the new name so far.
  std::set<std::uint32_t> collect_applied_renames() const {
    const auto& applied_renames = current_.history.declared_renames;
    // By the new name.
    std::map<std::string_view, std::uint32_t> positions;
    std::vector<std::string_view> taken_names;
    for (const auto& [position, former_name] :
         edited_.history.declared_renames) {
      const std::string_view name = edited_.names.get_name(position);
      if (const auto index = current_.names.find_index(name);
          index && (!current_.names.find_index(former_name) ||
                    (applied_renames.contains(*index) &&
                     applied_renames.at(*index) == former_name))) {
        positions[name] = position;
      } else {
        taken_names.push_back(former_name);
      }
    }
    for (std::size_t next = 0; next < taken_names.size(); ++next) {
      const auto entry = positions.find(taken_names[next]);
      if (entry == positions.end()) continue;
      const std::string& former_name =
          edited_.history.declared_renames.at(entry->second);
      if (!current_.names.find_index(former_name)) continue;
      taken_names.push_back(former_name);
      positions.erase(entry);
    }
    std::set<std::uint32_t> result;
    for (const auto& [name, position] : positions) result.insert(position);
    return result;
  }

  absl::Status match_renamed_entries() {
    const std::set<std::uint32_t> applied_positions = collect_applied_renames();
    for (const auto& [position, former_name] :
         edited_.history.declared_renames) {
      if (applied_positions.contains(position)) continue;
      const std::string_view name = edited_.names.get_name(position);
      const auto former_index = current_.names.find_index(former_name);
      if (!former_index || positions_[*former_index] != kUnassigned) {
        return absl::InvalidArgumentError(
            fmt::format(R"({0} "{1}": renamed_from="{2}": {3} {0} {4})", noun_,
                        name, former_name, former_index ? "another" : "no",
                        former_index ? "is renamed from it too"
                                     : "of the running plant has this name"));
      }
      match_if_possible(position, *former_index);
    }
    return absl::OkStatus();
  }

  const std::string_view noun_;
  const EntryList current_;
  const EntryList edited_;
  const Compatibility is_compatible_;
  // By position, and by index.
  std::vector<std::uint32_t> indexes_;
  std::vector<std::uint32_t> positions_;
};

// Returns the objects that exchange events with `object`. Those that do so
// without delay are first.
std::vector<ObjectIndex> list_neighbors(const plant::ObjectDefinition& object) {
  std::vector<plant::Link> links(object.inputs.begin(), object.inputs.end());
  links.insert(links.end(), object.outputs.begin(), object.outputs.end());
  std::ranges::stable_sort(links, {}, &plant::Link::delay);
  std::vector<ObjectIndex> neighbors(object.devices.begin(),
                                     object.devices.end());
  if (object.is_device()) neighbors.push_back(object.station);
  for (const plant::Link& link : links) neighbors.push_back(link.peer);
  return neighbors;
}

// Puts each connected group of objects without an LP into that of a neighbor,
// or else into the smallest. `lps` is indexed like edited.objects.
void complete_lps(const PlantDefinition& edited, std::uint32_t lp_count,
                  std::vector<std::uint32_t>& lps) {
  std::vector<std::size_t> sizes(lp_count);
  for (const std::uint32_t lp : lps) {
    if (lp != kUnassigned) ++sizes[lp];
  }
  // A group above this size, such as a new shop, is spread over the LPs.
  const std::size_t max_group_size =
      std::max<std::size_t>(lps.size() / lp_count, 32);
  for (ObjectIndex first = 0; first < lps.size(); ++first) {
    if (lps[first] != kUnassigned) continue;
    std::vector<ObjectIndex> group = {first};
    std::uint32_t lp = kUnassigned;
    for (std::size_t next = 0; next < group.size(); ++next) {
      for (const ObjectIndex neighbor :
           list_neighbors(edited.objects[group[next]])) {
        if (lps[neighbor] != kUnassigned) {
          if (lp == kUnassigned) lp = lps[neighbor];
        } else if (group.size() < max_group_size &&
                   std::ranges::count(group, neighbor) == 0) {
          group.push_back(neighbor);
        }
      }
    }
    if (lp == kUnassigned || group.size() == max_group_size) {
      lp = std::ranges::min_element(sizes) - sizes.begin();
    }
    for (const ObjectIndex member : group) lps[member] = lp;
    sizes[lp] += group.size();
  }
}

void copy_inherited_fields(const PlantDefinition& current,
                           pb::Numbering& numbering) {
  for (auto& removed : *numbering.mutable_objects()->mutable_removed()) {
    const plant::ObjectDefinition& object = current.objects[removed.index()];
    removed.set_type(static_cast<std::uint32_t>(get_last_type(object)));
    removed.set_parent(object.area);
  }
  for (auto& removed : *numbering.mutable_sensors()->mutable_removed()) {
    const plant::SensorDefinition& sensor = current.sensors[removed.index()];
    removed.set_type(static_cast<std::uint32_t>(sensor.kind));
    removed.set_parent(sensor.object);
  }
  for (const plant::ObjectDefinition& object : current.objects) {
    numbering.add_lps(object.lp);
    numbering.add_initial_part_counts(object.initial_part_count);
  }
  numbering.mutable_areas()->Assign(current.areas.begin(), current.areas.end());
  numbering.mutable_variants()->Assign(current.variants.begin(),
                                       current.variants.end());
  numbering.mutable_colors()->Assign(current.colors.begin(),
                                     current.colors.end());
  numbering.set_revision(current.revision + 1);
  numbering.set_lp_count(current.lp_count);
  numbering.set_home_object_count(current.home_object_count);
  numbering.set_has_spares(current.has_spares);
}

}  // namespace

absl::StatusOr<pb::Numbering> create_numbering(
    const PlantDefinition& current, const PlantDefinition& edited,
    absl::FunctionRef<std::optional<std::uint32_t>(ObjectIndex)>
        find_declared_lp) {
  IndexMatcher objects(
      "object",
      {current.object_names, current.object_history, current.objects.size()},
      {edited.object_names, edited.object_history, edited.objects.size()},
      [&](std::uint32_t position, ObjectIndex index) {
        return get_type_class(edited.objects[position]) ==
               get_type_class(current.objects[index]);
      });
  TWINWARP_RETURN_IF_ERROR(objects.match_entries());
  IndexMatcher sensors(
      "sensor",
      {current.sensor_names, current.sensor_history, current.sensors.size()},
      {edited.sensor_names, edited.sensor_history, edited.sensors.size()},
      [&](std::uint32_t position, SensorIndex index) {
        const plant::SensorDefinition& sensor = edited.sensors[position];
        return sensor.kind == current.sensors[index].kind &&
               objects.get_index(sensor.object) ==
                   current.sensors[index].object;
      });
  TWINWARP_RETURN_IF_ERROR(sensors.match_entries());

  pb::Numbering numbering;
  objects.write_table(current.revision, *numbering.mutable_objects());
  sensors.write_table(current.revision, *numbering.mutable_sensors());
  copy_inherited_fields(current, numbering);
  std::vector<std::uint32_t> lps;
  for (ObjectIndex position = 0; position < edited.objects.size(); ++position) {
    const ObjectIndex index = objects.get_index(position);
    const std::uint32_t lp =
        index < current.objects.size()
            ? current.objects[index].lp
            : find_declared_lp(position).value_or(kUnassigned);
    lps.push_back(lp < current.lp_count ? lp : kUnassigned);
  }
  complete_lps(edited, current.lp_count, lps);
  numbering.mutable_lps()->Resize(objects.get_index_count(), 0);
  numbering.mutable_initial_part_counts()->Resize(objects.get_index_count(), 0);
  for (ObjectIndex position = 0; position < lps.size(); ++position) {
    numbering.set_lps(static_cast<int>(objects.get_index(position)),
                      lps[position]);
  }
  return numbering;
}

}  // namespace twinwarp
