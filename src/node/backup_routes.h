#pragma once

#include "api/api_context.h"

namespace twinwarp {

// Adds the routes that `twinwarp backup` reads.
void add_backup_routes(ApiContext& context);

}  // namespace twinwarp
