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
                     const pb::AreaSet& areas) {
  const pb::HoldOwner* const owner = find_hold_owner(state, source);
  if (owner == nullptr || areas.names().empty()) return true;
  const auto& owned = owner->areas().names();
  return !owned.empty() &&
         std::includes(areas.names().begin(), areas.names().end(),
                       owned.begin(), owned.end());
}

absl::Status create_hold_owner_error(const std::string& source) {
  return absl::PermissionDeniedError(fmt::format(
      "the hold of source \"{}\" was started by a token with areas that this "
      "token lacks; give each connector its own source name, or, if this "
      "token replaces that one, end the hold with DELETE /v1/sources/NAME "
      "and an admin token",
      source));
}

void add_hold_owner(const std::string& source, const pb::AreaSet& areas,
                    pb::ControlState& state) {
  if (find_hold_owner(state, source) != nullptr) return;
  const int index = find_owner_index(state, source);
  auto& owners = *state.mutable_hold_owners();
  pb::HoldOwner& owner = *owners.Add();
  owner.set_source(source);
  *owner.mutable_areas() = areas;
  std::rotate(owners.pointer_begin() + index, owners.pointer_end() - 1,
              owners.pointer_end());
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
