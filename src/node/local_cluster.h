#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "node/local_nodes.h"

// The commands that manage a loopback cluster. Every call blocks.
namespace twinwarp {

struct LocalClusterOptions {
  // Needed for a new cluster. Otherwise they must match it, if set.
  std::filesystem::path plant_file;
  std::optional<std::size_t> node_count;
  // Equal blocks of consecutive nodes; 0 if the option is not given.
  std::size_t zone_count = 0;
  // The last node is in no block.
  bool has_tiebreaker = false;
  // Replaces plant_file: the new cluster continues this backup.
  std::filesystem::path backup_directory;
  // A JSON merge patch for the configuration file.
  nlohmann::json config_changes = nlohmann::json::object();
};

// Fails if `directory` has only an unfinished restore. A node that started
// there would create an empty database, which prevents repeating the restore.
absl::Status check_no_interrupted_restore(
    const std::filesystem::path& directory);

// Creates or restarts the cluster, and waits until its commit point advances.
absl::Status start_local_cluster(LocalNodes& nodes,
                                 const LocalClusterOptions& options,
                                 Duration timeout);

// Starts a node with the next index and an empty disk. An empty `zone` selects
// the smallest one, if the cluster has zones.
absl::Status add_local_node(LocalNodes& nodes, std::string zone,
                            Duration timeout);

// Restarts the nodes one by one, each time from full redundancy.
absl::Status restart_local_nodes(LocalNodes& nodes, Duration timeout);

}  // namespace twinwarp
