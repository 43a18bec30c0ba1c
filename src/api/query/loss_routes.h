#pragma once

#include "api/api_context.h"

namespace twinwarp {

void add_loss_routes(ApiContext& context);

}  // namespace twinwarp
