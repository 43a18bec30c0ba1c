#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "base/files.h"
#include "node/cluster_config.h"
#include "transport/network.h"
#include "transport/port_reservation.h"

namespace twinwarp {

// The node processes of a loopback cluster and their files in one directory,
// which this object locks; docs/configuration.md lists the files.
class LocalNodes {
 public:
  // Loads the configuration, if `directory` has one.
  static absl::StatusOr<LocalNodes> open(
      const std::filesystem::path& directory);

  const std::filesystem::path& get_directory() const { return directory_; }
  bool has_config() const { return !document_.is_null(); }
  const nlohmann::json& get_document() const { return document_; }
  const ClusterConfig& get_config() const { return config_; }

  // Validates `document` after extending its "nodes" to `node_count` entries
  // with free ports. start_nodes stores it.
  absl::Status set_config(nlohmann::json document, std::size_t node_count);
  absl::Status write_config() const;

  std::vector<NodeIndex> list_nodes() const;
  bool is_running(NodeIndex node) const;

  // Starts those of `nodes` that are not running, at new ports if theirs are
  // taken, and waits until all answer. If one exits, stops those it started.
  absl::Status start_nodes(std::span<const NodeIndex> nodes, Duration timeout);
  absl::Status stop_nodes(std::span<const NodeIndex> nodes) const;

 private:
  std::filesystem::path get_config_file() const;
  std::filesystem::path get_lock_file(NodeIndex node) const;
  std::filesystem::path get_log_file(NodeIndex node) const;
  absl::Status assign_ports(nlohmann::json& document, NodeIndex node);
  absl::Status reserve_ports(NodeIndex node);
  absl::Status launch_stopped_nodes(std::span<const NodeIndex> nodes,
                                    std::vector<NodeIndex>& launched);
  absl::Status write_process_list() const;
  absl::Status describe_exit(NodeIndex node) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  nlohmann::json document_;
  ClusterConfig config_;
  std::vector<PortReservation> reservations_;
  std::map<NodeIndex, pid_t> launched_processes_;
};

}  // namespace twinwarp
