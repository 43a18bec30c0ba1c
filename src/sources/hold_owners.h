#pragma once

#include <algorithm>
#include <string>

#include "base/status.h"
#include "consensus/register.pb.h"

// A hold belongs to the areas of the token that started it. Only a token with
// all of them may advance or end it.
namespace twinwarp {

inline bool has_same_areas(const pb::AreaSet& left, const pb::AreaSet& right) {
  return std::ranges::equal(left.names(), right.names());
}

// Returns null if `source` does not hold, or has not sent a token.
const pb::HoldOwner* find_hold_owner(const pb::ControlState& state,
                                     const std::string& source);

bool may_change_hold(const pb::ControlState& state, const std::string& source,
                     const pb::AreaSet& areas);
absl::Status create_hold_owner_error(const std::string& source);

// Keeps an earlier owner.
void add_hold_owner(const std::string& source, const pb::AreaSet& areas,
                    pb::ControlState& state);
void erase_owners_of_ended_holds(pb::ControlState& state);

}  // namespace twinwarp
