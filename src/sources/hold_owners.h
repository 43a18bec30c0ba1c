#pragma once

#include <algorithm>
#include <functional>
#include <string>

#include "base/status.h"
#include "consensus/register.pb.h"

// A hold belongs to the areas of the token that started it. Only a token with
// all of them may advance or end it, until each token that has advanced it is
// revoked.
namespace twinwarp {

inline bool has_same_areas(const pb::AreaSet& left, const pb::AreaSet& right) {
  return std::ranges::equal(left.names(), right.names());
}

// Takes a token_id of pb::HoldRequest. Empty on a cluster without tokens.
using RevocationCheck = std::function<bool(const std::string&)>;

// Returns null if `source` does not hold, or has not sent a token.
const pb::HoldOwner* find_hold_owner(const pb::ControlState& state,
                                     const std::string& source);

bool may_change_hold(const pb::ControlState& state, const std::string& source,
                     const pb::AreaSet& areas,
                     const RevocationCheck& is_revoked);
absl::Status create_hold_owner_error(const std::string& source);

// Whether the owner of the source of `entry` lists the token of `entry`.
bool has_owner_token(const pb::ControlState& state,
                     const pb::HoldRequest::Entry& entry);
// Keeps the areas of an earlier owner, unless all of its tokens are revoked.
void add_hold_owner(const pb::HoldRequest::Entry& entry,
                    const RevocationCheck& is_revoked, pb::ControlState& state);
void erase_owners_of_ended_holds(pb::ControlState& state);

}  // namespace twinwarp
