#pragma once

#include <map>
#include <optional>

#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

// Keeps faults within the fault model: at most two machines are faulty. A
// machine stays faulty after its faults have ended, until the cluster's status
// shows that all data has three copies and that the machine votes again.
class FaultBudget {
 public:
  explicit FaultBudget(SimulatedCluster& cluster) : cluster_(cluster) {}

  bool is_faulty(NodeIndex node) const {
    return faulty_machines_.contains(node);
  }
  int get_faulty_count() const {
    return static_cast<int>(faulty_machines_.size());
  }
  // Whether a fault of `node` stays within the fault model.
  bool may_fail(NodeIndex node) const;

  // Returns `preferred_node` if it may fail, or else a machine that is already
  // faulty.
  NodeIndex begin_fault(NodeIndex preferred_node);
  void end_fault(NodeIndex node);

  // A power loss lasts until the status shows that each machine is repaired,
  // except the faulty ones. Only then can the cluster again survive two faults
  // without an operator.
  void begin_power_loss();
  bool is_recovering_from_power_loss() const {
    return power_loss_time_.has_value();
  }

 private:
  struct FaultyMachine {
    int active_fault_count = 0;
    Time last_fault_end_time = kMinTime;
  };

  void poll_status();
  void record_status(const pb::ClusterStatus& status, Time request_time);

  SimulatedCluster& cluster_;
  std::map<NodeIndex, FaultyMachine> faulty_machines_;
  std::optional<Time> power_loss_time_;
  bool is_polling_ = false;
};

// Returns whether `status` shows that the current incarnation of `node` takes
// part in the epoch, votes if it is a control node and is not declared lost,
// that no copy is missing, and that its disk has no latent damage.
bool is_machine_repaired(const SimulatedCluster& cluster, NodeIndex node,
                         const pb::ClusterStatus& status);

}  // namespace twinwarp::simulator
