#pragma once

#include <set>
#include <string_view>

#include "model/partitioned_model.h"
#include "node/cluster_config.h"

// A genesis's definition is the compressed result of plant::pin_plant.
namespace twinwarp {

// Sets the node count and the voters of a new cluster. `removed_nodes` are the
// last choice for voters.
void set_initial_nodes(const ClusterConfig& config, pb::Genesis& genesis,
                       const std::set<NodeIndex>& removed_nodes = {});

// Returns the genesis of a new cluster that starts now.
absl::StatusOr<pb::Genesis> create_genesis(const ClusterConfig& config,
                                           std::string_view plant_text);

// For ModelLoader.
absl::StatusOr<PartitionedModel> load_node_model(SlowLp slow_lp,
                                                 const ModelSource& source);

}  // namespace twinwarp
