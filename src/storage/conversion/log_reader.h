#pragma once

#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"

namespace twinwarp {

// Passes each record of the RocksDB write-ahead log `log` whose fragments all
// have valid checksums to `visit`. RocksDB's own reader can fail on an intact
// record that follows a damaged one, whatever its recovery mode.
void visit_log_records(std::string_view log,
                       absl::FunctionRef<void(std::string record)> visit);

}  // namespace twinwarp
