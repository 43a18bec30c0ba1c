#pragma once

#include <functional>

#include "cluster/node_context.h"

namespace twinwarp {

// On each control node: answers check_own_links.
void serve_link_checks(const NodeContext& context);

// Calls `on_slow` if other control nodes form a quorum with fast links, and
// this node's round trips to them are slow. The control nodes then get a
// SlowLinksNotice.
void check_own_links(const NodeContext& context, std::function<void()> on_slow);

}  // namespace twinwarp
