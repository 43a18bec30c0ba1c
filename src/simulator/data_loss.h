#pragma once

#include <string_view>

#include "simulator/faults.h"

namespace twinwarp::simulator {

// Simultaneous disk faults that exceed the fault model.
struct DataLoss {
  // Restarts the machines.
  FaultEnd end;
  // A part of the status line of the stopped cluster.
  std::string_view expected_cause;
};

// Stops the machines that the cluster's Profile selects and replaces their
// disks. May run the simulation first.
// Requires: Parameters::exceeds_fault_model().
DataLoss begin_data_loss(SimulatedCluster& cluster);

}  // namespace twinwarp::simulator
