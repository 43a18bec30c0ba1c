#pragma once

#include <algorithm>
#include <tuple>

#include "placement/placement.h"

namespace twinwarp {

// Sets membership_epoch and each active_since_epoch in `next`, which follows
// `previous`.
inline void set_active_epochs(const pb::Configuration& previous,
                              pb::Configuration& next) {
  const auto get_identity = [](const pb::Member& member) {
    return std::tuple(member.index(), member.incarnation(),
                      member.state() == pb::Member::EVICTED);
  };
  const bool has_same_members =
      previous.coordinator() == next.coordinator() &&
      std::ranges::equal(previous.members(), next.members(), {}, get_identity,
                         get_identity);
  next.set_membership_epoch(has_same_members ? previous.membership_epoch()
                                             : next.epoch());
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
