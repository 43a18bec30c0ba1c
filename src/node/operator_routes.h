#pragma once

#include <functional>

#include "http/router.h"
#include "placement/zones.h"
#include "twin/twin_node.h"

namespace twinwarp {

// Adds the routes behind `twinwarp cluster`. `find_twin` returns null while the
// database is closed.
void add_operator_routes(Router& router, NodeIndex index, const ZoneMap& zones,
                         const std::function<TwinNode*()>& find_twin);

}  // namespace twinwarp
