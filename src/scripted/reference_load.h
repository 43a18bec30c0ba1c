#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "scripted/scripted_cluster.h"

namespace twinwarp::scripted {

// The clients of the main job: one gateway for the home LPs of each node, which
// flushes and hedges like ReadingWriter, and readers of the commit point.
class ReferenceLoad {
 public:
  // Requires: all nodes of `cluster` are in an epoch.
  // A nonzero `gateway_count` replaces the number of nodes.
  explicit ReferenceLoad(ScriptedCluster& cluster,
                         std::size_t gateway_count = 0);

  // Advances the cluster by 1 ms.
  void run_step();
  // Of the highest commit point that a read has returned.
  Duration get_lag() const { return cluster_.get_time() - commit_point_; }
  // The newest that a node has answered with.
  const pb::Configuration& get_configuration() const { return configuration_; }
  // The requests to `node` are lost while it is not reachable.
  void set_reachable(NodeIndex node, bool is_reachable) {
    endpoints_[node].is_reachable = is_reachable;
  }
  std::size_t get_gateway_count() const { return gateways_.size(); }
  void stop_gateway(std::size_t index) { gateways_[index].is_stopped = true; }
  // The primary of the gateway's last LP.
  NodeIndex find_gateway_node(std::size_t index) const;

 private:
  using Request = std::function<void(TwinService&)>;
  struct Endpoint {
    bool is_reachable = true;
    // These wait while the node is paused.
    std::deque<Request> requests;
  };
  struct Gateway {
    // With all readings that have no verdict.
    IngestBatch batch;
    int attempt_count = 0;
    Time attempt_time = kMaxTime;
    bool is_stopped = false;
  };

  LpIndex get_first_lp(std::size_t index) const;
  void flush_gateway(NodeIndex index);
  void send_batch(NodeIndex index);
  void read_commit_point(NodeIndex node);

  ScriptedCluster& cluster_;
  pb::Configuration configuration_;
  std::vector<Endpoint> endpoints_;
  std::vector<Gateway> gateways_;
  std::uint64_t flush_count_ = 0;
  Time commit_point_ = kStartTime;
};

}  // namespace twinwarp::scripted
