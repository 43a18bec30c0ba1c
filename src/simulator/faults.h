#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/fault_budget.h"
#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

// The state that faults share.
struct FaultContext {
  SimulatedCluster& cluster;
  Random& random;
  FaultBudget& budget;
  // Earlier contents of each machine's disk.
  std::map<NodeIndex, std::vector<DiskContents>> disk_copies;
  int wrong_clock_count = 0;
  Duration last_clock_step = 0;
  // When the last task of schedule_return is due.
  Time last_return_time = kMinTime;
  // Runs before a monotonic clock becomes wrong.
  std::function<void()> on_wrong_clock_source = [] {};
  // See begin_abandoned_request.
  int abandoned_request_count = 0;
  // For each source, the version of the settings with its correction.
  std::map<std::string, std::uint64_t> correction_versions;
  // By receiver. Each gets the sender and the type of every message while
  // faults are injected, until it returns true.
  std::map<NodeIndex, std::function<bool(NodeIndex, std::uint32_t)>>
      message_triggers;
};

// Ends a fault.
using FaultEnd = std::function<void()>;

struct FaultType {
  std::string_view name;
  FaultEnd (*begin)(FaultContext& context, NodeIndex node);
  // The relative frequency.
  int weight = 1;
  // Whether the node counts toward the fault model's limit of two.
  bool makes_machine_faulty = false;
  // Whether commit must resume while the fault lasts.
  bool is_tolerated_indefinitely = false;
  // Whether the fault may destroy synced writes.
  bool loses_data = false;
};

std::span<const FaultType> get_fault_types();

FaultEnd begin_pause(FaultContext& context, NodeIndex node);
FaultEnd begin_isolation(FaultContext& context, NodeIndex node);
FaultEnd begin_outbound_cut(FaultContext& context, NodeIndex node);
FaultEnd begin_clock_step(FaultContext& context, NodeIndex node);
FaultEnd begin_wrong_clock_source(FaultContext& context, NodeIndex node);

// Calls `end` after `delay`, whether or not faults are still being injected.
void schedule_return(FaultContext& context, Duration delay, FaultEnd end);

// Adds the contents of some disks to context.disk_copies.
void copy_disks(FaultContext& context);

}  // namespace twinwarp::simulator
