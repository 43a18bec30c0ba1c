#pragma once

#include <filesystem>
#include <memory>

#include "plant/model/definition.h"

namespace twinwarp {

// History has priority over the file.
inline constexpr std::uintmax_t kMinFreeDiskBytes = std::uintmax_t{4} << 30;

// Returns `definition`, whose arrays a thread moves to an unnamed file in
// `directory`, mapped at the same addresses. The kernel then keeps only the
// pages that this node reads. After a failure the rest stays in memory.
// Requires: `definition` has no other owner, and its arrays no longer change.
std::shared_ptr<plant::PlantDefinition> map_to_file(
    std::shared_ptr<plant::PlantDefinition> definition,
    const std::filesystem::path& directory);

}  // namespace twinwarp
