#pragma once

#include <set>

#include "simulator/faults.h"

namespace twinwarp::simulator {

struct ZoneLoss {
  std::set<NodeIndex> nodes;
  FaultEnd end;
  // Some other zone still reaches the lost one, so recovery may take several
  // epochs.
  bool is_partial = false;
};

// Cuts off, pauses, powers off or destroys all machines of a random zone.
ZoneLoss begin_zone_loss(FaultContext& context);

}  // namespace twinwarp::simulator
