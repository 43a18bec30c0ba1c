#pragma once

#include <filesystem>

#include "table/table.pb.h"

namespace twinwarp {

// Returns the revocations of tokens in the databases that were moved aside
// within `data_directory`, which may be newer than any backup. Only warns of a
// database that it cannot read. Requires: the caller has not locked the
// directory.
pb::TableRows read_former_revocations(
    const std::filesystem::path& data_directory);

}  // namespace twinwarp
