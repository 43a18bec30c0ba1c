#pragma once

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Splits `query` into pages, has each evaluated by a replica of its LP, and
// collects the results. Requires: query.to <= view.commit_point.time().
void run_history_query(const NodeContext& context, const ClusterView& view,
                       HistoryQuery query, Callback<HistoryResult> done);

}  // namespace twinwarp
