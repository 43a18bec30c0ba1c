#pragma once

#include "placement/placement.h"

namespace twinwarp {

// Sets pb::Member::active_since_epoch in `next`, which follows `previous`.
inline void set_active_epochs(const pb::Configuration& previous,
                              pb::Configuration& next) {
  for (pb::Member& member : *next.mutable_members()) {
    if (member.state() != pb::Member::ACTIVE) continue;
    const pb::Member* const former = find_member(previous, member.index());
    const bool was_active = former != nullptr &&
                            former->state() == pb::Member::ACTIVE &&
                            former->incarnation() == member.incarnation();
    member.set_active_since_epoch(was_active ? former->active_since_epoch()
                                             : next.epoch());
  }
}

}  // namespace twinwarp
