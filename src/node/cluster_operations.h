#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "client/http_client.h"
#include "node/cluster_config.h"
#include "placement/zones.h"
#include "transport/network.h"

// What operators do to a cluster over HTTP. Every call blocks.
namespace twinwarp {

// Repeats `attempt` while it returns kUnavailable. After `timeout`, fails with
// kDeadlineExceeded and the last message.
absl::Status retry_until_available(const std::function<absl::Status()>& attempt,
                                   Duration timeout);

// Returns the response to GET /v1/node.
absl::StatusOr<nlohmann::json> fetch_node_state(const ClusterConfig& config,
                                                NodeIndex node);

// Returns kUnavailable unless the coordinator answers GET /v1/status.
absl::StatusOr<nlohmann::json> fetch_confirmed_status(HttpClient& client);

// Waits for every configured node, and fails if one belongs to a cluster.
absl::Status check_nodes_are_empty(const ClusterConfig& config,
                                   Duration timeout);

// Sends `genesis` to the control nodes. May be repeated with the same genesis.
absl::Status send_genesis(const ClusterConfig& config,
                          const pb::Genesis& genesis, Duration timeout);

// Creates a cluster on running, empty nodes, or finishes an interrupted call.
// Waits until the cluster commits.
absl::Status initialize_cluster(const ClusterConfig& config, Duration timeout);

// The commit point stands still for `lateness` after a start. If that is long,
// waits only for an active epoch.
absl::Status wait_for_commit_advance(HttpClient& client, Duration timeout);

// Waits until one more node may be stopped: only drained nodes are down,
// every control node votes, and all history has its copies.
// A result of true from `is_waived` also ends the wait.
absl::Status wait_for_full_redundancy(
    HttpClient& client, Duration timeout,
    const std::function<bool()>& is_waived = {});

// Drains `node` and waits until it holds no LP, or lets it take LPs again.
absl::Status set_node_drained(HttpClient& client, NodeIndex node,
                              bool is_drained, Duration timeout);

// Returns once the control register records that the absent `nodes` are lost.
absl::Status declare_nodes_lost(HttpClient& client,
                                const std::vector<NodeIndex>& nodes,
                                Duration timeout);

// Sends `change` to PATCH /v1/settings, and returns the response.
absl::StatusOr<nlohmann::json> change_cluster_settings(
    HttpClient& client, const nlohmann::json& change, Duration timeout);

// From the configuration file of the node, which needs no quorum.
absl::StatusOr<ZoneMap> fetch_zones(HttpClient& client);

// Prints the line for "zone_loss" of `status`, if the cluster has zones.
void print_zone_loss(const nlohmann::json& status);

}  // namespace twinwarp
