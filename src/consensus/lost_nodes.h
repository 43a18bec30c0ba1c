#pragma once

#include <algorithm>

#include "consensus/register.pb.h"
#include "transport/network.h"

namespace twinwarp {

inline bool is_declared_lost(const pb::ControlState& state, NodeIndex node) {
  return std::ranges::count(state.lost_nodes(), node, &pb::LostNode::index) > 0;
}

// Names the disk that `node` has in state.configuration.
inline pb::LostNode create_lost_node(const pb::ControlState& state,
                                     NodeIndex node) {
  pb::LostNode lost;
  lost.set_index(node);
  for (const pb::Member& member : state.configuration().members()) {
    if (member.index() == node) lost.set_disk_id(member.disk_id());
  }
  return lost;
}

}  // namespace twinwarp
