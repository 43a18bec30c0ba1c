#pragma once

#include <optional>
#include <string>

#include "node/backup_archive.h"
#include "node/cluster_config.h"
#include "transport/network.h"

namespace twinwarp {

// Nodes form one cluster only if they were restored with equal options.
struct RestoreOptions {
  // Distinguishes this cluster from others that were restored from the backup.
  std::string label;
  // The commit point to start from; by default the end of the backup.
  std::optional<Time> time;
  // Ignores what `cluster set` had changed in the backup's cluster.
  bool uses_file_settings = false;
};

// Creates the database of `node` in a new cluster that has the plant, seed and
// history of `archive`, and the nodes and settings of `config`. If `cluster
// set` was used, the changeable settings are those of `archive`. The node must
// have no database, and has none if this fails.
absl::Status restore_node(const BackupArchive& archive,
                          const RestoreOptions& options,
                          const ClusterConfig& config, NodeIndex node);

// Names on standard error the history that a restore leaves out or lets expire.
// Requires: restore_node has succeeded with these arguments.
void print_restore_warnings(const BackupArchive& archive,
                            const RestoreOptions& options,
                            const ClusterConfig& config);

}  // namespace twinwarp
