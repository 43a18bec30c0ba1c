#pragma once

#include <set>

#include "cluster/coordinator_client.h"
#include "cluster/node_context.h"
#include "flow/request_control.h"

namespace twinwarp {

// Pings `node` on several routes. Fails with kFailedPrecondition if it
// responds.
void check_node_absent(const NodeContext& context, NodeIndex node,
                       StatusCallback done);

// Lets the cluster recover without `node`: tells the voters that wait for it,
// and has the coordinator record its disk in the register. Fails with
// kFailedPrecondition if the node responds, and with kUnavailable if the
// declaration must be repeated.
void declare_node_lost(const NodeContext& context,
                       CoordinatorClient& coordinator, NodeIndex node,
                       std::uint64_t command_id,
                       const std::set<NodeIndex>& command_nodes,
                       const RequestCheck& check_awaited, StatusCallback done);

}  // namespace twinwarp
