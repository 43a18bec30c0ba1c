#pragma once

#include <functional>

#include "http/router.h"
#include "node/cluster_config.h"
#include "node/program_switch.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Adds the routes behind `twinwarp cluster upgrade`. `find_service` returns
// null unless the node belongs to a cluster.
void add_upgrade_routes(Router& router, boost::asio::io_context& io_context,
                        ProgramSwitch& program_switch,
                        const ClusterConfig& config,
                        const std::function<TwinService*()>& find_service);

}  // namespace twinwarp
