#include "sources/hold_owners.h"

#include <fmt/format.h>

namespace twinwarp {
namespace {

// Returns the index at which the owner of `source` is or would be.
int find_owner_index(const pb::ControlState& state, const std::string& source) {
  const auto& owners = state.hold_owners();
  return static_cast<int>(
      std::partition_point(owners.begin(), owners.end(),
                           [&source](const pb::HoldOwner& owner) {
                             return owner.source() < source;
                           }) -
      owners.begin());
}

bool is_owner_revoked(const pb::HoldOwner& owner,
                      const RevocationCheck& is_revoked) {
  return is_revoked && !owner.token_ids().empty() &&
         std::ranges::all_of(owner.token_ids(), is_revoked);
}

}  // namespace

const pb::HoldOwner* find_hold_owner(const pb::ControlState& state,
                                     const std::string& source) {
  const int index = find_owner_index(state, source);
  return index < state.hold_owners_size() &&
                 state.hold_owners(index).source() == source
             ? &state.hold_owners(index)
             : nullptr;
}

bool may_change_hold(const pb::ControlState& state, const std::string& source,
                     const pb::AreaSet& areas,
                     const RevocationCheck& is_revoked) {
  const pb::HoldOwner* const owner = find_hold_owner(state, source);
  if (owner == nullptr || areas.names().empty() ||
      is_owner_revoked(*owner, is_revoked)) {
    return true;
  }
  const auto& owned = owner->areas().names();
  return !owned.empty() &&
         std::includes(areas.names().begin(), areas.names().end(),
                       owned.begin(), owned.end());
}

absl::Status create_hold_owner_error(const std::string& source) {
  return absl::PermissionDeniedError(fmt::format(
      "the hold of source \"{}\" was started by a token with areas that this "
      "token lacks; give each connector its own source name, or, if this "
      "token replaces that one, revoke that one",
      source));
}

bool has_owner_token(const pb::ControlState& state,
                     const pb::HoldRequest::Entry& entry) {
  const pb::HoldOwner* const owner = find_hold_owner(state, entry.source());
  return owner != nullptr &&
         std::ranges::count(owner->token_ids(), entry.token_id()) > 0;
}

void add_hold_owner(const pb::HoldRequest::Entry& entry,
                    const RevocationCheck& is_revoked,
                    pb::ControlState& state) {
  const int index = find_owner_index(state, entry.source());
  auto& owners = *state.mutable_hold_owners();
  const bool is_new = find_hold_owner(state, entry.source()) == nullptr;
  if (is_new) {
    owners.Add()->set_source(entry.source());
    std::rotate(owners.pointer_begin() + index, owners.pointer_end() - 1,
                owners.pointer_end());
  }
  pb::HoldOwner& owner = owners[index];
  if (is_new || is_owner_revoked(owner, is_revoked)) {
    *owner.mutable_areas() = entry.areas();
    owner.clear_token_ids();
  }
  if (!has_owner_token(state, entry)) owner.add_token_ids(entry.token_id());
}

void erase_owners_of_ended_holds(pb::ControlState& state) {
  auto& owners = *state.mutable_hold_owners();
  const auto has_ended = [&state](const pb::HoldOwner& owner) {
    return !std::binary_search(state.sources().begin(), state.sources().end(),
                               owner.source());
  };
  owners.erase(std::remove_if(owners.begin(), owners.end(), has_ended),
               owners.end());
}

}  // namespace twinwarp
