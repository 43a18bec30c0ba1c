#pragma once

#include "api/api_context.h"
#include "late_archive/late_archive.h"

namespace twinwarp {

// Also makes context.admission archive its late readings. `archive` must
// outlive `context`.
void add_late_routes(ApiContext& context, LateArchive& archive);

}  // namespace twinwarp
