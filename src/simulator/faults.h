#pragma once

#include <functional>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace twinwarp::simulator {

// The state that faults share.
struct FaultContext {
  SimulatedCluster& cluster;
  Random& random;
  // Earlier contents of each machine's disk.
  std::map<NodeIndex, std::vector<DiskContents>> disk_copies;
  int wrong_clock_count = 0;
  bool has_isolated_partners = false;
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

// Adds the contents of some disks to context.disk_copies.
void copy_disks(FaultContext& context);

}  // namespace twinwarp::simulator
