#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "model/partitioned_model.h"
#include "plant/definition/definition.h"
#include "plant/numbering.pb.h"

// The stored form of a plant's revisions. ModelSource::definition is the
// compressed result of plant::pin_plant. Each delta is a pb::RevisedPlant,
// compressed against the previous one. The first is compressed against the
// plant file without its whitespace.
namespace twinwarp {

// Returns `text` without whitespace between its tokens.
// Requires: `text` is valid JSON, possibly after a byte order mark.
std::string minify_json(std::string_view text);

// Returns the bytes against which the next delta is compressed.
absl::StatusOr<std::string> read_delta_base(const ModelSource& source);

// Requires: `bytes` is the delta base of a revision after 0.
absl::StatusOr<pb::RevisedPlant> decode_revised_plant(const std::string& bytes);

// Revision 0 has no numbering.
absl::StatusOr<pb::RevisedPlant> read_revised_plant(const ModelSource& source);

absl::StatusOr<std::shared_ptr<plant::PlantDefinition>> load_definition(
    const ModelSource& source);

}  // namespace twinwarp
