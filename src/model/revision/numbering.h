#pragma once

#include <cstdint>
#include <optional>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "plant/definition/definition.h"
#include "plant/numbering.pb.h"

namespace twinwarp {

// Returns the numbering that makes the plant file of `edited` the revision
// after `current`. An entry gets the index that its "renamed_from" or its name
// has in `current`, or had when it was removed. find_declared_lp returns the
// field "lp" of an object of `edited`.
absl::StatusOr<pb::Numbering> create_numbering(
    const plant::PlantDefinition& current, const plant::PlantDefinition& edited,
    absl::FunctionRef<std::optional<std::uint32_t>(ObjectIndex)>
        find_declared_lp);

}  // namespace twinwarp
