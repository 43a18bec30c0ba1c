#include "plant/definition/definition.h"

#include <algorithm>

#include "plant/definition/names.h"

namespace twinwarp::plant {

std::string_view get_type_name(ObjectType type) {
  if (type == ObjectType::kSpare) return "spare";
  if (type == ObjectType::kRemoved) return "removed";
  return kTypeNames[static_cast<std::size_t>(type)];
}

std::string_view get_kind_name(SensorKind kind) {
  return kSensorKindNames[static_cast<std::size_t>(kind)];
}

std::uint32_t ObjectDefinition::count_initial_credits(std::size_t input) const {
  const CreditMode mode = inputs[input].credit_mode;
  if (mode == CreditMode::kComponent) return 1;
  if (mode == CreditMode::kOnRequest || reserves_exit) return 0;
  return std::min(parameters.capacity - initial_part_count, kMaxGrantSize);
}

ObjectIndex find_main_neighbor(const ObjectDefinitions& objects,
                               const ObjectDefinition& object,
                               bool is_upstream) {
  for (const Link& link : is_upstream ? object.inputs : object.outputs) {
    if (is_upstream && link.credit_mode == CreditMode::kComponent) continue;
    if (!can_forward_correction(object, objects[link.peer], is_upstream))
      continue;
    if (object.is_in_side_branch || !objects[link.peer].is_in_side_branch) {
      return link.peer;
    }
  }
  return kNoObject;
}

const Link* find_only_input(const ObjectDefinition& object) {
  const Link* found = nullptr;
  for (const Link& link : object.inputs) {
    if (link.credit_mode == CreditMode::kComponent) continue;
    if (found != nullptr) return nullptr;
    found = &link;
  }
  return found;
}

std::optional<ObjectIndex> PlantDefinition::find_object(
    std::string_view name) const {
  return object_names.find_index(name);
}

std::optional<ObjectIndex> PlantDefinition::find_object(
    std::string_view name, std::uint32_t name_revision) const {
  return object_history.find_index(object_names, name, name_revision);
}

std::string_view PlantDefinition::get_object_name(
    ObjectIndex object, std::uint32_t name_revision) const {
  return object_history.get_name(object_names, object, name_revision);
}

std::optional<AreaIndex> PlantDefinition::find_area(
    std::string_view name) const {
  const auto area = find_name<AreaIndex>(areas, name);
  return area && area_profiles[*area].has_objects ? area : std::nullopt;
}

std::optional<std::uint16_t> PlantDefinition::find_calendar(
    std::string_view name) const {
  if (name == "none") return kNoIndex;
  for (std::size_t index = 0; index < calendars.size(); ++index) {
    if (calendars[index].name == name) return index;
  }
  return std::nullopt;
}

std::vector<std::uint32_t> PlantDefinition::list_object_lps() const {
  std::vector<std::uint32_t> lps;
  lps.reserve(objects.size());
  for (const ObjectDefinition& object : objects) lps.push_back(object.lp);
  return lps;
}

}  // namespace twinwarp::plant
