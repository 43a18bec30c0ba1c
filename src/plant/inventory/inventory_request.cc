#include "plant/inventory/inventory_request.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "absl/container/flat_hash_map.h"
#include "base/status.h"
#include "plant/definition/field_error.h"
#include "plant/definition/names.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensor_values.h"

namespace twinwarp::plant {
namespace {

absl::Status create_id_error(std::string_view field, const nlohmann::json& id) {
  return create_field_error(
      field, id, fmt::format("must be a body ID of {}", PartId::kSyntax));
}

// A reader may report an ID as an integer.
absl::StatusOr<std::string> get_id_text(std::string_view field,
                                        const nlohmann::json& id) {
  if (id.is_string()) return get_text(id);
  if (id.is_number_unsigned()) return id.dump();
  return create_id_error(field, id);
}

absl::StatusOr<Value> convert_body_id(std::string_view field,
                                      const std::string& id) {
  if (id.size() > Value::kMaxStringSize || !parse_correctable_id(id))
    return create_id_error(field, id);
  return Value::from_string(id);
}

absl::Status create_holder_error(std::string_view field,
                                 const ObjectDefinition& object) {
  return create_field_error(
      field, object.name,
      fmt::format("an object of type {} holds no bodies",
                  kTypeNames[static_cast<std::size_t>(object.type)]));
}

absl::Status check_part_count(const InventoryRow& row, std::size_t count,
                              std::uint32_t capacity) {
  if (count <= std::min(capacity, kMaxInventoryObjectPartCount))
    return absl::OkStatus();
  return create_field_error(
      row.label + ": id", *row.id,
      count > capacity
          ? fmt::format("exceeds capacity={} of object \"{}\"", capacity,
                        row.object)
          : fmt::format("exceeds the limit of {} bodies for one object",
                        kMaxInventoryObjectPartCount));
}

}  // namespace

absl::StatusOr<std::vector<InventoryRow>> list_inventory_rows(
    const nlohmann::json& objects) {
  if (!objects.is_object() || objects.empty()) {
    return create_field_error(
        "objects", objects,
        "must map at least one object's name to an array of body IDs");
  }
  std::vector<InventoryRow> rows;
  for (const auto& [name, ids] : objects.items()) {
    const std::string label = fmt::format("objects.{:.200}", name);
    if (!ids.is_array())
      return create_field_error(label, ids, "must be an array of body IDs");
    if (ids.empty()) rows.push_back({label, name});
    // Each row has a copy of the name.
    for (std::size_t position = 0;
         position < ids.size() && rows.size() <= kMaxInventoryRowCount;
         ++position) {
      InventoryRow& row = rows.emplace_back();
      row = {fmt::format("{}[{}]", label, position), name.substr(0, 201)};
      TWINWARP_ASSIGN_OR_RETURN(row.id, get_id_text(row.label, ids[position]));
    }
  }
  return rows;
}

absl::StatusOr<InventoryReadings> convert_inventory(
    const PlantDefinition& plant, std::span<const InventoryRow> rows, Time time,
    const std::function<std::uint32_t(ObjectIndex)>& get_capacity) {
  if (rows.size() > kMaxInventoryRowCount) {
    return absl::InvalidArgumentError(
        fmt::format("{}: exceeds the limit of {} rows for one request",
                    rows[kMaxInventoryRowCount].label, kMaxInventoryRowCount));
  }
  struct Contents {
    std::uint32_t first_index = 0;
    std::vector<std::pair<Value, std::uint32_t>> indexed_ids;
  };
  std::map<ObjectIndex, Contents> objects;
  absl::flat_hash_map<std::string_view, std::uint32_t> indexes_by_id;
  for (std::uint32_t index = 0; index < rows.size(); ++index) {
    const InventoryRow& row = rows[index];
    const std::optional<ObjectIndex> object = plant.find_object(row.object);
    if (!object) {
      return create_field_error(row.label + ": object", row.object,
                                "no object has this name");
    }
    if (!has_parameter(plant.objects[*object], Parameter::kInventory)) {
      if (!row.id) continue;
      return create_holder_error(row.label + ": object",
                                 plant.objects[*object]);
    }
    auto& ids =
        objects.try_emplace(*object, Contents{index}).first->second.indexed_ids;
    if (!row.id) continue;
    TWINWARP_ASSIGN_OR_RETURN(const Value id,
                              convert_body_id(row.label + ": id", *row.id));
    TWINWARP_RETURN_IF_ERROR(check_listed_id(row.label + ": id", *row.id));
    if (const auto [entry, is_new] = indexes_by_id.try_emplace(*row.id, index);
        !is_new) {
      return create_field_error(row.label + ": id", *row.id,
                                "repeats " + rows[entry->second].label);
    }
    ids.emplace_back(id, index);
    TWINWARP_RETURN_IF_ERROR(
        check_part_count(row, ids.size(), get_capacity(*object)));
  }
  InventoryReadings result;
  for (const auto& [object, contents] : objects) {
    std::uint32_t sequence = 0;
    const auto add_reading = [&, object = object](const Value& value,
                                                  std::uint32_t index) {
      result.readings.push_back(
          {time - kCorrectionLeadTime,
           get_parameter_sensor(object, Parameter::kInventory), sequence++,
           value});
      result.indexes.push_back(index);
    };
    add_reading(
        Value::from_number(static_cast<double>(contents.indexed_ids.size())),
        contents.first_index);
    for (const auto& [id, index] : contents.indexed_ids) add_reading(id, index);
  }
  return result;
}

absl::StatusOr<Reading> convert_part_change(const PlantDefinition& plant,
                                            const nlohmann::json& change,
                                            Time time, std::uint32_t sequence) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string text,
                            get_id_text("part", change["part"]));
  TWINWARP_ASSIGN_OR_RETURN(const Value id, convert_body_id("part", text));
  const bool is_move = change.contains("move_to");
  if (change.size() != 2 + change.count("after") ||
      !(is_move || change.value("remove", nlohmann::json()) == true)) {
    return create_field_error(
        "part", change["part"],
        "requires either remove=true or move_to, and allows only after");
  }
  time -= kCorrectionLeadTime;
  if (is_move) {
    TWINWARP_RETURN_IF_ERROR(check_listed_id("part", text));
    const nlohmann::json& name = change["move_to"];
    const std::optional<ObjectIndex> index = plant.find_object(get_text(name));
    if (!index)
      return create_field_error("move_to", name, "no object has this name");
    if (!has_parameter(plant.objects[*index], Parameter::kMovePart))
      return create_holder_error("move_to", plant.objects[*index]);
    return Reading{time, get_parameter_sensor(*index, Parameter::kMovePart),
                   sequence, id};
  }
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (!has_parameter(plant.objects[index], Parameter::kRemovePart)) continue;
    return Reading{time, get_parameter_sensor(index, Parameter::kRemovePart),
                   sequence, id};
  }
  return create_field_error("part", change["part"], "the plant has no parts");
}

}  // namespace twinwarp::plant
