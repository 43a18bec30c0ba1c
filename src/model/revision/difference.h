#pragma once

#include <cstddef>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "plant/file/plant_file.h"

namespace twinwarp {

struct PlantFileParts {
  // The top level, without the two arrays below.
  nlohmann::ordered_json fields;
  // The JSON text of each entry.
  std::vector<std::string_view> objects;
  std::vector<std::string_view> sensors;
};

struct PlantDifference {
  static constexpr std::size_t kMaxListedCount = 10'000;

  std::size_t count = 0;
  // The first kMaxListedCount, as PlantDifference in docs/openapi.json.
  std::vector<nlohmann::json> entries;
  // The edited fields that have no effect on a running plant. They do not
  // count.
  std::set<std::string> ignored_fields;
};

// Compares the entries that have the same index. `definition` is that of
// `current`. The numbering of revision 0 is empty. Fails if a "renamed_from"
// may be either the former one or a second rename.
absl::StatusOr<PlantDifference> compare_plant_files(
    const plant::PlantDefinition& definition, const PlantFileParts& current,
    const pb::Numbering& current_numbering, const PlantFileParts& edited,
    const pb::Numbering& edited_numbering);

// Returns one line for an entry of PlantDifference.
std::string format_difference(const nlohmann::json& entry);

}  // namespace twinwarp
