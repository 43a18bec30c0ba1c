#pragma once

#include <cstddef>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "plant/definition/definition.h"

namespace twinwarp::pb {
class Numbering;
}

namespace twinwarp::plant {

// One mistake in a plant file.
struct PlantError {
  // Returns text such as `object "weld": cycle_time="-5s": must be ...`.
  std::string format_message() const;
  // The same from the field on. Requires: a field.
  std::string format_field_message() const;

  // "objects", "sensors" or "calendars"; empty for a top-level field.
  std::string section;
  // The index in `section` and the name of that entry, if known.
  std::optional<std::size_t> index;
  std::string name;
  std::string field;
  // JSON text, possibly truncated; empty if the field is absent.
  std::string value;
  std::string reason;
};

// Returns every mistake in the plant file `text`; none if parse_plant succeeds.
std::vector<PlantError> validate_plant(std::string_view text);

// Parses, validates and partitions a plant file. The error lists the first
// mistakes, one on each line.
absl::StatusOr<std::shared_ptr<const PlantDefinition>> parse_plant(
    std::string_view text);

// The same for a stored revision of a cluster's plant. `numbering` is null for
// revision 0.
absl::StatusOr<std::shared_ptr<PlantDefinition>> parse_revision(
    std::string_view text, const pb::Numbering* numbering);

// Returns only the entries of a new file and their links, without the checks
// and the analysis of the flow, and without LPs.
absl::StatusOr<std::shared_ptr<const PlantDefinition>> parse_plant_outline(
    std::string_view text);

// Writes the UTC offsets of `plant` into the calendars of its `file`.
void pin_time_zones(const PlantDefinition& plant, nlohmann::ordered_json& file);

// Returns `text` with everything that depends on this machine written into it:
// the UTC offsets of its time zones and the automatic partitioning. A cluster
// stores the result, so that every node and release derives the same plant.
absl::StatusOr<std::string> pin_plant(std::string_view text);

}  // namespace twinwarp::plant
