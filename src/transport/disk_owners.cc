#include "transport/disk_owners.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace twinwarp {

void DiskOwners::set_local_disk(std::uint64_t cluster_id,
                                std::uint64_t disk_id) {
  table_.set_cluster_id(cluster_id);
  local_disk_id_ = disk_id;
  adopt_table(std::exchange(foreign_table_, {}));
}

void DiskOwners::adopt_table(const pb::DiskOwnerTable& table) {
  if (table.cluster_id() != table_.cluster_id()) {
    if (table.epoch() > foreign_table_.epoch()) foreign_table_ = table;
    return;
  }
  if (table.epoch() <= table_.epoch()) return;
  constexpr auto kSerialize = &pb::DiskOwner::SerializeAsString;
  if (!std::ranges::equal(table.owners(), table_.owners(), {}, kSerialize,
                          kSerialize)) {
    ++change_count_;
  }
  table_ = table;
}

const pb::DiskOwner* DiskOwners::find_replacement(std::uint32_t index,
                                                  std::uint64_t disk_id) const {
  for (const pb::DiskOwner& owner : table_.owners()) {
    if (owner.index() == index &&
        std::ranges::count(owner.replaced_disk_ids(), disk_id) > 0) {
      return &owner;
    }
  }
  return nullptr;
}

absl::Status DiskOwners::check_machine(std::uint32_t index,
                                       std::uint64_t disk_id,
                                       std::string_view address) const {
  const pb::DiskOwner* owner = find_replacement(index, disk_id);
  if (owner == nullptr || owner->address() == address) return absl::OkStatus();
  return absl::FailedPreconditionError(describe_replacement(*owner));
}

bool DiskOwners::is_successor(std::uint32_t index,
                              std::uint64_t disk_id) const {
  const auto member = member_disk_ids_.find(index);
  return member != member_disk_ids_.end() && member->second != disk_id &&
         find_replacement(index, disk_id) == nullptr;
}

std::string describe_replacement(const pb::DiskOwner& owner) {
  return fmt::format(
      "this disk of node {} was replaced by the machine at {}, and is refused "
      "on any other machine; stop the former machine",
      owner.index(), owner.address());
}

}  // namespace twinwarp
