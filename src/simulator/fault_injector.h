#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "simulator/cluster_operator.h"
#include "simulator/fault_budget.h"
#include "simulator/faults.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

// Decides which faults start, where and when. Each simulation enables a random
// subset of the fault types (Groce et al., "Swarm Testing", 2012). Half of the
// faults wait for a rare message or a new commit point, and so strike during a
// protocol transition.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster);

  void start_injection();
  // Starts no more faults. Those that the cluster must tolerate indefinitely
  // last until end_all_faults; the others end when they are due.
  void stop_injection();
  // Ends the clock step of each machine that is a third faulty one, and whose
  // monotonic clock has jumped too, so that neither clock confirms the time.
  void end_excess_clock_steps();
  // Every 10 s while faults last, ends the wrong clock source of a coordinator
  // that is a third faulty machine, and whose clocks have gained over 1 s.
  void supervise_coordinator_clock();
  // Also waits for the late machines.
  void end_all_faults();
  // Runs the simulation until the machines and links that are already scheduled
  // to return have done so. Returns whether there were any.
  bool wait_for_late_machines();

  // See visit_message_types.
  void observe_message(NodeIndex sender, NodeIndex receiver, std::uint32_t type,
                       std::size_t size);

  // A client has learned of a new commit point, which must now survive.
  void observe_commit();

  FaultContext& get_context() { return context_; }
  ClusterOperator& get_operator() { return operator_; }
  bool is_injecting() const { return is_injecting_; }
  std::uint64_t get_fault_count() const { return next_fault_id_; }

 private:
  struct ActiveFault {
    const FaultType* type;
    NodeIndex node;
    FaultEnd end;
  };

  void schedule_next_fault();
  // Noisy machines, whose short pauses count toward no limit of faults.
  void schedule_next_stall(Duration mean_interval);
  void inject_fault(NodeIndex preferred_node);
  void end_fault(std::uint64_t id);
  void end_clock_faults();
  NodeIndex draw_target();
  Duration draw_fault_duration();

  SimulatedCluster& cluster_;
  Environment& environment_;
  Random& random_;
  FaultBudget budget_;
  FaultContext context_;
  ClusterOperator operator_;
  std::vector<const FaultType*> enabled_types_;
  std::map<std::uint64_t, ActiveFault> active_faults_;
  std::uint64_t next_fault_id_ = 0;
  bool is_injecting_ = false;
  bool is_waiting_for_transition_ = false;
  std::map<std::uint32_t, std::uint64_t> message_counts_;
};

}  // namespace twinwarp::simulator
