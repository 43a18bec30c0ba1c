#include "plant/file/read_thresholds.h"

#include <fmt/format.h>

#include <algorithm>

#include "plant/definition/parameters.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

std::optional<Threshold> read_threshold(FieldReader& reader,
                                        const PlantDefinition& plant) {
  reader.require_field("object");
  reader.require_field("part_count");
  const auto object = read_object_name(reader, "object", plant);
  const auto element = reader.read_element("part_count");
  reader.reject_unread_fields();
  if (!object || !element) return std::nullopt;
  // A forecast does not announce the parts that are in transit.
  if (!has_parameter(plant.objects[*object], Parameter::kInventory) ||
      plant.objects[*object].type == ObjectType::kTransfer) {
    reader.add_error("object",
                     "must be a station, buffer, conveyor, oven or AGV route");
  }
  FieldReader bounds = reader.read_nested("part_count", *element);
  const auto at_most = bounds.read_integer("at_most", 0, kMaxQueueCapacity);
  const auto at_least = bounds.read_integer("at_least", 1, kMaxQueueCapacity);
  bounds.reject_unread_fields();
  if (bounds.has_field("at_most") == bounds.has_field("at_least"))
    reader.add_error("part_count", "must have either at_most or at_least");
  if (!at_most && !at_least) return std::nullopt;
  return Threshold{*object, at_most.value_or(at_least.value_or(0)),
                   at_most.has_value()};
}

}  // namespace

std::vector<Threshold> read_thresholds(FieldReader& file,
                                       const PlantDefinition& plant) {
  const std::vector<JsonElement> entries = file.read_array("thresholds");
  std::vector<Threshold> thresholds;
  if (entries.size() > kMaxThresholdCount) {
    file.add_error("thresholds", fmt::format("must have at most {} entries",
                                             kMaxThresholdCount));
    return thresholds;
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    FieldReader reader =
        file.read_nested(fmt::format("thresholds[{}]", index), entries[index]);
    const std::optional<Threshold> threshold = read_threshold(reader, plant);
    if (!threshold) continue;
    // Each is a series of the metrics.
    if (std::ranges::count(thresholds, *threshold) > 0)
      reader.add_error("part_count", "repeats an earlier threshold");
    thresholds.push_back(*threshold);
  }
  return thresholds;
}

absl::StatusOr<std::vector<Threshold>> parse_thresholds(
    const PlantDefinition& plant, const std::string& text) {
  simdjson::dom::parser parser;
  JsonElement root;
  if (parser.parse(text).get(root) != simdjson::SUCCESS)
    return absl::InvalidArgumentError("thresholds: is not valid JSON");
  PlantErrorList error_list(SIZE_MAX);
  FieldReader reader(root, {}, error_list);
  std::vector<Threshold> thresholds = read_thresholds(reader, plant);
  const std::vector<PlantError> errors = error_list.take_errors();
  if (errors.empty()) return thresholds;
  return absl::InvalidArgumentError(errors.front().format_field_message());
}

}  // namespace twinwarp::plant
